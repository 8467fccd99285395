// A value for each process id, where neighbours tend to have the same one, as a node's processes
// do. A run of equal values within a word of ids is kept once.
#pragma once

#include <bit>
#include <vector>

#include "directory/id_table.hpp"
#include "directory/id_word.hpp"

namespace pset {

template <class Value>
class RunTable {
 public:
  // The default value if it has never been written.
  [[nodiscard]] Value get(ProcessId id) const {
    const Word& word = words_.get(word_of(id));
    return word.values.empty() ? Value() : word.at(place_in_word(id));
  }
  // A bit for each place in the word at which a run begins.
  [[nodiscard]] uint64_t starts(WordNumber word) const { return words_.get(word).starts; }

  // The caller bounds the ids.
  void assign(ProcessId first, uint32_t count, const Value& value) {
    for_each_word(first, count, [&](WordNumber word, uint32_t from, uint32_t to) {
      words_[word].assign(from, to, value);
    });
  }

  PSET_FIELDS(words_)

 private:
  struct Word {
    uint64_t starts = 0;
    std::vector<Value> values;  // one for each run

    [[nodiscard]] size_t runs_before(uint32_t place) const {
      return std::popcount(starts & bits_below(place));
    }
    [[nodiscard]] const Value& at(uint32_t place) const {
      return values[runs_before(place + 1) - 1];
    }
    void assign(uint32_t from, uint32_t to, const Value& value);

    bool operator==(const Word&) const = default;
    [[nodiscard]] bool valid() const {
      return (starts & 1) != 0 && values.size() == runs_before(kWordIds);
    }
    PSET_FIELDS(starts, values)
  };

  IdTable<Word, WordNumber> words_;
};

template <class Value>
void RunTable<Value>::Word::assign(uint32_t from, uint32_t to, const Value& value) {
  if (values.empty()) *this = {1, {Value()}};
  const Value following = to < kWordIds ? at(to) : value;
  auto next =
      values.erase(values.begin() + runs_before(from), values.begin() + runs_before(to + 1));
  starts &= ~bits_between(from, to + 1);
  if (from == 0 || *std::prev(next) != value) {
    next = std::next(values.insert(next, value));
    starts |= uint64_t{1} << from;
  }
  if (following != value) {
    values.insert(next, following);
    starts |= uint64_t{1} << to;
  }
  // Processes that came out of order were many runs for a while.
  if (4 * values.size() <= values.capacity()) values.shrink_to_fit();
}

}  // namespace pset
