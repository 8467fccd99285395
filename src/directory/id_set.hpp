// A set of processes, one bit for each id up to the highest in it.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace pset {

class IdSet {
 public:
  // False if it was there already. The caller bounds the id.
  bool insert(ProcessId id) {
    if (id.value / 64 >= words_.size()) words_.resize(id.value / 32 + 1);
    uint64_t& word = words_[id.value / 64];
    const bool fresh = (word & bit_of(id)) == 0;
    word |= bit_of(id);
    return fresh;
  }
  [[nodiscard]] bool contains(ProcessId id) const {
    return id.value / 64 < words_.size() && (words_[id.value / 64] & bit_of(id)) != 0;
  }
  [[nodiscard]] bool empty() const { return words_.empty(); }

 private:
  static uint64_t bit_of(ProcessId id) { return uint64_t{1} << (id.value % 64); }

  std::vector<uint64_t> words_;
};

}  // namespace pset
