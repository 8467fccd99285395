#include "client/replica.hpp"

#include <gtest/gtest.h>

#include <random>

namespace pset {
namespace {

// A new version, a deletion or a meeting, on one of a few names.
Change draw_change(std::mt19937& random, const View& view) {
  const std::string name = "set" + std::to_string(random() % 40);
  const Version last = view.last_version(name);
  const uint32_t kind = view.find(name) ? random() % 20 : 2;
  if (kind == 0) return {.met = {{{name, last}, view.meetings(name) + 1}}};
  if (kind == 1) return {.sets = {{.set = {name, last}, .deleted = true}}};
  const uint32_t member = 1 + random() % 1000;
  return {.sets = {{.set = {name, last.next()}, .splices = {{0, 0, {{member, 1, 1}}}}}}};
}

TEST(Replica, GivesEachKeptViewAsItWasWhenItsEpochBegan) {
  std::mt19937 random(1);
  Replica replica;
  View twin;
  std::vector<std::string> by_epoch{twin.snapshot()};
  for (int step = 0; step < 3000; ++step) {
    const Change change = draw_change(random, twin);
    ASSERT_TRUE(twin.apply(replica.index().next(), change));
    ASSERT_TRUE(replica.apply(change));
    replica.finish_entry();
    if (!change.sets.empty()) by_epoch.push_back(twin.snapshot());
    if (random() % 30 != 0) continue;
    const size_t wanted = twin.epoch().value - random() % std::min<size_t>(by_epoch.size(), 150);
    const size_t oldest = by_epoch.size() - std::min(by_epoch.size(), Replica::kKeptViews);
    ASSERT_EQ(replica.first_from(Epoch(wanted))->snapshot(), by_epoch[std::max(wanted, oldest)]);
    ASSERT_EQ(replica.current()->snapshot(), by_epoch.back());
  }
}

}  // namespace
}  // namespace pset
