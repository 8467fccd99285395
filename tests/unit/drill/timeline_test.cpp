#include "check/timeline.hpp"

#include "rig/deafen.hpp"
#include "rig/firewall.hpp"
#include "sample_history.hpp"

namespace pset::drill {
namespace {

class Reach : public SampleHistory {
 protected:
  // For each node at that time: 'm' surely in a minority, 'c' connected, or else '-'.
  std::string states(double seconds) {
    const Timeline timeline(history);
    std::string text;
    for (uint32_t node = 0; node < history.job.all_nodes; ++node) {
      const auto holds = [&](const Periods& periods) {
        return periods.covers(at(seconds), at(seconds));
      };
      text += holds(timeline.node(node).minority) ? 'm'
              : holds(timeline.node(node).away)   ? '-'
                                                  : 'c';
    }
    return text;
  }
};

TEST_F(Reach, CutsAddUpAndEnd) {
  fault(FaultKind::kCut, {0, 1}, 5, 9);
  fault(FaultKind::kCut, {4}, 7, 8);
  EXPECT_EQ(states(6), "mmccc");
  EXPECT_EQ(states(7.5), "mmmmm");
  EXPECT_EQ(states(9.5), "ccccc");
}

TEST_F(Reach, AOneWayCutIsEnough) {
  fault(FaultKind::kCut, {3}, 5).direction = Direction::kOut;
  EXPECT_EQ(states(6), "cccmc");
}

TEST_F(Reach, APathThroughAnotherNodeIsNoMinority) {
  fault(FaultKind::kCut, {0}, 5).others = {2, 3, 4};
  EXPECT_EQ(states(6), "-cccc");
}

TEST_F(Reach, AnExactHalfIsAMinority) {
  history.job.all_nodes = 6;
  history.job.cluster.spare_nodes = 2;
  fault(FaultKind::kCut, {0, 1, 2}, 5);
  EXPECT_EQ(states(6), "mmmmmm");
}

TEST_F(Reach, AJoinerMayOrMayNotHaveASeat) {
  history.job.all_nodes = 7;
  fault(FaultKind::kNotJoined, {5, 6}, -1, 3);
  fault(FaultKind::kCut, {0, 1, 2}, 5);
  EXPECT_EQ(states(1), "ccccc--");
  EXPECT_EQ(states(6), "---cccc");
}

TEST_F(Reach, RestartedDaemonsNeedEveryoneToCountAgain) {
  fault(FaultKind::kDaemonDead, {0, 1}, 5, 7);
  fault(FaultKind::kDaemonDead, {2}, 5, 9);
  EXPECT_EQ(states(6), "---mm");
  EXPECT_EQ(states(8), "-----");
  EXPECT_EQ(states(10), "ccccc");
}

TEST_F(Reach, EmptiedDisksNeedAMajorityOfOthersToCountAgain) {
  fault(FaultKind::kDaemonDead, {0, 1, 2, 3, 4}, 5, 7);
  history.strikes.push_back({.began = at(7), .victims = {0, 1}, .wiped = true});
  EXPECT_EQ(states(8), "ccccc");
  fault(FaultKind::kDaemonDead, {2, 3, 4}, 9, 10);
  history.strikes.push_back({.began = at(10), .victims = {2, 3}, .wiped = true});
  EXPECT_EQ(states(10.5), "ccccc");
  fault(FaultKind::kDaemonDead, {0, 1, 2}, 12, 13);
  history.strikes.push_back({.began = at(13), .victims = {0, 1, 2}, .wiped = true});
  EXPECT_EQ(states(15), "-----");
  history.add(Call{.op = Op::kLatest, .begin = at(14), .end = at(14.1)});
  EXPECT_EQ(states(15), "ccccc");
}

// Two daemons restart, and two others die for good before the first two are surely admitted.
class QuickDeaths : public Reach {
 protected:
  QuickDeaths() {
    fault(FaultKind::kDaemonDead, {0, 1}, 5, 7);
    fault(FaultKind::kDaemonDead, {3, 4}, 7.5).sure_from = at(7.6);
  }
};

TEST_F(QuickDeaths, LeaveAQuorumIfACallThatNeedsOneSucceeds) {
  EXPECT_EQ(states(20), "-----");
  for (const Op op : {Op::kLatest, Op::kPublish, Op::kAttach}) {
    call(op, 1, 9, 0.1);
    EXPECT_EQ(states(8), "ccc--");
    EXPECT_EQ(states(20), "ccc--");
    history.calls.pop_back();
  }
}

TEST_F(QuickDeaths, LeaveNoQuorumOnLesserEvidence) {
  call(Op::kLookup, 1, 9, 0.1);
  call(Op::kRepublish, 1, 9, 0.1);
  latest(1, 0, 9).status = PSET_NO_QUORUM;
  latest(1, 2, 9, 1.45);  // the dying may have answered it
  EXPECT_EQ(states(20), "-----");
  latest(1, 2, 7.65);
  EXPECT_EQ(states(20), "ccc--");
  history.job.skew = from_seconds(0.1);
  EXPECT_EQ(states(20), "-----");
}

TEST_F(QuickDeaths, LeaveAQuorumBeforeAndAfterAWorseTimeThatHadOne) {
  fault(FaultKind::kLoss, {2}, 7.7, 7.9).amount = 10000;
  latest(1, 2, 7.8);
  EXPECT_EQ(states(7.65), "ccc--");
  EXPECT_EQ(states(20), "ccc--");
}

TEST_F(QuickDeaths, LeaveNoProofThatOutlivesAFurtherRestart) {
  latest(1, 2, 9);
  fault(FaultKind::kDaemonDead, {2}, 12, 13);
  EXPECT_EQ(states(11), "ccc--");
  EXPECT_EQ(states(20), "-----");
}

TEST_F(Reach, AJobThatIsServedMayRestOnItsNewestJoiners) {
  history.job.all_nodes = 7;
  fault(FaultKind::kNotJoined, {5, 6}, -1, 3).from = {};
  fault(FaultKind::kDaemonDead, {0, 1, 2}, 3.5);
  EXPECT_EQ(states(6), "-------");
  latest(3, 2, 5);
  EXPECT_EQ(states(6), "---cccc");
}

TEST_F(Reach, ServiceConnectsNobodyWhoIsCutOff) {
  fault(FaultKind::kCut, {0, 1}, 5);
  latest(3, 2, 6);
  EXPECT_EQ(states(7), "mmccc");
}

// Twenty nodes, so two may be absent. The node timeout is 1 s.
class Absence : public Reach {
 protected:
  Absence() {
    history.job.all_nodes = 20;
    history.job.cluster.spare_nodes = 16;
  }

  static Ids all_from(uint32_t first) { return sequence(first, 20 - first); }

  // Whether a quorum is owed after all but the first `missing` nodes are down from 10 s to 12 s.
  bool must_recover_without(uint32_t missing) {
    fault(FaultKind::kDaemonDead, all_from(missing), 10, 12);
    const bool owed = Timeline(history).has_majority(at(13));
    history.faults.pop_back();
    return owed;
  }
};

TEST_F(Absence, ARestartDoesWithoutThoseLongSilent) {
  for (const FaultKind kind : {FaultKind::kDaemonDead, FaultKind::kDaemonFrozen, FaultKind::kCut}) {
    history.faults.clear();
    fault(kind, {0, 1}, 4.9);
    EXPECT_TRUE(must_recover_without(2));
  }
}

TEST_F(Absence, ARestartWaitsForOneThatWentWithTheRestOrJustBefore) {
  for (const double since : {10.0, 5.1}) {
    history.faults.clear();
    fault(FaultKind::kDaemonDead, {0}, since);
    EXPECT_FALSE(must_recover_without(1)) << since;
  }
}

TEST_F(Absence, TakesThreeNodeTimeouts) {
  fault(FaultKind::kDaemonDead, {0}, 1.9);
  history.job.cluster.node_timeout = std::chrono::seconds(2);
  EXPECT_TRUE(must_recover_without(1));
  history.job.cluster.node_timeout = std::chrono::milliseconds(2100);
  EXPECT_FALSE(must_recover_without(1));
}

TEST_F(Absence, IsNotRecordedOfOverATenth) {
  fault(FaultKind::kDaemonDead, {0}, 1);
  fault(FaultKind::kDaemonDead, {1, 2}, 1, 12);
  EXPECT_FALSE(must_recover_without(3));
}

TEST_F(Absence, OutlastsLaterDeaths) {
  fault(FaultKind::kDaemonDead, {0}, 1);
  fault(FaultKind::kDaemonDead, {1, 2, 3}, 7, 12);
  EXPECT_TRUE(must_recover_without(4));
}

TEST_F(Absence, NeedsAnUnbrokenQuorum) {
  fault(FaultKind::kDaemonDead, {0}, 1);
  fault(FaultKind::kBusyCores, {1}, 4, 5);
  EXPECT_TRUE(must_recover_without(1));
  fault(FaultKind::kCut, all_from(10), 3, 8);
  EXPECT_FALSE(must_recover_without(1));
}

TEST_F(Absence, IsNotSureOfOneThatOthersCanRelayTo) {
  fault(FaultKind::kCut, {0}, 1).others = all_from(2);
  fault(FaultKind::kDaemonDead, {0}, 10);
  EXPECT_FALSE(must_recover_without(1));
}

TEST_F(Absence, MayEndAsSoonAsItsDaemonIsBack) {
  fault(FaultKind::kDaemonDead, {0}, 1, 9.9);
  fault(FaultKind::kDaemonDead, {0}, 10);
  EXPECT_FALSE(must_recover_without(1));
}

TEST_F(Absence, HoldsUntilItsDaemonMayBeBack) {
  fault(FaultKind::kDaemonDead, {0}, 1, 25).sure_until = at(24.9);
  EXPECT_TRUE(must_recover_without(1));
}

TEST_F(Absence, KeepsItsSeatFromABareMajorityUntilItHasEnded) {
  const auto bare_majority_counts = [&](double cut_from, double cut_until) {
    history.faults.clear();
    fault(FaultKind::kCut, {0}, cut_from, cut_until);
    fault(FaultKind::kDaemonDead, all_from(11), 10);
    return Timeline(history).has_majority(at(13));
  };
  EXPECT_FALSE(bare_majority_counts(1, 9.9));
  EXPECT_TRUE(bare_majority_counts(1, 8.9));
  EXPECT_TRUE(bare_majority_counts(8.9, 9.9));
}

TEST_F(Absence, CostsAMajorityATenthAtMost) {
  fault(FaultKind::kCut, sequence(0, 9), 1, 10);
  fault(FaultKind::kDaemonDead, all_from(13), 10);
  EXPECT_TRUE(Timeline(history).has_majority(at(13)));
}

TEST_F(Absence, IsNotRecordedWhileNoSideHasAMajority) {
  fault(FaultKind::kCut, sequence(0, 10), 1, 10);
  fault(FaultKind::kDaemonDead, all_from(11), 10);
  EXPECT_TRUE(Timeline(history).has_majority(at(13)));
}

TEST(Firewall, DropsWhatDeafSocketsSendOnASharedNetwork) {
  const std::string script = firewall_script({{.port = 8001}}, Scope{1, 8000, 8010});
  EXPECT_NE(
      script.find("hook output priority 0\n    meta mark " + std::to_string(kDeafMark) + " drop"),
      std::string::npos);
}

TEST(Firewall, LeavesNoHookWithoutDrops) {
  EXPECT_EQ(firewall_script({{Addresses::only({}), {}}}).find("hook"), std::string::npos);
}

TEST(Firewall, DropsOnTheWayIn) {
  const std::vector<uint32_t> cut = {loopback_address(0), loopback_address(250)};
  const std::string script =
      firewall_script({{Addresses::only(cut), Addresses::except(cut), 0.01}});
  EXPECT_NE(script.find("hook input"), std::string::npos);
  EXPECT_NE(script.find("ip saddr { 127.1.0.1, 127.1.1.1 } ip daddr != { 127.1.0.1, 127.1.1.1 } "
                        "numgen random mod 1000000 < 10000 drop"),
            std::string::npos);
}

}  // namespace
}  // namespace pset::drill
