// Process ids in words of 64, so that one operation on bits serves a whole cohort.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"

namespace pset {

using WordNumber = Tagged<struct WordTag, uint32_t>;
constexpr uint32_t kWordIds = 64;

constexpr WordNumber word_of(ProcessId id) { return WordNumber(id.value / kWordIds); }
constexpr uint32_t place_in_word(ProcessId id) { return id.value % kWordIds; }
constexpr ProcessId id_at(WordNumber word, uint32_t place) {
  return ProcessId(word.value * kWordIds + place);
}
constexpr uint64_t bits_below(uint32_t place) {
  return place >= kWordIds ? ~uint64_t{0} : (uint64_t{1} << place) - 1;
}
constexpr uint64_t bits_between(uint32_t from, uint32_t to) {
  return bits_below(to) & ~bits_below(from);
}

// Calls `visit(WordNumber, uint32_t from, uint32_t to)` with the places that so many ids from
// `first` on have in each word.
template <class Visit>
void for_each_word(ProcessId first, uint32_t count, Visit visit) {
  while (count > 0) {
    const uint32_t from = place_in_word(first);
    const uint32_t taken = std::min(count, kWordIds - from);
    visit(word_of(first), from, from + taken);
    first.value += taken;
    count -= taken;
  }
}

}  // namespace pset
