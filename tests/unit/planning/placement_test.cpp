// Which spares take which ranks.
#include "directory/family.hpp"
#include "directory/reserves.hpp"
#include "job.hpp"
#include "planning/drain.hpp"

namespace pset::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

// Twelve ranks, four on each of the nodes 0 to 2.
class Placement : public testing::Test {
 protected:
  explicit Placement(Family family = {}) {
    for (uint32_t rank = 0; rank < 12; ++rank) {
      job.send(Attach{.label = {0, rank}, .family = family}, 0, rank / 4);
    }
    job.settle();
  }

  // In turns, as they attach when they start together.
  void add_spares(const Ids& nodes, uint32_t each, Family family = {}) {
    for (uint32_t turn = 0; turn < each; ++turn) {
      for (const uint32_t node : nodes) job.send(Attach{.spare = true, .family = family}, 0, node);
    }
    rest();
  }
  // Until the attaches that wait have had their round.
  void rest() {
    job.settle();
    job.pass(5s);
  }
  uint32_t holder_of(uint32_t rank) { return ids_of(*job.view().find("world")).at(rank); }
  Ids nodes_of(const Ids& ranks) {
    Ids nodes;
    for (const uint32_t rank : ranks) {
      const auto record = job.directory.process(ProcessId(holder_of(rank)));
      nodes.push_back(record ? record->node.value : kVacant);
    }
    return nodes;
  }
  void crash(uint32_t rank, Cause cause = Cause::kCrashed) {
    job.pass(1s);
    job.kill({holder_of(rank)}, cause);
  }
  void lose(const Ids& nodes) {
    for (const uint32_t node : nodes) job.planner->evict_node(NodeId(node), Cause::kNodeSilent);
    job.settle();
  }

  static constexpr uint32_t kVacant = 999;
  Job job{R"(set = [{name = "world", ranks = "0-11"}])"};
};

TEST_F(Placement, WholeNodesReplaceWholeNodes) {
  add_spares({3, 4, 5, 6}, 4);
  lose({0, 2});
  EXPECT_THAT(nodes_of({0, 1, 2, 3}), Each(3));
  EXPECT_THAT(nodes_of({8, 9, 10, 11}), Each(4));
}

TEST_F(Placement, SingleDeathsShareOneSpareNode) {
  add_spares({3, 4}, 4);
  for (const uint32_t rank : {0, 5, 6}) crash(rank);
  EXPECT_THAT(nodes_of({0, 5, 6}), Each(3));
  lose({2});
  EXPECT_THAT(nodes_of({8, 9, 10, 11}), Each(4));
}

TEST_F(Placement, ALostNodeChoosesBeforeADeathInTheSameEpoch) {
  add_spares({3}, 4);
  add_spares({4}, 1);
  job.late.set(NodeId(4));
  job.planner->evict({ProcessId(1)});
  lose({2});
  EXPECT_THAT(nodes_of({0, 8, 9, 10, 11}), ElementsAre(4, 3, 3, 3, 3));
}

TEST_F(Placement, ARankStaysOnItsNodeIfThatHasASpare) {
  add_spares({3, 0, 1}, 1);
  crash(5);
  EXPECT_THAT(nodes_of({5}), Each(1));
}

TEST(NodeWithOneMember, KeepsItsRankAfterACrashAndHandsItToAnIdleNodeWhenLost) {
  for (const bool lost : {false, true}) {
    Job job(R"(set = [{name = "world", ranks = "0-1"}])", 2);
    job.attach({.spare = true}, 0);
    const uint32_t at_home = job.attach({.spare = true}, 1);
    const uint32_t on_idle_node = job.attach({.spare = true}, 2);
    job.kill(lost ? Ids{2, at_home} : Ids{2}, lost ? Cause::kNodeSilent : Cause::kCrashed);
    EXPECT_THAT(ids_of(*job.view().find("world")), ElementsAre(1, lost ? on_idle_node : at_home));
  }
}

TEST(NodeWithRanksOfTwoNeeds, MovesWhole) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"},
                    {name = "coupler", ranks = "2-3", same_launch = true}])");
  uint32_t rank = 0;
  for (const uint32_t node : {1, 1, 1, 1, 2, 2, 0, 0, 0, 0, 3, 3}) {
    job.attach({.label = {0, rank++}}, node);
  }
  job.kill({1, 2, 3, 4}, Cause::kNodeSilent);
  EXPECT_THAT(ids_of(*job.view().find("coupler")), ElementsAre(7, 8));
  EXPECT_THAT(ids_of(*job.view().find("ocean")), ElementsAre(9, 10));
}

TEST_F(Placement, ALostNodeIsSplitOverFewNodesIfNoneHasRoom) {
  add_spares({3, 4}, 1);
  add_spares({5}, 3);
  lose({1});
  EXPECT_THAT(nodes_of({4, 5, 6, 7}), ElementsAre(5, 5, 5, 3));
}

TEST_F(Placement, ADrainedNodeMovesWhole) {
  add_spares({0, 3}, 4);
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsOk());
  EXPECT_THAT(nodes_of({4, 5, 6, 7}), Each(3));
}

TEST_F(Placement, OnlyOnePlannedDrainCanRelyOnACommit) {
  add_spares({3, 4}, 8);
  const AfterCommit commit{job.view().find("world")->id, true};
  EXPECT_THAT(job.ask(Drain{.node = NodeId(1), .after = commit}), IsOk());
  EXPECT_THAT(job.ask(Drain{.node = NodeId(2), .after = commit}),
              IsRefused(PSET_SUPERSEDED, "world@1 is no longer current"));
  EXPECT_FALSE(job.directory.drained().test(NodeId(2)));
}

TEST_F(Placement, ABrokenSpareNodeIsTriedOnce) {
  add_spares({3, 4, 5}, 8);
  crash(1);
  crash(1);
  job.elect();
  crash(1, Cause::kFrozen);
  crash(6);
  EXPECT_THAT(nodes_of({1, 6}), Each(5));
}

TEST_F(Placement, NodesWhoseSparesHaveAllFailedTakeTurns) {
  add_spares({3, 4}, 8);
  Ids tried;
  for (int crashes = 0; crashes < 4; ++crashes) {
    crash(1);
    tried.push_back(nodes_of({1})[0]);
  }
  EXPECT_THAT(tried, ElementsAre(3, 4, 3, 4));
}

TEST_F(Placement, ARankThatKeepsCrashingTriesOnlyNewNodesAndOnlyAFew) {
  add_spares({3}, 8);
  for (int crashes = 0; crashes < 5; ++crashes) crash(1);
  EXPECT_THAT(nodes_of({1}), Each(kVacant));
  add_spares({4, 5, 6, 7}, 8);
  for (const uint32_t node : {4, 5, 6}) {
    EXPECT_THAT(nodes_of({1}), Each(node));
    crash(1);
  }
  EXPECT_THAT(nodes_of({1}), Each(kVacant));
  job.pass(kCrashWindow);
  EXPECT_NE(holder_of(1), 0);
}

TEST_F(Placement, ADrainThatWouldLeaveRanksVacantChangesNothing) {
  add_spares({1, 3}, 3);
  Drain both{NodeId(1)};
  both.others.set(NodeId(2));
  EXPECT_FALSE(check_dispensable(both.nodes(), job.directory, job.wall_time()));
  EXPECT_THAT(job.ask(both), IsRefused(PSET_CONFLICT, "leave 5 ranks vacant"));
  EXPECT_EQ(job.view().epoch(), Epoch(1));
  EXPECT_TRUE(job.directory.drained().empty());
  add_spares({4}, 5);
  EXPECT_THAT(job.ask(both), IsOk());
  EXPECT_EQ(job.view().epoch(), Epoch(2));
  EXPECT_EQ(job.view().find("world")->members.vacancies(), 0);
  EXPECT_EQ(job.directory.drained(), both.nodes());
}

TEST_F(Placement, ADrainTakesNoSpareFromASilentNode) {
  add_spares({3}, 4);
  job.late.set(NodeId(3));
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsRefused(PSET_CONFLICT, "leave 4 ranks vacant"));
  // Not even where the other choice is a node on which a spare has failed.
  add_spares({4}, 6);
  crash(0);
  const uint32_t failed = holder_of(0);
  job.late.clear(NodeId(3));
  add_spares({5}, 1);
  job.kill({failed});
  job.late.set(NodeId(3));
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsOk());
  EXPECT_THAT(nodes_of({4, 5, 6, 7}), Each(4));
}

TEST_F(Placement, UnderAHoldASilentNodesSpareIsTheVeryLastChoice) {
  add_spares({4}, 3);
  crash(0);
  crash(0);
  add_spares({3}, 1);
  job.late.set(NodeId(3));
  ASSERT_THAT(job.ask(Hold{}), IsOk());
  crash(5, Cause::kNodeRetired);
  EXPECT_THAT(nodes_of({5}), Each(4));
}

TEST(Drain, CountsTheSetsThatStillWaitForARank) {
  Job job(R"(set = [{name = "world", ranks = "0-2"},
                    {name = "pool", ranks = "3-4", on_failure = "shrink"}])",
          2);
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsRefused(PSET_CONFLICT, "leave 1 rank vacant"));
  job.attach_rank(3);
  EXPECT_THAT(job.ask(Drain{NodeId(3)}), IsOk());
  job.attach({.spare = true}, 9);
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsOk());
  EXPECT_THAT(job.ask(Drain{NodeId(9)}), IsRefused(PSET_CONFLICT, "leave 1 rank vacant"));
  job.attach_rank(2);
  job.pass(5s);
  EXPECT_EQ(job.view().find("world")->members.vacancies(), 0);
}

TEST(Drain, AlsoReplacesARankThatAttachesThereLater) {
  Job job(R"(set = [{name = "world", ranks = "0-1"}])", 1);
  const uint32_t spare = job.attach({.spare = true}, 9);
  ASSERT_THAT(job.ask(Drain{NodeId(1)}), IsOk());
  EXPECT_EQ(job.attach_rank(1), 2);
  EXPECT_THAT(ids_of(*job.view().find("world")), ElementsAre(1, spare));
  EXPECT_EQ(job.directory.processes().departure(ProcessId(2)), Cause::kDrained);
}

TEST(Drain, LeavesALateRankThatNobodyCouldReplace) {
  for (const std::string repair : {"replace", "shrink"}) {
    Job job(R"(set = [{name = "ocean", ranks = "0"},
                      {name = "io", ranks = "1", on_failure = ")" +
                repair + "\"}]",
            1);
    ASSERT_THAT(job.ask(Drain{NodeId(1)}), IsOk());
    job.attach_rank(1);
    EXPECT_THAT(ids_of(*job.view().find("io")), ElementsAre(2)) << repair;
  }
}

// A node that joins again is drained by such a request, which no successor would repeat.
TEST(Drain, ThatIsForcedIsInTheNextEntryHoweverFull) {
  Job job(R"(set = [{name = "world", ranks = "0-59999"}])", 60'000);
  for (uint32_t id = 1; id <= 60'000; id += 2) job.planner->evict({ProcessId(id), Cause::kCrashed});
  job.send(Drain{.node = NodeId(3000), .forced = true}, 0, 3000);
  job.step();
  ASSERT_GT(job.log.back().size(), 60U << 10);
  EXPECT_TRUE(job.directory.drained().test(NodeId(3000)));
}

TEST(Vacancy, IsFilledOnceAPublishHasLiftedWhatKeptASpareOut) {
  Job job(R"(set = [{name = "ocean", ranks = "0-1"},
                    {name = "mpi", ranks = "1", same_launch = true}])",
          2);
  const uint32_t spare = job.attach({.label = {1, 0}}, 5);
  job.kill({2});
  job.pass(5s);
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("mpi"))}), IsOk());
  EXPECT_THAT(ids_of(*job.view().find("ocean")), ElementsAre(1, spare));
}

TEST(Drain, IsRefusedIfASetWouldShrinkToNothing) {
  Job job(R"(set = [{name = "pool", ranks = "0-1", on_failure = "shrink"}])", 2);
  EXPECT_THAT(job.ask(Drain{NodeId(0)}), IsOk());
  EXPECT_THAT(job.ask(Drain{NodeId(1)}), IsRefused(PSET_CONFLICT, "pool empty"));
}

TEST_F(Placement, NodesDeclaredDeadGoInOneEpochUnderAHoldAndAheadOfOtherRequests) {
  add_spares({1, 3, 4}, 4);
  ASSERT_THAT(job.ask(Hold{}), IsOk());
  const RequestId earlier =
      job.send(Publish{{{.kind = EditKind::kDelete, .set = at("world", 1)}}}).id;
  job.send(Attach{.spare = true}, 0, 1);
  Bitmap nodes;
  for (const uint32_t node : {1, 2}) nodes.set(NodeId(node));
  EXPECT_THAT(job.ask(DeclareDead{nodes}, 0, 4), IsOk());
  EXPECT_EQ(job.batch(job.applied()).changes.at(0).origin, NodeId(4));
  EXPECT_EQ(job.view().epoch(), Epoch(2));
  EXPECT_THAT(nodes_of({4, 7, 8, 11}), ElementsAre(3, 3, 4, 4));
  EXPECT_FALSE(job.directory.has_live_processes(NodeId(1)));
  EXPECT_EQ(job.directory.processes().departure(ProcessId(5)), Cause::kNodeDead);
  EXPECT_EQ(job.outcomes.find(earlier)->second.status, PSET_CONFLICT);
}

TEST_F(Placement, OnlyACommitThatWaitsGoesAheadOfNodesDeclaredDead) {
  const RequestId earlier = job.send(Keep{at("world", 1), 7}).id;
  Bitmap nodes;
  nodes.set(NodeId(1));
  EXPECT_THAT(job.ask(DeclareDead{nodes}, 0, 4), IsOk());
  EXPECT_EQ(job.outcomes.find(earlier)->second.status, PSET_OK);
  EXPECT_EQ(job.batch(job.applied()).changes.at(1).origin, NodeId(4));
}

TEST_F(Placement, EachProcessKeepsTheBootThatItAttachedUnder) {
  for (const uint32_t boot : {7, 7, 9, 7}) job.send(Attach{.spare = true, .boot = BootId(boot)});
  rest();
  Ids boots;
  for (uint32_t id = 12; id <= 16; ++id)
    boots.push_back(job.directory.boot_of(ProcessId(id)).value);
  EXPECT_THAT(boots, ElementsAre(0, 7, 7, 9, 7));
}

class Families : public Placement {
 protected:
  static constexpr Family kOwn{11};
  Families() : Placement(kOwn) {}
};

TEST_F(Families, AForeignSpareTakesNoRank) {
  add_spares({3}, 1);
  add_spares({4}, 1, Family(22));
  add_spares({5}, 1, kOwn);
  crash(1);
  crash(2);
  EXPECT_THAT(nodes_of({1, 2}), ElementsAre(5, kVacant));
  EXPECT_THAT(job.publish({edit(EditKind::kReplace, job.current("world"), {PSET_ANY_SPARE}, 2)}),
              IsRefused(PSET_CONFLICT, "of another launch"));
  const Reserves reserves = survey_reserves(job.directory, job.wall_time());
  EXPECT_EQ(reserves.usable, 0);
  EXPECT_EQ(to_string(reserves.vacant.at(0).why), "no usable spare is of the same family");
  EXPECT_EQ(to_string(reserves.unusable.at(0).why), "of another family than the ranks need");
}

TEST_F(Families, TheNextFamilyTakesOverOnceTheLastHasDiedOut) {
  add_spares({3}, 1);
  add_spares({4}, 12, Family(22));
  job.kill(expand({{1, 11}}));
  EXPECT_THAT(nodes_of({0, 10}), Each(kVacant));
  job.kill({12});
  EXPECT_THAT(nodes_of(expand({{0, 12}})), Each(4));
}

// Ranks 0 and 1 are of one family, and rank 2 of none. The spare of none has the lower id.
class TwoFamilies : public testing::Test {
 protected:
  void begin(const std::string& sets, const Ids& ranks) {
    job.emplace(R"(startup_limit = "5s"
                   set = [{name = "io", ranks = "2"}, )" +
                sets + "]");
    job->attach_rank(2);
    job->attach({.spare = true}, 2);
    for (const uint32_t rank : ranks) job->attach({.label = {0, rank}, .family = kOwn}, rank);
    own_spare = job->attach({.spare = true, .family = kOwn}, 3);
    job->pass(10s);
  }
  Ids members(const std::string& name) { return ids_of(*job->view().find(name)); }

  static inline const Family kOwn = family_named("own");
  std::optional<Job> job;
  uint32_t own_spare = 0;
};

TEST_F(TwoFamilies, ARankThatNeverCameIsOfItsSetsFamily) {
  begin(R"({name = "world", ranks = "0-1"})", {1});
  EXPECT_THAT(members("world"), ElementsAre(own_spare, 2));
}

TEST_F(TwoFamilies, ASetOfWhichNoRankCameIsOfTheFamilyThatTheLayoutGives) {
  begin(R"({name = "ocean", ranks = "0"}, {name = "ice", ranks = "1", family = "own"},
           {name = "world", union = ["ocean", "ice"]})",
        {0});
  EXPECT_THAT(members("world"), ElementsAre(1, own_spare));
}

TEST_F(TwoFamilies, APublishGivesARankToASpareOfItsHoldersFamily) {
  begin(R"({name = "all", ranks = "2,0"})", {0});
  ASSERT_THAT(job->publish({edit(EditKind::kReplace, job->current("all"), {PSET_ANY_SPARE}, 1)}),
              IsOk());
  EXPECT_THAT(members("all"), ElementsAre(3, own_spare));
}

TEST(LateProgram, GetsItsRanksThoughItIsOfAnotherFamilyThanThoseWhoCame) {
  const std::string apart = R"({name = "ocean", ranks = "0"}, {name = "air", ranks = "1"},
                               {name = "all", union = ["ocean", "air"]})";
  const std::string flat = R"({name = "all", ranks = "0-1"})";
  for (const auto& [sets, launch] : {std::pair(apart, 0U), {apart, 1U}, {flat, 0U}}) {
    Job job("startup_limit = \"5s\"\nset = [" + sets + "]");
    job.attach({.label = {0, 0}, .family = Family(11)}, 0);
    job.pass(10s);
    const uint32_t late = job.attach({.label = {launch, 1}, .family = Family(22)}, 1);
    job.pass(5s);
    EXPECT_THAT(ids_of(*job.view().find("all")), ElementsAre(1, late)) << sets << launch;
  }
}

TEST(LateProgram, LosesNoRankToAnotherProgramsSpares) {
  const std::string apart = R"({name = "ocean", ranks = "0"}, {name = "air", ranks = "1"})";
  for (const std::string& sets : {apart, apart + R"(, {name = "all", union = ["ocean", "air"]})"}) {
    Job job("startup_limit = \"5s\"\nset = [" + sets + "]");
    job.attach({.label = {0, 0}, .family = Family(11)}, 0);
    job.attach({.spare = true, .family = Family(11)}, 0);
    job.pass(10s);
    const uint32_t late = job.attach({.label = {0, 1}, .family = Family(22)}, 1);
    job.pass(5s);
    EXPECT_THAT(ids_of(*job.view().find("air")), ElementsAre(late)) << sets;
  }
}

TEST(LateProgram, GetsEachOfItsRanksItselfIfNoFamilyIsNamed) {
  Job job(R"(startup_limit = "5s"
             set = [{name = "air", ranks = "0-1"}, {name = "ocean", ranks = "2"},
                    {name = "flat", ranks = "0-2"}])");
  job.attach_rank(2);
  job.attach_rank(3);
  job.pass(10s);
  job.attach({.spare = true}, 0);
  const uint32_t second = job.attach_rank(1);
  job.pass(5s);
  EXPECT_THAT(ids_of(*job.view().find("air")), ElementsAre(0, second));
  job.elect();
  const uint32_t first = job.attach_rank(0);
  job.pass(5s);
  EXPECT_THAT(ids_of(*job.view().find("flat")), ElementsAre(first, second, 3));
}

TEST(LayoutsFamily, MayBeEmptyToAskForSparesThatNameNone) {
  Job job(R"(startup_limit = "5s"
             set = [{name = "ocean", ranks = "0"}, {name = "air", ranks = "1", family = ""}])");
  job.attach_rank(0);
  const uint32_t spare = job.attach_rank(2);
  job.pass(10s);
  EXPECT_THAT(ids_of(*job.view().find("air")), ElementsAre(spare));
}

TEST(LayoutsFamily, KeepsAllOthersOutBeforeItComesAndAfterItHasDiedOut) {
  Job job(R"(startup_limit = "5s"
             set = [{name = "ocean", ranks = "0"}, {name = "air", ranks = "1", family = "air"}])");
  job.attach_rank(0);
  job.attach({.spare = true}, 0);
  job.attach({.label = {0, 1}, .spare = true, .family = Family(22)}, 0);
  for (int life = 0; life < 2; ++life) {
    job.pass(10s);
    EXPECT_THAT(ids_of(*job.view().find("air")), ElementsAre(0)) << life;
    const uint32_t own = job.attach({.spare = true, .family = family_named("air")}, 1);
    job.pass(5s);
    EXPECT_THAT(ids_of(*job.view().find("air")), ElementsAre(own)) << life;
    job.elect();
    job.kill({own});
  }
}

// Five slots, of which the layout leaves the fourth out. The second is in two sets.
class IdleSlots : public testing::Test {
 protected:
  void attach(Family family) {
    for (uint32_t rank = 0; rank < 5; ++rank)
      job.attach({.label = {0, rank}, .family = family}, rank);
  }
  Ids spares() const {
    Ids ids;
    for (const ProcessId id : job.directory.processes().spares()) ids.push_back(id.value);
    return ids;
  }

  Job job{R"(set = [{name = "ocean", ranks = "0-2"}, {name = "io", ranks = "1,4"}])"};
};

TEST_F(IdleSlots, AreSparesOnceTheyAreInNoSet) {
  attach(family_named(kLaunchersFamily));
  EXPECT_THAT(spares(), ElementsAre(4));
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("ocean"), {2, 3})}), IsOk());
  EXPECT_THAT(spares(), ElementsAre(3, 4));
  ASSERT_THAT(job.publish({edit(EditKind::kDelete, job.current("io"), {})}), IsOk());
  EXPECT_THAT(spares(), ElementsAre(2, 3, 4, 5));
  job.kill({1});
  EXPECT_THAT(ids_of(*job.view().find("ocean")), ElementsAre(2));
}

TEST_F(IdleSlots, FillAVacancyThatWasWaiting) {
  attach(family_named(kLaunchersFamily));
  job.kill({4, 5});
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("ocean"), {3})}), IsOk());
  job.pass(5s);
  EXPECT_THAT(ids_of(*job.view().find("io")), ElementsAre(2, 3));
}

TEST_F(IdleSlots, AreOnlyThoseOfLaunchers) {
  attach(Family());
  ASSERT_THAT(job.publish({edit(EditKind::kRemove, job.current("ocean"), {3})}), IsOk());
  EXPECT_THAT(spares(), IsEmpty());
}

TEST(LateProgram, GetsNoRankAmongALaunchersSlots) {
  const std::string apart = R"({name = "ocean", ranks = "0"}, {name = "ice", ranks = "1"},
                               {name = "all", union = ["ocean", "ice"]})";
  const std::string flat = R"({name = "all", ranks = "0-1"})";
  for (const auto& [sets, launch] : {std::pair(apart, 1U), {flat, 0U}}) {
    Job job("startup_limit = \"5s\"\nset = [" + sets + "]");
    job.attach({.label = {0, 0}, .family = family_named(kLaunchersFamily)}, 0);
    job.attach({.label = {launch, 1}, .spare = true}, 1);
    job.pass(10s);
    EXPECT_THAT(ids_of(*job.view().find("all")), ElementsAre(1, 0)) << sets;
  }
}

// As when the last launcher leaves: its slots come back in another family, only to go.
TEST(LaunchersSlots, WaitForOthersOfTheirKindAfterTheLastHasGone) {
  const Family slots = family_named(kLaunchersFamily);
  Job job(R"(set = [{name = "all", ranks = "0"}])");
  job.attach({.label = {0, 0}, .family = slots}, 0);
  job.attach({.spare = true, .family = Family(22)}, 0);
  job.kill({1});
  job.pass(10s);
  EXPECT_THAT(ids_of(*job.view().find("all")), ElementsAre(0));
  const uint32_t next = job.attach({.spare = true, .family = slots}, 1);
  job.pass(10s);
  EXPECT_THAT(ids_of(*job.view().find("all")), ElementsAre(next));
}

TEST_F(TwoFamilies, AnEmptiedSetIsOfItsLastMembersFamily) {
  begin(R"({name = "diag", ranks = "0-1", on_failure = "shrink"})", {0, 1});
  job->kill({1, 2});
  job->elect();
  ASSERT_THAT(job->publish({edit(EditKind::kAdd, job->current("diag"), {PSET_ANY_SPARE})}), IsOk());
  EXPECT_THAT(members("diag"), ElementsAre(own_spare));
}

}  // namespace
}  // namespace pset::test
