// A set of processes, one bit for each id. It grows by pages, so a few high ids cost little.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace pset {

class IdSet {
 public:
  // False if it was there already. The caller bounds the id.
  bool insert(ProcessId id) {
    uint64_t& word = words_[make_page(id.value / kPageIds) + id.value % kPageIds / 64];
    const bool fresh = (word & bit_of(id)) == 0;
    word |= bit_of(id);
    return fresh;
  }
  void merge(const IdSet& other) {
    for (size_t page = 0; page < other.starts_.size(); ++page) {
      if (!other.has_page(page)) continue;
      const size_t start = make_page(page);
      for (size_t word = 0; word < kPageWords; ++word) {
        words_[start + word] |= other.words_[other.starts_[page] + word];
      }
    }
  }
  [[nodiscard]] bool contains(ProcessId id) const {
    const size_t page = id.value / kPageIds;
    return has_page(page) && (words_[starts_[page] + id.value % kPageIds / 64] & bit_of(id)) != 0;
  }
  [[nodiscard]] bool empty() const { return words_.empty(); }

 private:
  static constexpr size_t kPageWords = 64;
  static constexpr size_t kPageIds = 64 * kPageWords;
  static constexpr uint32_t kNoPage = UINT32_MAX;

  static uint64_t bit_of(ProcessId id) { return uint64_t{1} << (id.value % 64); }
  [[nodiscard]] bool has_page(size_t page) const {
    return page < starts_.size() && starts_[page] != kNoPage;
  }
  size_t make_page(size_t page) {
    if (!has_page(page)) [[unlikely]] {
      if (page >= starts_.size()) starts_.resize(page + 1, kNoPage);
      starts_[page] = words_.size();
      words_.resize(words_.size() + kPageWords);
    }
    return starts_[page];
  }

  std::vector<uint32_t> starts_;  // of the pages, in words_
  std::vector<uint64_t> words_;
};

}  // namespace pset
