// Arithmetic on one run, at a cost that does not follow its length.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "base/runs.hpp"
#include "directory/id_word.hpp"

namespace pset {

inline uint32_t lowest_of(const Run& run) { return std::min(run.first, run.at(run.count - 1)); }
inline uint32_t highest_of(const Run& run) { return std::max(run.first, run.at(run.count - 1)); }
// The distance between its numbers, or 1 if they are all the same.
inline uint32_t step_of(const Run& run) {
  return run.count == 1 || run.stride == 0 ? 1 : std::abs(int64_t{run.stride});
}

inline std::optional<uint32_t> position_in(const Run& run, uint32_t number) {
  if (number == run.first) return 0;
  // Irregular lists are all pairs, which need no division. Nor do blocks.
  if (run.count <= 2)
    return run.count == 2 && number == run.at(1) ? std::optional(1U) : std::nullopt;
  const int64_t offset = int64_t{number} - run.first;
  const int64_t position = run.stride == 0 || run.stride == 1 ? offset : offset / run.stride;
  if (position <= 0 || position >= run.count || position * run.stride != offset)
    return std::nullopt;
  return position;
}

// Makes `head` hold `tail` too, if one run can.
inline bool lengthen(Run& head, const Run& tail) {
  const int64_t step = int64_t{tail.first} - head.at(head.count - 1);
  const auto fits = [&](const Run& run) { return run.count == 1 || run.stride == step; };
  if (step != static_cast<int32_t>(step) || !fits(head) || !fits(tail)) return false;
  head = {head.first, head.count + tail.count, static_cast<int32_t>(step)};
  return true;
}

// The same as append() for each of its numbers.
inline void append_run(Runs& runs, const Run& run) {
  for (uint32_t position = 0; position < run.count; ++position) {
    if (position > 0 && runs.back().count > 1 && runs.back().stride == run.stride) {
      runs.back().count += run.count - position;
      return;
    }
    append(runs, run.at(position));
  }
}

// Calls `visit(WordNumber, uint64_t bits)` with the run's numbers in each word, in rising order.
template <class Visit>
void for_each_word(const Run& run, Visit visit) {
  const ProcessId low(lowest_of(run));
  const ProcessId high(highest_of(run));
  const uint32_t step = step_of(run);
  if (step >= kWordIds) {
    for (uint32_t position = 0; position < run.count; ++position) {
      const ProcessId id(low.value + position * step);
      visit(word_of(id), uint64_t{1} << place_in_word(id));
    }
    return;
  }
  uint64_t pattern = 1;
  for (uint32_t width = step; width < kWordIds; width *= 2) pattern |= pattern << width;
  uint64_t bits = pattern << place_in_word(low);
  if (word_of(low) != word_of(high)) {
    const uint32_t drift = kWordIds % step;
    uint32_t place = place_in_word(low) % step;
    for (WordNumber word = word_of(low); word != word_of(high); word = word.next()) {
      visit(word, bits);
      place += (place < drift ? step : 0) - drift;
      bits = pattern << place;
    }
  }
  visit(word_of(high), bits & bits_below(place_in_word(high) + 1));
}

}  // namespace pset
