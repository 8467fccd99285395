// How a rank ends whose wrapper has had a scheduler's warning too.
#include <gtest/gtest.h>

#include <csignal>

#include "wrapper/rank_outcome.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;

RankHistory history(Exit wrappers, std::optional<int> programs) {
  ProcessRecord program{.pid = 2, .role = ProcessRecord::Role::kCaller};
  if (programs) program.end = Death{Exit{.status = *programs}};
  program.has_finalized = programs.has_value();
  return {.processes = {program},
          .first = 1,
          .first_end = Death{wrappers},
          .mpi = programs ? MpiProgress{Stage::kFinalized, 1} : MpiProgress{Stage::kInitialized}};
}

constexpr int kWarned = status_for(SIGUSR2);

TEST(WarnedWrapper, LeavesItsProgramTheTimeToAnswer) {
  const Exit killed{.status = kWarned, .killed = true};
  EXPECT_EQ(judge(history(killed, std::nullopt), {}), std::nullopt);
  EXPECT_EQ(judge(history(killed, 75), {}), (Verdict{Kind::kExited, 75}));
}

TEST(WarnedWrapper, HasNotFinishedThoughItsProgramHas) {
  EXPECT_EQ(judge(history({.status = kWarned, .killed = true}, 0), {}),
            (Verdict{Kind::kSignalled, kWarned}));
}

TEST(WarnedWrapper, TurnsItsProgramsFailureInto75) {
  EXPECT_EQ(judge(history({.status = 75}, 1), {.was_warned = true}), (Verdict{Kind::kExited, 75}));
  EXPECT_EQ(judge(history({.status = 75}, 1), {}), (Verdict{Kind::kExited, 1}));
}

}  // namespace
}  // namespace pset::launch
