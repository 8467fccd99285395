#include "planning/interleaved.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>
#include <set>

namespace pset {
namespace {

RC_GTEST_PROP(Interleave, GivesJustTheIdsOfItsRunsOrLeavesThemAll, (uint64_t seed, bool repeat)) {
  std::mt19937_64 random(seed);
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  const uint32_t nodes = below(4) == 0 ? 64 * (1 + below(3)) : 64 + below(200);
  const auto stride = static_cast<int32_t>(nodes);
  const uint32_t base = below(2) == 0 ? below(100) : UINT32_MAX - 20 * nodes + 1;
  Runs runs;
  for (uint32_t node = below(3); node < nodes; node += 1 + below(3)) {
    const uint32_t dead = 1 + below(18);
    runs.push_back({base + node, dead, stride});
    runs.push_back({base + node + (dead + 1) * nodes, 19 - dead, stride});
  }
  if (repeat) runs.push_back({runs[below(runs.size())].first, 1, stride});
  const std::vector<uint32_t> ids = expand(runs);
  runs.push_back({7, 5, 1});

  const Interleaved found = interleave(runs);
  RC_ASSERT(found.covers(runs.front()) != repeat && !found.covers(runs.back()));
  std::set<uint32_t> given;
  for (uint32_t bit = 0; bit < found.words.size() * kWordIds; ++bit) {
    if ((found.words[bit / kWordIds] >> bit % kWordIds & 1) != 0)
      given.insert(id_at(found.first, bit).value);
  }
  RC_ASSERT(repeat || given == std::set(ids.begin(), ids.end()));
}

}  // namespace
}  // namespace pset
