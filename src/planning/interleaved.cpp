#include "planning/interleaved.hpp"

#include <algorithm>
#include <bit>

namespace pset {

Interleaved interleave(const Runs& runs) {
  const int32_t stride = runs.empty() ? 0 : std::ranges::max(runs, {}, &Run::count).stride;
  if (stride < static_cast<int32_t>(kWordIds)) return {};
  uint32_t low = UINT32_MAX;
  uint32_t high = 0;
  uint64_t ids = 0;
  for (const Run& run : runs) {
    if (run.stride != stride) continue;
    low = std::min(low, run.first);
    high = std::max(high, highest_of(run));
    ids += run.count;
  }
  const WordNumber first = word_of(ProcessId(low));
  const size_t count = high / kWordIds - first.value + 1;
  if (count > ids) return {};

  // A run's column is switched on at its first id, and off a stride after its last. Each bit then
  // follows from its switch and from the bit a stride before it.
  std::vector<uint64_t> words(count);
  for (const Run& run : runs) {
    if (run.stride != stride) continue;
    for (const uint64_t id : {uint64_t{run.first}, uint64_t{highest_of(run)} + stride}) {
      const size_t word = id / kWordIds - first.value;
      if (word < count) words[word] ^= uint64_t{1} << id % kWordIds;
    }
  }
  const size_t back = stride / kWordIds;
  const uint32_t shift = stride % kWordIds;
  for (size_t word = 0; word < count; ++word) {
    if (word >= back) words[word] ^= words[word - back] << shift;
    if (word > back && shift != 0) words[word] ^= words[word - back - 1] >> (kWordIds - shift);
    if (words[word] != 0) ids -= std::popcount(words[word]);
  }
  // Runs that overlap have switched each other off, and ids are missing.
  if (ids != 0) return {};
  return {stride, first, std::move(words)};
}

}  // namespace pset
