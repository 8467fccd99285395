#include "machines/merge.hpp"

#include <csignal>
#include <map>
#include <set>

#include "plan/site.hpp"
#include "rig/child.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

// Outages, or returns, that follow each other within this time are one event of the report.
constexpr Nanos kOneEventWithin = 10s;
// A drill may see its children die of a power cut just before it does.
constexpr Nanos kDyingTime = 200ms;
// A machine is surely down when it has left no trace for this long.
constexpr Nanos kSurelyDownAfter = 1s;

using Sittings = std::map<Nanos, Sitting>;  // one machine's, by when they began

void add_victims(Strike& whole, const Strike& part) {
  std::vector<uint32_t> victims;
  std::ranges::set_union(whole.victims, part.victims, std::back_inserter(victims));
  whole.victims = std::move(victims);
  whole.began = std::min(whole.began, part.began);
  // A storm is timed from the first call, and a fault from the last victim.
  whole.time = part.action == Action::kStorm ? whole.began : std::max(whole.time, part.time);
  whole.held = std::max(whole.held, part.held);
}

Nanos last_trace(const Sitting& sitting) {
  Nanos last = sitting.ended;
  for (const Call& call : sitting.history.calls) last = std::max(last, call.end);
  return last;
}

class Merger {
 public:
  Merger(const Part& any, const Job& job) : occurrences_(any.occurrences) {
    whole_.job = {job.name, job.seed, job.cluster, job.all_nodes, job.sets, job.groups, job.expect};
    whole_.job.launched = kForever;
    whole_.job.start = any.start;
    whole_.job.end = any.end;
    whole_.job.machines = any.machines;
  }

  void add_machine(uint32_t machine, Sittings sittings) {
    Job& job = whole_.job;
    nodes_.clear();
    for (uint32_t node = 0; node < job.all_nodes; ++node) {
      if (machine_of(node, job.cluster.first_nodes(), job.machines) == machine)
        nodes_.push_back(node);
    }
    const auto next_begin = [&](auto next) {
      return next == sittings.end() ? kForever : next->first;
    };
    if (sittings.empty() || sittings.begin()->second.is_late) {
      job.unrecorded.push_back(machine);
      add_outage({}, kForever, next_begin(sittings.begin()));
    }
    for (auto entry = sittings.begin(); entry != sittings.end(); ++entry) {
      Sitting& sitting = entry->second;
      if (sitting.is_late) {
        add_outside_strike({.action = Action::kRestart,
                            .began = sitting.began,
                            .time = sitting.began,
                            .wiped = sitting.has_empty_disks});
      }
      if (!sitting.finished) cut_short(sitting, next_begin(std::next(entry)));
      add_sitting(sitting);
    }
    if (sittings.empty()) return;
    job.nodes_run += sittings.rbegin()->second.history.job.nodes_run;
    job.hosts_run += sittings.rbegin()->second.history.job.hosts_run;
  }

  Result<History> finish() {
    std::ranges::sort(clock_errors_, std::greater());
    whole_.job.skew = clock_errors_[0] + clock_errors_[1] + 2 * kTick;
    for (uint32_t occurrence = 0; occurrence < occurrences_; ++occurrence) {
      if (!strikes_.contains({occurrence, false})) whole_.job.missed.push_back(occurrence);
    }
    for (auto& [key, strike] : strikes_) whole_.add(std::move(strike));
    group_outside_strikes();
    return whole_.arrange().map([&] { return std::move(whole_); });
  }

 private:
  void add_outage(Nanos from, Nanos sure_from, Nanos until) {
    Fault fault{.kind = FaultKind::kDaemonDead,
                .targets = nodes_,
                .from = from,
                .sure_from = std::min(sure_from, until),
                .sure_until = until,
                .until = until};
    add_fault(fault);
    fault.kind = FaultKind::kProcessDead;
    fault.targets.clear();
    const uint32_t each = whole_.job.cluster.processes_per_node;
    for (const uint32_t node : nodes_) {
      std::ranges::copy(sequence(node * each, each), std::back_inserter(fault.targets));
    }
    add_fault(fault);
  }

  void cut_short(Sitting& sitting, Nanos back) {
    History& history = sitting.history;
    std::erase_if(history.crashes, [&](const Crash& crash) {
      return crash.time > sitting.ended - kDyingTime &&
             crash.what.find(describe_exit(SIGKILL)) != std::string::npos;
    });
    for (Fault& fault : history.faults) {
      if (fault.until != kForever) continue;
      fault.sure_until = sitting.ended;
      // The machines that are still there tell when a cut ends.
      fault.until = fault.kind >= FaultKind::kCut ? sitting.ended : back;
    }
    const Nanos from = sitting.ended - kDyingTime;
    add_outage(from, last_trace(sitting) + kSurelyDownAfter, back);
    add_outside_strike({.action = Action::kPowerOff, .began = from, .time = sitting.ended});
  }

  void add_outside_strike(Strike strike) {
    if (strike.time > whole_.job.end) return;
    strike.victims = nodes_;
    outside_.push_back(std::move(strike));
  }

  // An occurrence has a strike for the machines that kept their disks, and one for the others.
  void group_outside_strikes() {
    std::ranges::sort(outside_, {}, &Strike::time);
    uint32_t occurrence = occurrences_;
    const Strike* last = nullptr;
    std::map<std::pair<uint32_t, bool>, Strike> grouped;
    for (Strike& strike : outside_) {
      const bool goes_on = last != nullptr && last->action == strike.action &&
                           strike.time < last->time + kOneEventWithin;
      strike.occurrence = goes_on ? last->occurrence : occurrence++;
      add_victims(grouped.try_emplace({strike.occurrence, strike.wiped}, strike).first->second,
                  strike);
      last = &strike;
    }
    for (auto& [key, strike] : grouped) whole_.add(std::move(strike));
  }

  // Every machine that has a part in a cut or a limp records all of it.
  void add_fault(Fault fault) {
    const auto is_same = [&](size_t position) {
      const Fault& known = whole_.faults[position];
      return std::tie(known.kind, known.targets, known.others, known.direction, known.amount) ==
                 std::tie(fault.kind, fault.targets, fault.others, fault.direction, fault.amount) &&
             known.from < fault.until && fault.from < known.until;
    };
    if (fault.kind >= FaultKind::kCut) {
      if (const auto same = std::ranges::find_if(shared_faults_, is_same);
          same != shared_faults_.end()) {
        Fault& known = whole_.faults[*same];
        known.from = std::min(known.from, fault.from);
        known.sure_from = std::max(known.sure_from, fault.sure_from);
        known.sure_until = std::min(known.sure_until, fault.sure_until);
        known.until = std::max(known.until, fault.until);
        return;
      }
      shared_faults_.push_back(whole_.faults.size());
    }
    fault.id = whole_.faults.size() + 1;
    whole_.add(std::move(fault));
  }

  void add_sitting(Sitting& sitting) {
    History& history = sitting.history;
    Job& job = whole_.job;
    clock_errors_.push_back(sitting.clock_error);
    if (history.job.launched != Nanos{})
      job.launched = std::min(job.launched, history.job.launched);
    job.daemons_up = std::max(job.daemons_up, history.job.daemons_up);
    job.ready = std::max(job.ready, history.job.ready);
    for (Fault& fault : std::exchange(history.faults, {})) add_fault(std::move(fault));
    for (const Strike& strike : std::exchange(history.strikes, {})) {
      add_victims(strikes_.try_emplace({strike.occurrence, strike.relief}, strike).first->second,
                  strike);
    }
    history.for_each([&]<class Record>(const Record& record) {
      if constexpr (!std::is_same_v<Record, Job>) whole_.add(record);
    });
    history.calls = {};
  }

  History whole_;
  uint32_t occurrences_;
  std::vector<uint32_t> nodes_;  // of the machine in hand
  std::vector<Nanos> clock_errors_ = {Nanos{}, Nanos{}};
  std::map<std::pair<uint32_t, bool>, Strike> strikes_;  // by occurrence and relief
  std::vector<Strike> outside_;
  std::vector<size_t> shared_faults_;
};

}  // namespace

Result<History> merge_parts(std::vector<Part> parts) {
  const Part& first = parts.front();
  for (const Part& part : parts) {
    if (part.run != first.run || part.machine >= first.machines || part.sittings.empty()) {
      return fail(PSET_BAD_ARGUMENT,
                  "the parts of machines {} and {} are not of one scenario, machine list and start",
                  first.machine, part.machine);
    }
  }
  Merger merger(first, first.sittings.front().history.job);
  std::vector<Sittings> machines(first.machines);
  for (Part& part : parts) {
    // A sitting that was packed twice is the same both times.
    for (Sitting& sitting : part.sittings) {
      machines[part.machine].try_emplace(sitting.began, std::move(sitting));
    }
  }
  for (uint32_t machine = 0; machine < machines.size(); ++machine) {
    merger.add_machine(machine, std::move(machines[machine]));
  }
  return merger.finish();
}

}  // namespace pset::drill
