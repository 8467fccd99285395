// A launcher's word that its world hangs.
#include "directory/family.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

TEST(Hang, IsLoggedOnceThoughItIsReportedTwice) {
  Job job(R"(set = [{name = "ocean", ranks = "0"}])");
  job.attach({.label = {0, 0}, .family = family_named(kLaunchersFamily)}, 0);
  job.arrive(at("ocean", 1), 1, {1});
  job.pass(1s);
  const WorldNote hang{at("ocean", 1), HangSeen{0, 1s}};
  EXPECT_THAT(job.ask(hang), IsOk());
  EXPECT_THAT(job.ask(hang), IsRefused(PSET_CONFLICT, "already"));
}

}  // namespace
}  // namespace pset::test
