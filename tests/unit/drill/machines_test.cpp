#include "base/address.hpp"
#include "machines/clock.hpp"
#include "machines/merge.hpp"
#include "sample_history.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

TEST(Site, GivesEveryNodeItsOwnAddressWithinTheCutPorts) {
  Scenario scenario{.cluster = {20, 3}};
  scenario.events.push_back({.action = Action::kJoin, .count = 9});
  const Site site = Site::spread({1, 2, 3, 4, 5, 6, 7}, 0, 8000, scenario).value();
  std::set<Address> addresses;
  for (uint32_t node = 0; node < scenario.all_nodes(); ++node) {
    const Address address = site.address(node);
    EXPECT_TRUE(addresses.insert(address).second);
    EXPECT_EQ(ip_of(address), site.machine_of(node) + 1);
    EXPECT_GE(port_of(address), site.first_daemon_port());
    EXPECT_LE(port_of(address), site.last_daemon_port());
  }
  EXPECT_EQ(site.widen({1}), (std::vector<uint32_t>{0, 1, 2, 3, 23, 30}));
}

TEST(CommonClock, FollowsGoodFixesAndIgnoresASlowPing) {
  const Clock clock({{0s, 50ms, 100ms}, {10s, 7ms, 1ms}, {15s, 40ms, 35ms}, {20s, 7400us, 1ms}});
  EXPECT_EQ(clock.to_common(1s), 1s + 7ms);
  EXPECT_EQ(clock.to_common(15s), 15s + 7200us);
  EXPECT_EQ(clock.to_local(30s + 7400us), 30s);
  EXPECT_EQ(clock.error(10s, 20s), 1250us);
  EXPECT_EQ(clock.error(0s, 60s), 3ms);
}

// The sample history, as five machines would have recorded it.
class Parts : public SampleHistory {
 protected:
  [[nodiscard]] std::vector<Part> parts() const {
    History whole = history;
    EXPECT_TRUE(whole.arrange().has_value());
    std::vector<Part> all;
    for (uint32_t machine = 0; machine < 5; ++machine) {
      Sitting sitting{at(-2), at(36), false, true, 1ms * machine, {whole.job}};
      if (machine == 0) sitting.history = whole;
      sitting.history.calls = whole.calls;
      std::erase_if(sitting.history.calls, [&](const Call& one) { return one.slot != machine; });
      all.push_back({7, machine, 5, 1, at(0), at(30), {sitting}});
    }
    return all;
  }
};

TEST_F(Parts, KeepEveryCallInTheirFile) {
  const std::filesystem::path file = std::filesystem::path(testing::TempDir()) / "pset-drill.part";
  for (const Part& part : parts()) {
    write_part(file, part);
    EXPECT_EQ(encode(read_part(file).value()), encode(part));
  }
  std::filesystem::remove(file);
}

TEST_F(Parts, MergeWithTheTwoWorstClockErrorsAsSkew) {
  const History merged = merge_parts(parts()).value();
  EXPECT_EQ(merged.calls.size(), history.calls.size());
  EXPECT_EQ(merged.job.skew, 7ms + 2 * kTick);
  EXPECT_EQ(judge(merged).exit_code, 0);
}

TEST_F(Parts, ShowAStaleReadOnAnotherMachine) {
  latest(2, 1, 2.5);
  EXPECT_EQ(judge(merge_parts(parts()).value()).json["violation_counts"]["linearizable"], 1);
}

TEST_F(Parts, ThatAreMissingAreNamed) {
  std::vector<Part> some = parts();
  some.erase(some.begin() + 2);
  EXPECT_EQ(merge_parts(some).value().job.unrecorded, std::vector<uint32_t>{2});
}

TEST_F(Parts, ShowAnOutageAsSureFromASecondAfterTheLastTrace) {
  std::vector<Part> all = parts();
  Sitting& sitting = all[2].sittings.front();
  sitting.finished = false;
  sitting.ended = at(20);
  sitting.history.calls = {{.slot = 2, .begin = at(20), .end = at(21)}};
  const History merged = merge_parts(all).value();
  const auto outage = std::ranges::find(merged.faults, FaultKind::kDaemonDead, &Fault::kind);
  ASSERT_NE(outage, merged.faults.end());
  EXPECT_EQ(outage->sure_from, at(22));
  EXPECT_EQ(outage->sure_until, kForever);
}

TEST_F(Parts, ShowWhichMachinesCameBackWithEmptyDisks) {
  std::vector<Part> all = parts();
  for (const uint32_t machine : {1, 2, 3}) {
    Sitting& sitting = all[machine].sittings.front();
    sitting.began = at(20);
    sitting.is_late = true;
    sitting.has_empty_disks = machine != 2;
  }
  std::map<bool, Strike> restarts;
  const History merged = merge_parts(all).value();
  for (const Strike& strike : merged.strikes) {
    if (strike.action == Action::kRestart) restarts[strike.wiped] = strike;
  }
  EXPECT_EQ(restarts[true].victims, (std::vector<uint32_t>{1, 3}));
  EXPECT_EQ(restarts[false].victims, std::vector<uint32_t>{2});
  EXPECT_EQ(restarts[true].occurrence, restarts[false].occurrence);
}

TEST_F(Parts, FailARunWhoseEventNeverHappened) {
  history.strikes.clear();
  EXPECT_EQ(judge(merge_parts(parts()).value()).exit_code, 2);
}

TEST_F(Parts, OfAnotherRunAreRefused) {
  std::vector<Part> mixed = parts();
  ++mixed[3].run;
  EXPECT_FALSE(merge_parts(mixed).has_value());
}

}  // namespace
}  // namespace pset::drill
