// Jobs that compact their logs after every few entries.
#include "stage.hpp"

namespace pset::sim {
namespace {

using ::testing::ElementsAre;

Shape compacting(uint32_t nodes) {
  return {.nodes = nodes,
          .compaction = {
              .period_bytes = 200, .snapshot_share = SIZE_MAX, .spread = 1ms, .part_bytes = 100}};
}

// "ocean" has ranks 0 and 1, and "air" has rank 2.
Layout two_sets() { return {.sets = {{"ocean", {{0, 2, 1}}}, {"air", {{2, 1, 1}}}}}; }

// Until the log has been compacted beyond its present end, on the process's node.
void meet_past_a_snapshot(Stage& stage, Process& alone, const std::string& name) {
  const Index end = stage.cluster.ledger().last();
  while (stage.daemon(alone.program().machine()).disk().state().base <= end) {
    ASSERT_EQ(stage.call(alone, RebuildCall{name}).status, PSET_OK);
  }
}

size_t archived_entries(Disk& disk) {
  size_t count = 0;
  for (auto next = disk.read_archive(Index()); next; next = disk.read_archive(next->index)) ++count;
  return count;
}

TEST(Snapshots, MeetingsLeaveTheLogAndStayOutOfTheArchive) {
  Stage stage(compacting(3), two_sets());
  Process& air = *stage.attach_ranks(3)[2];
  for (int turn = 0; turn < 2; ++turn) meet_past_a_snapshot(stage, air, "air");
  Disk& disk = stage.daemon(2).disk();
  const size_t archived = archived_entries(disk);
  for (int turn = 0; turn < 5; ++turn) meet_past_a_snapshot(stage, air, "air");
  EXPECT_EQ(archived_entries(disk), archived);
}

TEST(Snapshots, ASleeperCollectsAnArchivedMeetingWithItsView) {
  Stage stage(compacting(3), two_sets());
  constexpr Machine kHome = 2;
  Process& sleeper = stage.attach(kHome, 0);
  Process& other = stage.attach(1, 1);
  Process& air = stage.attach(kHome, 2);
  for (int meetings = 0; meetings < 3; ++meetings) {
    const Pending first = stage.start(sleeper, RebuildCall{"ocean"});
    stage.call(other, RebuildCall{"ocean"});
    stage.finish(first);
  }
  const Pending slept = stage.start(sleeper, RebuildCall{"ocean", 7});
  stage.run_for(10ms);
  sleeper.program().pause();
  // The board's ring would otherwise tell it, so its daemon goes before the meeting holds.
  ASSERT_NE(stage.coordinator(), kHome);
  stage.kill_daemon(kHome);
  const Answer met = stage.call(other, RebuildCall{"ocean", 9});
  ASSERT_EQ(stage.publish(other, create("ice")).status, PSET_OK);
  stage.daemon(kHome).disk().roll_back(0);
  stage.daemon(kHome).start();
  meet_past_a_snapshot(stage, air, "air");

  sleeper.program().resume();
  const Answer collected = stage.finish(slept);
  EXPECT_EQ(collected.status, PSET_OK);
  EXPECT_EQ(collected.value, 7);
  EXPECT_EQ(collected.view->epoch(), met.view->epoch());
  EXPECT_EQ(collected.past.meetings, 4);
}

TEST(Snapshots, AChangeWhoseOutcomeASnapshotPassedOverIsAppliedOnce) {
  Stage stage(compacting(3), two_sets());
  const Machine cut_off = stage.leaves().at(0);
  const Machine coordinator = stage.coordinator();
  Process& author = stage.observer(cut_off);
  Process& air = stage.attach(coordinator, 2);
  ASSERT_TRUE(stage.eventually([&] { return stage.version("air") == 1; }));
  stage.run_for(500ms);

  stage.cluster.cut(stage.cluster.all_but({cut_off}), {cut_off}, false);
  const PublishCall ice = create("ice");
  const Pending pending = stage.start(author, ice);
  ASSERT_TRUE(stage.eventually([&] { return stage.version("ice") == 1; }));
  ASSERT_EQ(stage.publish(air, change({EditKind::kDelete, {"ice", Version(1)}})).status, PSET_OK);
  for (int turn = 0; turn < 100; ++turn) stage.call(air, RebuildCall{"air"});
  ASSERT_GT(stage.daemon(coordinator).disk().state().base,
            stage.daemon(cut_off).status().last.next());
  stage.cluster.mend_all();
  EXPECT_EQ(stage.finish(pending).status, PSET_OK);
  stage.settle();
  EXPECT_EQ(stage.daemon(cut_off).node().directory().view().last_version("ice"), Version(1));
}

TEST(Snapshots, EveryVersionOutlivesEveryFirstNode) {
  Stage stage(compacting(3), ocean_of(1));
  Process& tool = stage.observer(0);
  for (uint64_t version = 0; version < 40; ++version) {
    if (version > 0) stage.publish(tool, change({EditKind::kDelete, {"ice", Version(version)}}));
    ASSERT_EQ(stage.publish(tool, create("ice")).status, PSET_OK);
  }
  tool.program().kill();
  for (int joiners = 0; joiners < 3; ++joiners) stage.cluster.add_machine().start();
  ASSERT_TRUE(stage.eventually([&] { return stage.cluster.voters().size() == 6; }));
  for (const Machine first : {0, 1, 2}) {
    stage.settle();
    stage.cluster.retire(5, {first});
    ASSERT_TRUE(stage.eventually([&] { return stage.cluster.was_retired(first); }));
    stage.run_for(2s);
    stage.power_off(first);
  }
  Process& reader = stage.observer(4);
  for (uint64_t version = 1; version <= 40; ++version) {
    EXPECT_EQ(stage.call(reader, LookupCall{{"ice", Version(version)}, true}).status, PSET_OK);
  }
}

TEST(Snapshots, AFullDiskThatMissesOneHoldsUpNeitherMeetingsNorOldVersions) {
  Stage stage(compacting(3), two_sets());
  const Machine coordinator = stage.coordinator();
  Daemon& full = stage.daemon(stage.leaves().at(0));
  Process& stranded = stage.attach(full.machine(), 0);
  Process& other = stage.attach(coordinator, 1);
  Process& air = stage.attach(coordinator, 2);
  full.set_disk_full(true);
  const auto cut = stage.cluster.isolate({full.machine()});
  ASSERT_EQ(stage.publish(air, create("ice")).status, PSET_OK);
  ASSERT_EQ(stage.publish(air, change({EditKind::kDelete, {"ice", Version(1)}})).status, PSET_OK);
  for (int turn = 0; turn < 100; ++turn) stage.call(air, RebuildCall{"air"});
  ASSERT_GT(stage.daemon(coordinator).disk().state().base, full.status().last.next());
  stage.cluster.mend(cut);

  const Pending met = stage.start(stranded, RebuildCall{"ocean"});
  EXPECT_EQ(stage.call(other, RebuildCall{"ocean"}).status, PSET_OK);
  EXPECT_EQ(stage.finish(met).status, PSET_OK);
  Process& reader = stage.observer(full.machine());
  EXPECT_EQ(stage.call(reader, LookupCall{{"ice", Version(1)}, true}).status, PSET_OK);
  EXPECT_TRUE(full.node().voteless());
}

TEST(Snapshots, AnEmptiedDiskHasTheViewFirstAndItsVoteOnlyWithTheHistory) {
  Stage stage(compacting(3), two_sets());
  Process& air = *stage.attach_ranks(3)[2];
  // A peer sends no snapshot while it has all entries in memory.
  for (Daemon& daemon : stage.cluster.daemons()) {
    while (daemon.disk().state().base < Index(200)) meet_past_a_snapshot(stage, air, "air");
  }
  stage.run_for(500ms);
  Daemon& emptied = stage.daemon(stage.leaves().at(0));
  stage.kill_daemon(emptied.machine());
  emptied.disk().roll_back(0);
  emptied.set_disk_hung(true);
  emptied.start();

  ASSERT_TRUE(
      stage.eventually([&] { return emptied.node().applied() == stage.cluster.ledger().last(); }));
  EXPECT_THAT(expand(emptied.node().directory().view().find("ocean")->members.runs()),
              ElementsAre(1, 2));
  EXPECT_TRUE(emptied.node().lacks_history());
  stage.run_for(2s);
  EXPECT_FALSE(emptied.status().good_standing);

  emptied.set_disk_hung(false);
  stage.settle();
  EXPECT_EQ(emptied.disk().read_archive(Index()).value().index, Index(1));
  EXPECT_EQ(stage.version("ocean"), 1);
}

}  // namespace
}  // namespace pset::sim
