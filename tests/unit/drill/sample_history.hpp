// A small history that keeps every promise, for tests to spoil.
#pragma once

#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "report/report.hpp"

namespace pset::drill {

// Five nodes of one process; slot s has the id s + 1, and slot 4 is a spare. Slot 0 is killed at
// 2 s. The spare takes its ranks in epoch 2, which all hold at 2.010 s and have met on at 2.030 s.
class SampleHistory : public testing::Test {
 protected:
  enum Set : uint32_t { kOcean, kAtmosphere, kIo, kCoupled, kScratch };
  using Ids = std::vector<uint32_t>;

  SampleHistory() {
    Job& job = history.job;
    job.cluster = {4, 1, 1, 1, std::chrono::seconds(1), std::chrono::seconds(5)};
    job.all_nodes = job.nodes_run = job.hosts_run = 5;
    job.sets = {{"ocean"},
                {"atmosphere"},
                {"io", SetKind::kSample},
                {"coupled", SetKind::kUnion, {kOcean, kAtmosphere}},
                {"scratch", SetKind::kScratch}};
    job.groups = {kCoupled};
    job.start = at(0);
    job.end = at(30);
    for (uint32_t slot = 0; slot < 5; ++slot) {
      call(Op::kBirth, slot, -1);
      call(Op::kAttach, slot, -0.5).value = slot + 1;
      call(Op::kWait, slot, 0).epoch = 1;
      if (slot > 0) call(Op::kWait, slot, 2.006 + slot * 0.001).epoch = 2;
    }
    version(kOcean, 1, 1, {1, 2});
    version(kAtmosphere, 1, 1, {3, 4});
    version(kIo, 1, 1, {1, 3});
    version(kCoupled, 1, 1, {1, 2, 3, 4});
    view(1, {1, 1, 1, 1, 0});
    meet(1, 1, {0, 1, 2, 3}, 0.01, 0.02);

    fault(FaultKind::kProcessDead, {0}, 2);
    strike(0, Action::kKillProcess, 2);
    version(kOcean, 2, 2, {5, 2});
    version(kIo, 2, 2, {5, 3});
    version(kCoupled, 2, 2, {5, 2, 3, 4});
    view(2, {2, 1, 2, 2, 0});
    meet(2, 2, {1, 2, 3, 4}, 2.02, 2.03);
    history.samples = {{at(1.99), 5, 1}, {at(2.06), 7, 1}, {at(9), 8, 1}};
  }

  static Nanos at(double seconds) { return from_seconds(100 + seconds); }

  Call& call(Op op, uint32_t slot, double end, double length = 0) {
    return history.calls.emplace_back(
        Call{.op = op, .slot = slot, .begin = at(end - length), .end = at(end)});
  }

  // The slot's last such call, in the order of writing.
  Call& last(Op op, uint32_t slot) {
    return *std::find_if(history.calls.rbegin(), history.calls.rend(),
                         [&](const Call& one) { return one.op == op && one.slot == slot; });
  }

  Call& latest(uint32_t slot, uint64_t epoch, double end, double length = 0.001) {
    Call& one = call(Op::kLatest, slot, end, length);
    one.epoch = epoch;
    one.set = kAtmosphere;
    one.version = epoch > 0 ? 1 : 0;
    return one;
  }

  Call& fetch(Op op, uint32_t slot, Set set, uint64_t number, double end) {
    Call& one = call(op, slot, end);
    one.set = set;
    one.version = number;
    one.given = static_cast<int64_t>(number);
    return one;
  }

  void version(Set set, uint64_t number, uint64_t epoch, const Ids& members) {
    const uint64_t digest = hash_bytes(format_ranges(to_runs(members)), number);
    history.sets.push_back({0, set, number, epoch, digest, true, to_runs(members)});
  }

  void rewrite(Set set, uint64_t number, const Ids& members) {
    for (SetSeen& seen : history.sets) {
      if (seen.set == set && seen.version == number) seen.members = to_runs(members);
    }
  }

  void view(uint64_t epoch, const std::vector<uint64_t>& versions) {
    history.views.push_back(
        {0, epoch, hash_bytes(fmt::to_string(fmt::join(versions, ","))), versions});
  }

  // Every live process is given the epoch.
  void spread(uint64_t epoch, const std::vector<uint64_t>& versions, double time) {
    view(epoch, versions);
    for (uint32_t slot = 1; slot < 5; ++slot) call(Op::kWait, slot, time).epoch = epoch;
  }

  // Slot s gives the value 10 + s.
  void meet(uint64_t number, uint64_t epoch, const Ids& slots, double arrive, double leave) {
    for (const uint32_t slot : slots) {
      Call& arrival = call(Op::kArrive, slot, arrive);
      arrival.set = kCoupled;
      arrival.given = 10 + slot;
      history.calls.push_back({Op::kRebuild, PSET_OK, 1, slot, at(arrive), at(leave), epoch, 0,
                               kCoupled, 1, number, 77 + number, 10 + slot, 10 + slots.front()});
    }
  }

  Fault& fault(FaultKind kind, const Ids& targets, double from, std::optional<double> until = {}) {
    const Nanos end = until ? at(*until) : kForever;
    return history.faults.emplace_back(Fault{history.faults.size() + 1,
                                             kind,
                                             targets,
                                             {},
                                             Direction::kBoth,
                                             0,
                                             at(from),
                                             at(from),
                                             end,
                                             end});
  }

  Strike& strike(uint32_t occurrence, Action action, double time) {
    return history.strikes.emplace_back(Strike{occurrence, action, false, at(time), at(time), {0}});
  }

  // Slot 1 publishes one edit.
  Call& publish(const ProposedEdit& edit, pset_status status, uint64_t epoch, double end) {
    history.proposals.push_back({history.proposals.size() + 1, at(end - 0.01), 2, {}, {edit}});
    Call& one = call(Op::kPublish, 1, end, 0.01);
    one.tag = history.proposals.size();
    one.status = status;
    one.epoch = epoch;
    return one;
  }

  [[nodiscard]] Report report() const {
    History copy = history;
    EXPECT_TRUE(copy.arrange().has_value());
    return judge(copy);
  }

  // The promises and expectations that the history breaks.
  [[nodiscard]] std::vector<std::string> broken() const {
    const Json counts = report().json["violation_counts"];
    std::vector<std::string> promises;
    for (const auto& entry : counts.items()) promises.push_back(entry.key());
    return promises;
  }

  History history;
};

}  // namespace pset::drill
