#include "launch/policy/exit_cause.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>

#include "launch/policy/world.hpp"
#include "os/spawn.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Ending::Kind;

TEST(Ending, FailuresAreOrderedAcrossAWrapOfTheClock) {
  constexpr Duration kWrap{int64_t{1} << 32};
  const Ending first{Kind::kAborted, 1, 42, kWrap - 50ms};
  const Ending second{Kind::kExited, 0, 7, kWrap + 50ms};
  EXPECT_LT(first.order(), second.order());
}

TEST(Ending, KeepsAWholeAbortCode) {
  for (const int32_t code : {-1, 256, INT32_MAX})
    EXPECT_EQ(Ending::unpack(Ending{Kind::kAborted, 7, code}.pack()).status, code);
}

TEST(Ending, IsReadFromALogOfFormat5) {
  // Precedence 3, 1,000 ticks, rank 7, kind 4, status 42.
  const Ending old = Ending::unpack(0x3'00003e8'00007'4'2a);
  EXPECT_EQ(std::tuple(old.kind, old.rank, old.status), std::tuple(Kind::kAborted, 7U, 42));
  EXPECT_EQ(Ending::unpack(0x4'00003e8'00007'4'2a).kind, Kind::kDisconnected);
}

TEST(Ending, TheLeastIsTheOneThatExplainsTheOthers) {
  const std::vector<Ending> ascending{{Kind::kOutOfTouch, 9, 0, 9s},
                                      {Kind::kSignalled, 9, status_for(SIGKILL), 8s},
                                      {Kind::kOvertaken, 0, 0, 9s},
                                      {Kind::kAborted, kMaxWorldSize - 1, 255, 1s},
                                      {Kind::kSignalled, 0, status_for(SIGABRT), 2s},
                                      {Kind::kExited, 0, 1, 3s},
                                      {Kind::kVanished, 0, 1, 4s},
                                      {Kind::kDisconnected, 0, 14, 0s},
                                      {Kind::kSuperseded},
                                      {Kind::kFinished},
                                      {Kind::kAbsent, kMaxWorldSize - 1, 255, 1h}};
  EXPECT_TRUE(std::ranges::is_sorted(ascending, {}, &Ending::order));
  for (const Ending& ending : ascending) {
    const Ending back = Ending::unpack(ending.pack());
    EXPECT_EQ(std::tie(back.kind, back.rank, back.status),
              std::tie(ending.kind, ending.rank, ending.status));
    EXPECT_LT(ending.pack(), PSET_NO_VALUE);
  }
}

}  // namespace
}  // namespace pset::launch
