// A launcher's word that its node is slow.
#include "directory/family.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

TEST(SlowNode, OnlyChangesOfTheVerdictAreLogged) {
  Job job(R"(set = [{name = "ocean", ranks = "0"}])");
  job.attach({.label = {0, 0}, .family = family_named(kLaunchersFamily)}, 0);
  job.arrive(at("ocean", 1), 1, {1});
  job.pass(1s);
  const WorldNote slow{at("ocean", 1), SpeedNote{Slowness{Slowness::Cause::kSlowCores, 25}}};
  const WorldNote sound{at("ocean", 1), SpeedNote{Slowness{}}};
  EXPECT_THAT(job.ask(sound), IsRefused(PSET_CONFLICT, "already"));
  EXPECT_THAT(job.ask(slow), IsOk());
  EXPECT_THAT(job.ask(slow), IsRefused(PSET_CONFLICT, "already"));
  EXPECT_THAT(job.ask(sound), IsOk());
}

}  // namespace
}  // namespace pset::test
