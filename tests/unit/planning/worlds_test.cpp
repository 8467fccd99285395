// Declared worlds: their records, starts, ends, repairs, swaps and drains.
#include "directory/wholeness.hpp"
#include "ensemble.hpp"

namespace pset::test {
namespace {

// With two slots on a node, each world has one on two nodes: a and b share 0 and 1, c has 2.
constexpr std::string_view kShared = R"(
  world = [{name = "a", ranks = "0,2"}, {name = "b", ranks = "1,3"}, {name = "c", ranks = "4-5"}])";

Hindrance hindrance(const Ensemble& job) { return hindrance_of(job.directory, {}); }

int64_t sealed(const Ensemble& job, const std::string& name) {
  return job.record(name).in_memory.value_or(MemoryCheckpoint()).id.number;
}

TEST(Worlds, CommitCheckpointsApartWhateverTheirVersions) {
  Ensemble job(kShared, 8, 2);
  job.kill({1});
  job.meet("a");
  EXPECT_THAT(job.seal("a", 120), IsOk());
  EXPECT_THAT(job.seal("b", 7), IsOk());
  EXPECT_THAT(job.ask(Keep{job.current("c"), 3}), IsOk());
  EXPECT_EQ(sealed(job, "a"), 120);
  EXPECT_EQ(sealed(job, "b"), 7);
  EXPECT_EQ(job.record("c").on_disk.value_or(WorldCheckpoint()).value, 3);
  EXPECT_FALSE(job.record("c").in_memory || job.record("a").on_disk);
}

TEST(Worlds, TakeOnlyTheirOwnNotesAndInput) {
  Ensemble job(kShared, 6, 2);
  EXPECT_THAT(job.ask(WorldNote{job.current("a"), HangSeen{}}), IsOk());
  EXPECT_THAT(job.ask(GiveInput{job.current("b"), {.size = 9}}), IsOk());
  EXPECT_TRUE(job.record("a").state.hung && job.record("b").input);
  EXPECT_FALSE(job.record("b").state.hung || job.record("a").input);
  EXPECT_THAT(job.ask(WorldNote{job.current("b"), HangSeen{}}), IsOk());
}

TEST(Worlds, EndTheJobWithTheFirstFailureOnceAllButServicesHaveEnded) {
  Ensemble job(R"(world = [{name = "m", copies = 3, first = 0, count = 1},
                           {name = "io", ranks = "3", service = true}])",
               4, 2);
  EXPECT_THAT(job.finish("m.02", 7), IsOk());
  EXPECT_THAT(job.finish("m.02", 8), IsOk());
  EXPECT_THAT(job.ask(EndWorld{{"m.02"}}), IsRefused(PSET_CONFLICT, "with status 7"));
  EXPECT_THAT(job.ask(EndWorld{{"m.00"}, {3}}), IsOk());
  EXPECT_EQ(job.status(), -1);
  EXPECT_EQ(job.show("m.00"), "none");
  EXPECT_EQ(job.directory.spare_count(), 2);
  job.finish("m.01");
  EXPECT_EQ(job.status(), 7);
  EXPECT_EQ(job.directory.ended().value_or(End()).reason, "the world m.02 failed: it has exited");
}

TEST(Worlds, ThatAskForARequeueGetItThoughAnotherHasFailedBefore) {
  for (const int last : {0, 5}) {
    Ensemble job(R"(world = [{name = "m", copies = 2, first = 0, count = 1},
                             {name = "vital", ranks = "2", on_error = "end-job"}])",
                 3, 2);
    job.finish("m.00", 7);
    job.finish("m.01", 75);
    job.finish("vital", last);
    EXPECT_EQ(job.status(), last == 0 ? 75 : 7);
  }
}

TEST(Worlds, ThatHaveNeverRunKeepAProgramsEndFromBeingASuccess) {
  Ensemble job(R"(world = [{name = "a", ranks = "0-1"}, {name = "b", ranks = "3-4"}])", 3, 1);
  EXPECT_THAT(job.ask(End{.by_program = true}, 1), IsOk());
  EXPECT_EQ(job.status(), kResultsLost);
}

TEST(Worlds, EndTheJobAtOnceOnlyIfTheLayoutSaysSo) {
  Ensemble job(R"(world = [{name = "m", copies = 3, first = 0, count = 1, on_error = "end-job"}])",
               3, 2);
  job.finish("m.00");
  EXPECT_EQ(job.status(), -1);
  job.finish("m.01", 5);
  EXPECT_EQ(job.status(), 5);
}

TEST(Worlds, LeaveTheJobsStatusProvisionalUntilTheLaunchersHaveReported) {
  Ensemble job(R"(world = [{name = "a", ranks = "0"}])", 1, 1);
  job.ask(Supervision{.stake = Stake::kRanks});
  job.finish("a");
  EXPECT_EQ(job.status(), -1);
  job.ask(Supervision{.loss = End{kResultsLost, "output is lost"}});
  EXPECT_EQ(job.status(), kResultsLost);
}

TEST(Worlds, ComeAndGoInAJobThatEndsOnRequest) {
  Ensemble job("end = 'on-request'", 4, 2);
  EXPECT_EQ(hindrance(job), Hindrance::kNone);
  EXPECT_THAT(job.ask(StartWorld{{"a"}, 2, 3}), IsRefused(PSET_CONFLICT, "must leave 3"));
  EXPECT_THAT(job.ask(StartWorld{{".."}, 2}), IsRefused(PSET_BAD_ARGUMENT, "paths"));
  EXPECT_THAT(job.ask(StartWorld{{"a"}, 0}), IsRefused(PSET_BAD_ARGUMENT, "not 0"));
  EXPECT_THAT(job.ask(StartWorld{{"a"}, 2, 2}), IsOk());
  EXPECT_EQ(job.show("a"), "a@1: 1 2");
  EXPECT_THAT(job.ask(StartWorld{{"b"}, 3}), IsRefused(PSET_CONFLICT, "the job has 2"));
  job.meet("a");
  EXPECT_THAT(job.ask(EndWorld{at("a", 2)}), IsRefused(PSET_SUPERSEDED, "not the last"));
  EXPECT_THAT(job.ask(EndWorld{{"b"}}), IsRefused(PSET_NOT_FOUND, "no world named b"));
  job.finish("a", 4);
  EXPECT_THAT(job.ask(StartWorld{{"a"}, 1}), IsRefused(PSET_BAD_ARGUMENT, "used twice"));
  EXPECT_THAT(job.ask(StartWorld{{"b"}, 4}), IsOk());
  job.meet("b");
  job.finish("b");
  EXPECT_EQ(job.status(), -1);
  job.ask(End{});
  EXPECT_EQ(job.status(), 4);
}

TEST(Worlds, AreRefusedInAJobThatDeclaresNone) {
  Ensemble job(kCoupled, 8, 2);
  job.meet("coupled");
  EXPECT_THAT(job.ask(StartWorld{{"a"}, 1}), IsRefused(PSET_BAD_ARGUMENT, "no [[world]]"));
  EXPECT_THAT(job.ask(EndWorld{{"coupled"}}), IsRefused(PSET_BAD_ARGUMENT, "no [[world]]"));
  EXPECT_EQ(job.directory.only_world().state.set, at("coupled", 1));
}

TEST(Worlds, FreeTheirSlotsFromEverySet) {
  Ensemble job(R"(
    set = [{name = "sea", ranks = "0"}, {name = "air", ranks = "1"}, {name = "roots", ranks = "0,2"},
           {name = "a", union = ["sea", "air"]}, {name = "all", union = ["b", "c"]}]
    world = [{set = "a"}, {name = "b", ranks = "2"}, {name = "c", ranks = "3"}])",
               4, 2);
  job.finish("a");
  EXPECT_EQ(job.show("a") + job.show("sea") + job.show("air"), "nonenonenone");
  EXPECT_EQ(job.show("roots"), "roots@2: 3");
  job.finish("b");
  EXPECT_EQ(job.show("all"), "all@2: 4");
  EXPECT_EQ(job.directory.spare_count(), 3);
}

TEST(Worlds, ShareNoSlotWhateverIsPublished) {
  Ensemble job(kShared, 6, 2);
  const Edit add = edit(EditKind::kAdd, at("a", 1), {2});
  EXPECT_THAT(job.publish({add}), IsRefused(PSET_BAD_ARGUMENT, "in two worlds"));
  EXPECT_THAT(job.publish({edit(EditKind::kDelete, at("a", 1))}),
              IsRefused(PSET_BAD_ARGUMENT, "pset end --world a"));
  EXPECT_THAT(job.publish({add, edit(EditKind::kRemove, at("b", 1), {2})}), IsOk());
  EXPECT_EQ(job.directory.world_of(ProcessId(2)), &job.record("a"));
  job.finish("c");
  EXPECT_THAT(job.publish({create("c", {1})}), IsRefused(PSET_BAD_ARGUMENT, "has ended"));
}

TEST(Worlds, AreFilledWhollyAndTheSmallestNeedFirst) {
  Ensemble job(kShared, 7, 2);
  job.kill({1, 3, 2});
  EXPECT_EQ(job.show("a"), "a@2: 0 0");
  EXPECT_EQ(job.show("b"), "b@2: 7 4");
  job.add_spares(4, 1);
  EXPECT_EQ(job.show("a"), "a@2: 0 0");
  job.add_spares(4, 1);
  EXPECT_EQ(job.show("a"), "a@3: 8 9");
  EXPECT_TRUE(job.record("c").state.current);
}

TEST(Worlds, TakeNoSpareWhileTheCrashesOfOnePlaceBarThemAll) {
  Ensemble job(kShared, 6, 2);
  for (size_t crash = 1; crash < kMaxCrashes; ++crash) {
    job.add_spares(0, 1);
    job.kill({ids_of(*job.view().find("a")).front()});
  }
  job.add_spares(0, 2);
  job.kill(ids_of(*job.view().find("a")));
  EXPECT_EQ(job.view().find("a")->members.vacancies(), 2);
  EXPECT_EQ(job.directory.spare_count(), 2);
  job.add_spares(4, 1);
  EXPECT_EQ(job.view().find("a")->members.vacancies(), 0);
}

TEST(Worlds, AreFilledOnTheirOwnNodesFirstAndOtherwiseTogetherOnAnIdleOne) {
  Ensemble job(R"(world = [{name = "a", ranks = "0,3"}, {name = "b", ranks = "1"},
                           {name = "c", ranks = "2"}])",
               11, 3);
  job.lose(0);
  EXPECT_EQ(job.show("a"), "a@2: 5 4");
  EXPECT_EQ(job.show("b") + ", " + job.show("c"), "b@2: 10, c@2: 11");
}

TEST(Worlds, ThatAreShortWaitForTheNextToFinishAndStallTheJobOnlyIfAllAre) {
  Ensemble job(kShared, 6, 2);
  job.lose(0);
  EXPECT_EQ(hindrance(job), Hindrance::kNone);
  job.finish("c");
  EXPECT_EQ(job.show("a") + ", " + job.show("b"), "a@3: 5 3, b@3: 6 4");
  job.lose(2);
  EXPECT_EQ(hindrance(job), Hindrance::kVacancy);
}

TEST(Worlds, ThatAreShortPoolTheirSlotsSoThatOneCanRun) {
  Ensemble job(kShared, 6, 2);
  job.lose(0);
  job.pass(4s);
  EXPECT_EQ(job.show("b"), "b@2: 0 4");
  job.pass(1s);
  EXPECT_EQ(job.show("b"), "b@3: 0 0");
  job.add_spares(1, 1);
  job.pass(1h);
  EXPECT_EQ(job.show("a") + ", " + job.show("b"), "a@3: 7 3, b@3: 0 0");
  EXPECT_TRUE(job.record("c").state.current);
}

TEST(Worlds, ThatAlwaysFailMoveAloneAndUseUpNoSpare) {
  Ensemble job(kShared, 8, 2);
  EXPECT_THAT(job.ask(Swap{at("a", 1), "it crashes", {11}}, 0, 0), IsOk());
  EXPECT_EQ(job.show("a") + ", " + job.show("b"), "a@2: 7 3, b@1: 2 4");
  EXPECT_EQ(job.record("a").state.handed.crashes, std::vector<int64_t>{11});
  EXPECT_TRUE(job.record("b").state.handed.crashes.empty() && job.directory.drained().empty());
  job.meet("a");
  EXPECT_THAT(job.ask(Swap{at("a", 2), "it crashes"}, 0, 3), IsRefused(PSET_CONFLICT, "too few"));
  job.finish("a", 1);
  EXPECT_EQ(job.directory.spare_count(), 4);
}

TEST(Worlds, DrainANodeThatTwoSuspectOrThatIsUnhealthy) {
  Ensemble job(kShared, 12, 2);
  job.ask(Swap{at("a", 1), "it crashes"}, 0, 0);
  job.ask(Swap{at("b", 1), "it crashes", {12}}, 0, 0);
  EXPECT_TRUE(job.directory.suspects().test(NodeId(0)));
  EXPECT_EQ(job.record("b").state.handed.crashes, std::vector<int64_t>{12});
  job.ask(Swap{.world = at("c", 1), .reason = "its health check failed", .of_node = true}, 0, 2);
  EXPECT_TRUE(job.directory.suspects().test(NodeId(2)));
}

TEST(Worlds, LeaveADrainedNodeEachAtItsOwnCommit) {
  Ensemble job(kShared, 8, 2);
  EXPECT_THAT(job.ask(Drain{.node = NodeId(0), .after = AfterCommit{at("b", 1)}}), IsOk());
  EXPECT_EQ(job.show("a") + ", " + job.show("b"), "a@1: 1 3, b@2: 7 4");
  EXPECT_THAT(job.ask(Drain{.node = NodeId(0), .after = AfterCommit{at("a", 1)}}), IsOk());
  EXPECT_EQ(job.show("a") + ", " + job.show("b"), "a@2: 8 3, b@2: 7 4");
}

TEST(Worlds, ThatNeverGotANodeAreFilledWhollyToo) {
  Ensemble job(R"(world = [{name = "a", ranks = "0-1"}, {name = "b", ranks = "3-4"}])", 3, 1);
  EXPECT_THAT(job.ask(EndWorld{{"b"}}), IsRefused(PSET_CONFLICT, "waits for its ranks"));
  job.pass(61s);
  EXPECT_EQ(job.show("b"), "b@1: 0 0");
  job.finish("a");
  EXPECT_EQ(job.view().find("b")->members.vacancies(), 0);
}

TEST(Worlds, ChangeOnlyTheRecordsThatAFaultTouches) {
  Ensemble job(R"(world = [{name = "m", copies = 1000, first = 0, count = 4}])", 4016, 8);
  const Index before = job.applied();
  job.lose(7);
  job.finish("m.500");
  std::vector<std::string> changed;
  for (const auto& [name, world] : job.directory.worlds()) {
    if (world.changed_at > before) changed.push_back(name);
  }
  EXPECT_THAT(changed, testing::ElementsAre("m.014", "m.015", "m.500"));
}

}  // namespace
}  // namespace pset::test
