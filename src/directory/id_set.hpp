// A set of processes, one bit for each id. It grows by pages, so a few high ids cost little.
#pragma once

#include <array>
#include <bit>
#include <optional>
#include <vector>

#include "directory/run_math.hpp"

namespace pset {

class IdSet {
 public:
  // False if it was there already. The caller bounds the id.
  bool insert(ProcessId id) {
    uint64_t& word = word_at(word_of(id));
    const bool fresh = (word & bit_of(id)) == 0;
    word |= bit_of(id);
    return fresh;
  }
  // It leaves out the numbers that are no ids, such as vacant slots.
  void insert_run(const Run& run) {
    for_each_word(run, [&](WordNumber number, uint64_t bits) {
      if (number <= word_of(ProcessId(kMaxProcessId))) word_at(number) |= bits;
    });
    if (lowest_of(run) == 0) word_at(WordNumber()) &= ~uint64_t{1};
  }
  // Inserts so many ids from `first` on. Returns the lowest that was there already, or is in
  // `other`.
  [[nodiscard]] std::optional<ProcessId> insert_apart(ProcessId first, uint32_t count,
                                                      const IdSet& other) {
    std::optional<ProcessId> clash;
    for_each_word(first, count, [&](WordNumber number, uint32_t from, uint32_t to) {
      uint64_t& word = word_at(number);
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

  [[nodiscard]] uint64_t word(WordNumber number) const {
    const size_t page = number.value / kPageWords;
    return has_page(page) ? words_[starts_[page] + number.value % kPageWords] : 0;
  }
  // The caller bounds the number.
  uint64_t& word_at(WordNumber number) {
    return words_[make_page(number.value / kPageWords) + number.value % kPageWords];
  }
  // Calls `visit(WordNumber, uint64_t bits)` with the ids that `other` lacks, in rising order.
  template <class Visit>
  void for_each_word_apart(const IdSet& other, Visit visit) const {
    static constexpr std::array<uint64_t, kPageWords> kBlank{};
    for (size_t page = 0; page < starts_.size(); ++page) {
      if (!has_page(page)) continue;
      const uint64_t* own = &words_[starts_[page]];
      const uint64_t* theirs =
          other.has_page(page) ? &other.words_[other.starts_[page]] : kBlank.data();
      if (std::equal(own, own + kPageWords, theirs)) continue;
      for (size_t word = 0; word < kPageWords; ++word) {
        const uint64_t bits = own[word] & ~theirs[word];
        if (bits != 0) visit(WordNumber(page * kPageWords + word), bits);
      }
    }
  }
  // The same, with `visit(ProcessId)`.
  template <class Visit>
  void for_each_apart(const IdSet& other, Visit visit) const {
    for_each_word_apart(other, [&](WordNumber number, uint64_t bits) {
      for (; bits != 0; bits &= bits - 1) visit(id_at(number, std::countr_zero(bits)));
    });
  }

 private:
  static constexpr size_t kPageWords = 64;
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
