// How long new ranks wait after silent losses, and the rules that let them wait so little.
// LeaseCheck is on throughout. Planted bugs name the tests of `LeaseRules`.
#include <numeric>

#include "node/lease_lengths.hpp"
#include "stage.hpp"

namespace pset::sim {
namespace {

constexpr uint32_t kNodes = 16;
const Duration kLoneWait = short_lease(Settings()) + lease_margin(Settings());

// One rank has met on each node.
class Job {
 public:
  explicit Job(Duration phase, uint32_t nodes = kNodes, const Settings& settings = {})
      : stage({.nodes = nodes, .settings = settings}, ocean_of(nodes)) {
    std::vector<Pending> meetings;
    for (Process* rank : stage.attach_ranks(nodes))
      meetings.push_back(stage.start(*rank, RebuildCall{"ocean"}));
    for (const Pending& meeting : meetings) stage.finish(meeting);
    for (const Machine machine : stage.cluster.all_but({})) stage.population.excuse(machine);
    stage.run_for(3s + phase);
    chief = stage.coordinator();
  }

  // Neighbours in the roster, which leave out the coordinator.
  [[nodiscard]] Machines rack(uint32_t size) const {
    Machines machines(size);
    std::iota(machines.begin(), machines.end(), chief < kNodes / 2 ? kNodes / 2 + 1 : 1);
    return machines;
  }
  Duration left(Machine machine) {
    return stage.daemon(machine).node().lease().until - stage.daemon(machine).now();
  }
  // From now until some survivor would start their successors.
  Duration time_to_replace(const Machines& lost, Machine survivor) {
    const Daemon& daemon = stage.daemon(survivor);
    const Time began = daemon.now();
    EXPECT_TRUE(stage.eventually([&] {
      const auto is_in = [&](Machine machine) {
        return daemon.node().directory().has_live_processes(NodeId(machine));
      };
      return std::ranges::none_of(lost, is_in) && daemon.node().lease().clear_at <= daemon.now();
    }));
    return daemon.now() - began;
  }
  void declare_dead(Machine victim, Machine through) {
    stage.staff.submit(through, DeclareDead{Drain{NodeId(victim)}.nodes()});
  }
  void hold() {
    stage.staff.submit(chief, Hold{true});
    EXPECT_TRUE(stage.eventually([&] { return stage.cluster.held(); }));
  }

  Stage stage;
  Machine chief = 0;
};

// The parameter is how far into a beat the fault comes.
class LostNodes : public testing::TestWithParam<int> {
 protected:
  Job job{GetParam() * 1ms};
  Stage& stage = job.stage;
};
INSTANTIATE_TEST_SUITE_P(Phases, LostNodes, testing::Values(0, 35, 70));

TEST_P(LostNodes, OneCostsTheShortLease) {
  const Machines lost = job.rack(1);
  stage.cluster.isolate(lost);
  EXPECT_LE(job.time_to_replace(lost, job.chief), kLoneWait);
}

TEST_P(LostNodes, TheCoordinatorCostsNoMoreEvenBesideASeatThatDiedLongAgo) {
  const Machines others = job.rack(2);
  stage.power_off(others[0]);
  stage.run_for(6s);
  stage.cluster.isolate({job.chief});
  EXPECT_LE(job.time_to_replace({job.chief}, others[1]), kLoneWait + 5ms);
}

TEST_P(LostNodes, TwoThatStillReachEachOtherCostAQuarterOfASecondMore) {
  const Machines lost = {job.rack(6).front(), job.rack(6).back()};
  stage.cluster.isolate(lost);
  EXPECT_LE(job.time_to_replace(lost, job.chief), kLoneWait + 250ms);
}

TEST_P(LostNodes, SoDoesARack) {
  const Machines lost = job.rack(4);
  stage.cluster.isolate(lost);
  EXPECT_LE(job.time_to_replace(lost, job.chief), kLoneWait + 250ms);
}

TEST_P(LostNodes, ALeaseDoesNotWaitForArp) {
  Job routed(GetParam() * 1ms, kNodes, {.arp_wait = 1100ms});
  const Machine lost = routed.rack(1).front();
  routed.stage.cluster.isolate({lost});
  routed.stage.run_for(short_lease(Settings()));
  EXPECT_LE(routed.left(lost), 0s);
}

// Plays a script at each step of a span of times.
void sweep(Duration first, Duration last, const std::function<void(Duration)>& script) {
  for (Duration time = first; time <= last; time += 20ms) script(time);
}

// At some time round the verdict, a peer leaves the job's side for the lost node's.
void play_a_peer_that_changes_sides(Duration sync_time, bool restarts) {
  sweep(400ms, 1000ms, [&](Duration time) {
    Job job(0ms);
    Cluster& cluster = job.stage.cluster;
    const Machine lost = job.rack(6).front();
    const Machine peer = job.rack(6).back();
    for (Daemon& daemon : cluster.daemons()) daemon.set_sync_time(sync_time);
    cluster.cut({lost}, cluster.all_but({lost, peer}));
    const Network::CutId between = cluster.cut({lost}, {peer});
    if (restarts) {
      job.stage.run_for(time - 300ms);
      job.stage.kill_daemon(peer);
      job.stage.daemon(peer).start();
    }
    job.stage.run_for(restarts ? 300ms : time);
    cluster.isolate({lost, peer});
    cluster.mend(between);
    job.stage.run_for(3s);
  });
}

TEST(LeaseRules, APeerKeepsItsBarUntilItHasTheOusting) {
  play_a_peer_that_changes_sides(1ms, false);
  play_a_peer_that_changes_sides(150ms, false);
  play_a_peer_that_changes_sides(150ms, true);
}

// The peer misses the entry, hears a beat with grants, and is then cut off with the lost node.
TEST(LeaseRules, APeerThatLagsKeepsItsBar) {
  sweep(60ms, 300ms, [](Duration time) {
    Job job(0ms);
    Cluster& cluster = job.stage.cluster;
    const Machine lost = job.rack(6).front();
    const Machine peer = job.rack(6).back();
    cluster.cut({lost}, cluster.all_but({lost, peer}));
    const Network::CutId between = cluster.cut({lost}, {peer});
    bool is_proposed = false;
    cluster.on_moment = [&](Moment moment, Machine) { is_proposed |= moment == Moment::kRound; };
    for (Duration passed{}; !is_proposed && passed < 2s; passed += 10us) job.stage.run_for(10us);
    cluster.on_moment = {};
    const Network::CutId alone = cluster.isolate({peer});
    job.stage.run_for(10ms);
    job.stage.daemon(peer).reset_links();
    cluster.mend(alone);
    cluster.network().set_queue(peer, false, 400ms);  // so its pull comes late
    job.stage.run_for(time);
    cluster.isolate({lost, peer});
    cluster.network().set_queue(peer, false, 0ms);
    cluster.mend(between);
    job.stage.run_for(3s);
  });
}

TEST(LeaseRules, APeerThatHasJustExtendedALeaseDoesNotSayThatItBarsIt) {
  sweep(300ms, 600ms, [](Duration time) {
    Job job(0ms);
    Cluster& cluster = job.stage.cluster;
    const Machine lost = job.rack(6).front();
    const Machine peer = job.rack(6).back();
    cluster.cut({lost}, cluster.all_but({lost, peer}));
    const Network::CutId apart = cluster.isolate({lost, peer});
    job.stage.run_for(time);
    cluster.isolate({lost});
    cluster.mend(apart);
    job.stage.run_for(3s);
  });
}

// The coordinator and the rest go on granting, until it falls silent and the others return.
TEST(LeaseRules, TheVoterThatLastAnsweredABeatDatesEarlierLeases) {
  sweep(200ms, 500ms, [](Duration time) {
    Job job(0ms, 5);
    Cluster& cluster = job.stage.cluster;
    const Machines others = cluster.all_but({job.chief});
    const Network::CutId cut = cluster.isolate({others[0], others[1]});
    job.stage.run_for(time);
    cluster.isolate({job.chief});
    cluster.mend(cut);
    job.declare_dead(job.chief, others[2]);
    job.stage.run_for(3s);
  });
}

// A daemon asks an absent seat only if that is its parent, so each node is tried.
TEST(LeaseRules, AnAbsentSeatExtendsNoLease) {
  for (Machine lost = 0; lost < kNodes; ++lost) {
    Job job(0ms, kNodes, {.fanout = 2});
    Cluster& cluster = job.stage.cluster;
    const Machine relay = job.stage.relays().front();
    if (lost == relay || lost == job.chief) continue;
    job.stage.daemon(relay).set_disk_full(true);
    job.hold();
    ASSERT_TRUE(job.stage.eventually(
        [&] { return cluster.ledger().roster().absent().test(NodeId(relay)); }));
    job.stage.run_for(2s);
    cluster.isolate({lost, relay});
    job.declare_dead(lost, job.chief);
    job.stage.run_for(3s);
  }
}

// Each group is cut off, and one of its nodes is ousted at once.
TEST(LeaseRules, OnlyABroadGroupKeepsItsLeasesBeyondTheNarrowCeiling) {
  for (uint32_t size = 2; size <= 7; ++size) {
    Job job(0ms);
    const Machines group = job.rack(size);
    job.hold();
    job.stage.cluster.isolate(group);
    job.declare_dead(group.front(), job.chief);
    job.stage.run_for(narrow_ceiling(Settings()) + 200ms);
    EXPECT_EQ(job.left(group.front()) > 0s, size >= 6) << size;
    job.stage.run_for(2s);
  }
}

// Among five voters a pair is broad enough, and among six it is not.
TEST(LeaseRules, AGrantFromBeforeAJoinKeepsItsBreadth) {
  Job job(0ms, 5);
  Cluster& cluster = job.stage.cluster;
  const Machines others = cluster.all_but({job.chief});
  job.hold();
  Daemon& joiner = cluster.add_machine();
  cluster.isolate({others[2], others[3]});
  joiner.start();
  ASSERT_TRUE(job.stage.eventually([&] { return cluster.voters().size() == 6; }));
  ASSERT_GT(job.left(others[2]), 0s);
  job.declare_dead(others[2], job.chief);
  job.stage.run_for(3s);
}

}  // namespace
}  // namespace pset::sim
