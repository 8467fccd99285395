// Logs that released daemons wrote must mean today what they meant then, and still after their
// first compaction.
#include "base/address.hpp"
#include "node/applier.hpp"
#include "node/node.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"
#include "support/unit_folder.hpp"

namespace pset {
namespace {

class Upgrade : public testing::Test {
 protected:
  // `file` is relative to this one.
  void replay(const char* file, Address owner) {
    std::filesystem::copy(unit_folder() / "daemon" / file, dir_.path() / "log");
    start(owner);
    EXPECT_EQ(log_->stored().header().value_or(log_format::FileHeader{.version = 0}).version,
              log_format::kVersion);
    const std::string before = all_that_it_knows();
    compact_all_but_the_last_entry();
    start(owner);
    EXPECT_NE(log_->stored().state().base, Index());
    EXPECT_EQ(all_that_it_knows(), before);
  }

  void start(Address owner) {
    log_ = must(DurableLog::open({dir_.path(), owner}));
    node_ = std::make_unique<Node>(NodeConfig{{owner}, {{owner}}, Incarnation(1)},
                                   log_->stored().state(), log_->stored(), Time());
    while (node_->is_replaying()) ASSERT_FALSE(node_->flush(Time()).stop);
    EXPECT_EQ(node_->applied(), log_->stored().state().last);
  }

  void compact_all_but_the_last_entry() {
    const Recovered state = log_->stored().state();
    const Compaction done =
        must(compact(log_->stored(), {state.base, state.last.previous(), state.last, 100}));
    must(log_->add_to_archive(done.stretch));
    must(log_->rebase({.term = state.term,
                       .readable = state.readable,
                       .commit = state.commit,
                       .first = state.last.next(),
                       .snapshot = std::make_shared<SnapshotParts>(done.snapshot)}));
  }

  std::string all_that_it_knows() {
    std::string bytes = encode(node_->directory()) + encode(node_->roster());
    for (const SetPointer& set : node_->directory().view().sets()) {
      for (Version version(1); version <= set->id.version; version = version.next()) {
        bytes += encode_set(*must(node_->history({set->id.name, version})));
      }
    }
    return bytes;
  }

  void expect_the_job_of_format_6() {
    const Directory& directory = node_->directory();
    const auto members = [&](const char* name, uint64_t version) {
      return expand(must(node_->history({name, Version(version)}))->members.runs());
    };
    EXPECT_EQ(members("coupled", 1), std::vector<uint32_t>({1, 2, 3}));
    EXPECT_EQ(members("coupled", 2), std::vector<uint32_t>({1, 4, 3}));
    EXPECT_EQ(members("all", 1), std::vector<uint32_t>({3, 1, 4}));
    EXPECT_EQ(members("both", 1), std::vector<uint32_t>({3}));
    EXPECT_EQ(members("rest", 1), std::vector<uint32_t>({1, 4}));
    EXPECT_EQ(directory.view().find("all")->parents, std::vector<std::string>({"ice", "ocean"}));
    EXPECT_EQ(directory.drained().count(), 1);
    EXPECT_TRUE(directory.drained().test(NodeId(1)));
    EXPECT_EQ(directory.committed_value("coupled"), 20);
    EXPECT_EQ(directory.only_world().state.set, (SetName{"coupled", Version(2)}));
    EXPECT_EQ(directory.only_world().state.signal_count, 2);
    const MemoryCheckpoint kept = directory.only_world().in_memory.value_or(MemoryCheckpoint());
    EXPECT_EQ(kept.id, (CheckpointId{Version(2), 2}));
    EXPECT_EQ(kept.fate, MemoryCheckpoint::Fate::kCommitted);
  }

  void expect_the_ensemble_of_format_8(int64_t flushed_by_long, int64_t flushed_by_late) {
    const Directory& directory = node_->directory();
    for (const char* name : {"short", "long", "late"}) ASSERT_NE(directory.world(name), nullptr);
    EXPECT_EQ(directory.world("short")->end.value_or(End{.status = 1}).status, 0);
    EXPECT_EQ(directory.world("short")->flush.list.at(0).number, 3);
    EXPECT_FALSE(directory.world("long")->end);
    EXPECT_EQ(directory.world("long")->state.set, (SetName{"long", Version(2)}));
    EXPECT_EQ(directory.world("long")->state.restarts, 1);
    EXPECT_EQ(directory.world("long")->flush.list.at(0).number, flushed_by_long);
    EXPECT_EQ(directory.world("late")->ranks, 2);
    EXPECT_EQ(directory.world("late")->flush.list.at(0).number, flushed_by_late);
    EXPECT_EQ(directory.processes().departure(ProcessId(4)), Cause::kNodeSilent);
    EXPECT_EQ(directory.ended().value_or(End{}).status, 75);
  }

  Scratch dir_;
  std::unique_ptr<DurableLog> log_;
  std::unique_ptr<Node> node_;
};

TEST_F(Upgrade, FromFormat1) {
  replay("../storage/released_log.bin", make_address(0x7fd58002, 15966));
  EXPECT_EQ(node_->applied(), Index(18));
  EXPECT_EQ(node_->roster().voters().count(), 3);
}

// By psetd at commit f5c6c0a, in a job of ten nodes whose last had died. It must never be remade.
TEST_F(Upgrade, FromFormat2) {
  replay("format_2_log.bin", make_address(0x7f000001, kDefaultPort));
  EXPECT_EQ(node_->roster().voters().count(), 10);
  EXPECT_EQ(node_->roster().absent().count(), 1);
  EXPECT_TRUE(node_->roster().absent().test(NodeId(9)));
  EXPECT_EQ(node_->directory().view().last_version("ice"), Version(1));
}

// By psetd at commit 34d97ca, in a job of three nodes that had held 100 meetings. It must never be
// remade.
TEST_F(Upgrade, FromFormat3) {
  replay("format_3_log.bin", make_address(0x7f8ba001, 15948));
  const Directory& directory = node_->directory();
  EXPECT_EQ(expand(must(node_->history({"ocean", Version(1)}))->members.runs()),
            std::vector<uint32_t>({1, 2, 3, 4}));
  EXPECT_EQ(expand(directory.view().find("ocean")->members.runs()),
            std::vector<uint32_t>({1, 8, 3, 4}));
  EXPECT_EQ(directory.view().last_version("extra"), Version(40));
  EXPECT_EQ(directory.view().all_meetings("ocean"), 100);
  EXPECT_EQ(directory.committed_value("ocean"), 39);
  EXPECT_EQ(directory.processes().departure(ProcessId(2)), Cause::kCrashed);
}

// By psetd at commit 2d1fe0e, in a job of one node that had compacted once. It must never be
// remade.
TEST_F(Upgrade, FromFormat4) {
  std::filesystem::copy(unit_folder() / "daemon" / "format_4_archive.bin", dir_.path() / "archive");
  replay("format_4_log.bin", make_address(0x7f4d1701, 17738));
  const Directory& directory = node_->directory();
  EXPECT_EQ(directory.view().last_version("ice0"), Version(1));
  EXPECT_EQ(directory.view().last_version("land"), Version(1));
  EXPECT_EQ(directory.committed_value("ocean"), 42);
}

// By psetd at commit 4e19038, in a launched job that had restarted once. It must never be remade.
TEST_F(Upgrade, FromFormat5) {
  replay("format_5_log.bin", make_address(0x7fdab001, 14139));
  EXPECT_EQ(node_->directory().view().last_version("ocean"), Version(2));
  EXPECT_EQ(node_->directory().ended().value_or(End{}).reason, "every rank has exited");
}

// By psetd at commit 7c1086e, in a launched job with kept checkpoints, drains, signals and combined
// sets. It must never be remade.
TEST_F(Upgrade, FromFormat6) {
  replay("format_6_log.bin", make_address(0x7f000101, default_port_for("run7")));
  expect_the_job_of_format_6();
}

// The same job later, when a snapshot holds all of that.
TEST_F(Upgrade, FromASnapshotOfFormat6) {
  std::filesystem::copy(unit_folder() / "daemon" / "format_6_archive.bin", dir_.path() / "archive");
  replay("format_6_compacted_log.bin", make_address(0x7f000101, default_port_for("run7")));
  expect_the_job_of_format_6();
}

// By psetd at commit a15317f, in a launched world that lost a node between its 60 checkpoints. It
// must never be remade.
TEST_F(Upgrade, FromFormat7) {
  replay("format_7_log.bin", make_address(0x7f8ec001, 29946));
  const Directory& directory = node_->directory();
  EXPECT_EQ(expand(must(node_->history({"ocean", Version(1)}))->members.runs()),
            std::vector<uint32_t>({1, 2, 3, 4}));
  EXPECT_EQ(expand(must(node_->history({"ocean", Version(2)}))->members.runs()),
            std::vector<uint32_t>({1, 2, 9, 10}));
  EXPECT_EQ(directory.only_world().state.set, (SetName{"coupled", Version(2)}));
  EXPECT_EQ(directory.committed_value("coupled"), 60);
  EXPECT_EQ(directory.processes().departure(ProcessId(3)), Cause::kNodeSilent);
  ASSERT_NE(directory.world("coupled"), nullptr);
  EXPECT_EQ(directory.world("coupled")->on_disk.value_or(WorldCheckpoint()).value, 60);
}

// By psetd at commit 76b54be, in an ensemble with flushes. One world had finished, one had lost a
// node, and one came from `pset start`. It must never be remade.
TEST_F(Upgrade, FromFormat8) {
  replay("format_8_log.bin", make_address(0x7fc04001, 20067));
  expect_the_ensemble_of_format_8(16, 14);
}

// Another run of that job, in which a snapshot holds the worlds' records.
TEST_F(Upgrade, FromASnapshotOfFormat8) {
  std::filesystem::copy(unit_folder() / "daemon" / "format_8_archive.bin", dir_.path() / "archive");
  replay("format_8_compacted_log.bin", make_address(0x7fa12001, 21977));
  expect_the_ensemble_of_format_8(22, 21);
}

// The numbers are those of the fields in which format 7 had its one world.
TEST(UpgradeOfASnapshot, MovesAllOfTheOneWorldIntoItsRecord) {
  const SetName world{"coupled", Version(3)};
  const WorldRecord old{.terms = {"coupled"},
                        .state = {.set = world, .restarts = 2},
                        .checkpoint = WorldCheckpoint{40},
                        .on_disk = WorldCheckpoint{30},
                        .in_memory = MemoryCheckpoint{world, {Version(3), 40}},
                        .input = InputMark{9}};
  std::string directory = encode(Directory());
  codec::Writer fields(directory);
  codec::write_field(fields, 23, old.input);
  codec::write_field(fields, 28, old.in_memory);
  codec::write_field(fields, 30, old.state);
  codec::write_field(fields, 31, old.checkpoint);
  codec::write_field(fields, 32, old.on_disk);
  Snapshot snapshot;
  codec::Writer(snapshot.state).add_bytes(1, directory);
  const AppliedState state = must(state_of(snapshot));
  ASSERT_NE(state.directory.world("coupled"), nullptr);
  EXPECT_EQ(encode(*state.directory.world("coupled")), encode(old));
}

}  // namespace
}  // namespace pset
