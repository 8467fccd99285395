// A set of processes, one bit for each id. It grows by pages, so a few high ids cost little.
#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "directory/id_word.hpp"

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
  // Inserts so many ids from `first` on. Returns the lowest that was there already, or is in
  // `other`.
  [[nodiscard]] std::optional<ProcessId> insert_apart(ProcessId first, uint32_t count,
                                                      const IdSet& other) {
    std::optional<ProcessId> clash;
    for_each_word(first, count, [&](WordNumber number, uint32_t from, uint32_t to) {
      uint64_t& word = words_[make_page(number.value / kPageWords) + number.value % kPageWords];
      const uint64_t both = (word | other.word(number)) & bits_between(from, to);
      if (both != 0 && !clash) clash = id_at(number, std::countr_zero(both));
      word |= bits_between(from, to);
    });
    return clash;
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
  [[nodiscard]] bool contains(ProcessId id) const { return (word(word_of(id)) & bit_of(id)) != 0; }
  [[nodiscard]] bool empty() const { return words_.empty(); }

 private:
  static constexpr size_t kPageWords = 64;
  static constexpr size_t kPageIds = 64 * kPageWords;
  static constexpr uint32_t kNoPage = UINT32_MAX;

  static uint64_t bit_of(ProcessId id) { return uint64_t{1} << (id.value % 64); }
  [[nodiscard]] bool has_page(size_t page) const {
    return page < starts_.size() && starts_[page] != kNoPage;
  }
  [[nodiscard]] uint64_t word(WordNumber number) const {
    const size_t page = number.value / kPageWords;
    return has_page(page) ? words_[starts_[page] + number.value % kPageWords] : 0;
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
