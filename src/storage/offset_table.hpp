// A rising list of file offsets, in four bytes each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <vector>

namespace pset {

class OffsetTable {
 public:
  [[nodiscard]] size_t size() const { return low_halves_.size(); }

  [[nodiscard]] uint64_t at(size_t position) const {
    const uint64_t high = std::ranges::upper_bound(carries_, position) - carries_.begin();
    return high << 32 | low_halves_.at(position);
  }

  void push_back(uint64_t offset) {
    carries_.resize(offset >> 32, size());
    low_halves_.push_back(static_cast<uint32_t>(offset));
  }

  void truncate(size_t count) {
    low_halves_.resize(std::min(count, size()));
    while (!carries_.empty() && carries_.back() >= count) carries_.pop_back();
  }

 private:
  std::deque<uint32_t> low_halves_;
  std::vector<size_t> carries_;  // the positions at which the high half goes up by one
};

}  // namespace pset
