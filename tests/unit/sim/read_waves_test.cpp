// How many beats the readers of 'latest' are given.
#include "stage.hpp"

namespace pset::sim {
namespace {

class ReadWaves : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 48;

  // Each reads again as soon as it has its answer.
  void start_readers(uint32_t count) {
    for (Machine machine = 0; machine < count; ++machine) read(*readers_[machine]);
    stage_.run_for(300ms);
  }

  uint64_t beats_in(Duration span) {
    std::set<uint64_t> numbers;
    stage_.cluster.on_send = [&](const Message& message) {
      const auto* down = std::get_if<Down>(&message.body);
      if (down && std::holds_alternative<Beat>(down->wave->question))
        numbers.insert(down->wave->id.number);
    };
    stage_.run_for(span);
    stage_.cluster.on_send = nullptr;
    return numbers.size();
  }

  void read(Process& reader) {
    reader.call(LatestCall{}, kForever, [this, &reader](const Answer& answer) {
      EXPECT_EQ(answer.status, PSET_OK);
      stage_.cluster.timeline().after(0s, [this, &reader] { read(reader); });
    });
  }

  // A beat's quorum takes four hops of 0.25 ms or more, so with rests there are 200 a second at
  // most.
  Stage stage_{{.nodes = kNodes, .latency = 250us}, ocean_of(kNodes + 1)};
  std::vector<Process*> readers_ = stage_.attach_ranks(kNodes + 1);
};

TEST_F(ReadWaves, AFewReadersLeaveTheRosterItsRests) {
  start_readers(4);
  EXPECT_LE(beats_in(100ms), 20);
}

TEST_F(ReadWaves, ACrowdsBeatsHaveRestsOnlyDuringARepair) {
  start_readers(kNodes);
  EXPECT_GT(beats_in(100ms), 21);
  readers_.back()->program().kill();
  EXPECT_LE(beats_in(100ms), 20);
  EXPECT_EQ(stage_.version("ocean"), 2);
  stage_.run_for(20ms);
  EXPECT_GT(beats_in(100ms), 21);
}

TEST(Probes, KeepAPublishBehindSlowDisksAliveWhenBeatsAreRare) {
  Stage stage({.nodes = 3, .settings = {.node_timeout = 20s, .election_timeout = 8s}}, ocean_of(1));
  Process& author = stage.observer(stage.leaves().at(0));
  for (Daemon& daemon : stage.cluster.daemons()) daemon.set_sync_time(3s);
  for (const char* name : {"ice", "land", "sky", "river"}) {
    EXPECT_EQ(stage.call(author, create(name)).status, PSET_OK);
    stage.run_for(6500ms);
  }
}

}  // namespace
}  // namespace pset::sim
