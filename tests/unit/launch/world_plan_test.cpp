// What a declared world takes from its terms, and what from the launcher's flags.
#include "launch/node/world_plan.hpp"

#include <gtest/gtest.h>

namespace pset::launch {
namespace {

Plan with_programs(const std::vector<std::string>& names) {
  Plan plan{.parts_of_worlds = {{"coupled", {"ocean"}}}};
  for (const std::string& name : names) plan.programs.push_back({name, {}, name});
  plan.programs.push_back({"", {}, "default"});
  return plan;
}

std::string files_for(const Plan& plan, const WorldTerms& terms) {
  std::string files;
  for (const Program& program : plan.programs_for(terms)) files += program.file + " ";
  return files;
}

TEST(WorldPlan, AWorldThatIsLikeAnotherHasThatOnesProgram) {
  const Plan plan = with_programs({"m.00", "m"});
  EXPECT_EQ(files_for(plan, {.set = "new", .group = "m", .model = "m.00"}), "m.00 ");
  EXPECT_EQ(files_for(plan, {.set = "new", .group = "m", .model = "m.01"}), "m ");
  EXPECT_EQ(files_for(plan, {.set = "new", .program = "m", .model = "m.00"}), "m ");
}

TEST(WorldPlan, AWorldHasNoProgramIfItsModelsCannotBeCopied) {
  const Plan plan = with_programs({"ocean", "new"});
  EXPECT_EQ(files_for(plan, {.set = "coupled"}), "ocean default ");
  EXPECT_EQ(files_for(plan, {.set = "again", .group = "coupled", .model = "coupled"}), "");
  EXPECT_EQ(files_for(plan, {.set = "new", .group = "plain", .model = "plain"}), "");
}

TEST(WorldPlan, AServiceHasOnlyAProgressLimitOfItsOwn) {
  const Duration minute = std::chrono::minutes(1);
  const Plan node{.watch = {.progress_limit = 2 * minute}};
  EXPECT_EQ(plan_for_world(node, {.set = "m"}).watch.progress_limit, 2 * minute);
  WorldTerms service{.set = "io", .service = true};
  EXPECT_EQ(plan_for_world(node, service).watch.progress_limit, Duration());
  service.limits.progress_limit = minute;
  EXPECT_EQ(plan_for_world(node, service).watch.progress_limit, minute);
}

}  // namespace
}  // namespace pset::launch
