// What the job says of its spares, and of why ranks are vacant.
#include "directory/reserves.hpp"

#include "directory/family.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> describe(const Reserves& reserves) {
  std::vector<std::string> lines{fmt::format("{} usable", reserves.usable)};
  for (const UnusableSpares& spares : reserves.unusable) {
    lines.push_back(fmt::format("{} {}", spares.count, to_string(spares.why)));
  }
  for (const VacantRanks& vacant : reserves.vacant) {
    lines.push_back(fmt::format("{} {}: {}", vacant.set.name, format_ranges(vacant.ranks),
                                to_string(vacant.why)));
  }
  return lines;
}

TEST(Reserves, CountOnlySparesThatCanBeUsedAndExplainVacancies) {
  Job job(R"(set = [{name = "mpi", ranks = "0-3", same_launch = true},
                    {name = "all", union = ["mpi"]}])",
          6);
  Bitmap silent;
  const auto survey = [&] {
    return describe(survey_reserves(job.directory, job.wall_time(), silent));
  };
  silent.set(NodeId(5));
  EXPECT_THAT(survey(), ElementsAre("1 usable", "1 on silent nodes"));
  job.kill({6});
  ASSERT_THAT(job.ask(Drain{NodeId(4)}), IsOk());
  ASSERT_THAT(job.ask(Leave{}, 4), IsOk());
  job.kill({1});
  const std::string left = "mpi 3: its process left, so only a publish fills it";
  EXPECT_THAT(survey(),
              ElementsAre("0 usable", "1 on drained nodes",
                          "mpi 0: the spares that are left are on drained or silent nodes", left));
  job.attach({.label = {1, 0}}, 9);
  EXPECT_THAT(survey(), ElementsAre("0 usable", "1 on drained nodes",
                                    "1 of another launch than the ranks need",
                                    "mpi 0: no usable spare is of the same launch", left));
  job.kill({5, 7});
  EXPECT_THAT(survey(), ElementsAre("0 usable", "mpi 0: no spare is left", left));
}

TEST(Reserves, KnowOfTheLaunchThatASetWhichStillWaitsWillNeed) {
  Job job(R"(set = [{name = "ocean", ranks = "0"},
                    {name = "mpi", ranks = "0-1", same_launch = true}])",
          1);
  job.attach({.label = {1, 0}}, 5);
  job.kill({1});
  EXPECT_THAT(describe(survey_reserves(job.directory, job.wall_time())),
              testing::Contains("ocean 0: no usable spare is of the same launch"));
}

TEST(Reserves, SayThatARankWhichKeepsCrashingOnOneNodeTakesASpareOnAnother) {
  Job job(R"(set = [{name = "ocean", ranks = "0"}])", 1);
  for (int crashes = 0; crashes < 5; ++crashes) {
    job.attach({.spare = true}, 0);
    job.kill(ids_of(*job.view().find("ocean")));
  }
  EXPECT_THAT(describe(survey_reserves(job.directory, job.wall_time())),
              ElementsAre("1 usable", "ocean 0: it has crashed too often where it has run"));
}

TEST(Reserves, SayWhenARankThatKeepsCrashingIsFilledAgain) {
  Job job(kCoupled, 20);
  for (const uint32_t victim : {1, 7, 8, 9, 10}) job.kill({victim});
  const Reserves reserves = survey_reserves(job.directory, job.wall_time());
  EXPECT_THAT(describe(reserves), ElementsAre("10 usable", "ocean 0: it has crashed too often"));
  EXPECT_EQ(reserves.vacant.at(0).until, job.wall_time() + kCrashWindow);
  job.pass(kCrashWindow);
  EXPECT_THAT(survey_reserves(job.directory, job.wall_time()).vacant, IsEmpty());
}

}  // namespace
}  // namespace pset::test
