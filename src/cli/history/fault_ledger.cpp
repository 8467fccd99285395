#include "cli/history/fault_ledger.hpp"

#include <algorithm>

namespace pset::cli {
namespace {

// Work stops when a node falls silent, and the recovery is counted from then on.
void end_work_at_silence(Fault& fault) {
  if (!fault.lost) return;
  const Duration silence = std::min(fault.lost->time, fault.before_verdict());
  fault.lost->time -= silence;
  if (fault.outage) *fault.outage += silence;
}

}  // namespace

FaultLedger::FaultLedger(const Replay& replay)
    : replay_(replay),
      recoveries_([&replay](const Set& set) { return is_damaged(set, replay.directory()); }) {}

void FaultLedger::add_departure(Fault fault, Index entry, const Losses& losses,
                                const View& before) {
  recoveries_.add_fault(fault.time, losses, before);
  entries_.push_back(entry);
  faults_.push_back(std::move(fault));
}

void FaultLedger::add_rank(Fault fault, const std::string& world) {
  blamed_[world] = {faults_.size(), view().all_meetings(world)};
  add_departure(std::move(fault), Index(), {{world}}, {});
}

void FaultLedger::advance(const Event& event) {
  recoveries_.advance(event.time, *event.change, view());
}

void FaultLedger::begin_outage() {
  if (!outage_of_) outage_of_ = faults_.size() - 1;
}

void FaultLedger::end_outage(Duration time) {
  if (!outage_of_) return;
  Fault& fault = faults_[*outage_of_];
  fault.outage = std::max(time - fault.time, Duration());
  outage_of_.reset();
}

void FaultLedger::give_up(const std::string& world, Recovery::State state) {
  const auto blamed = blamed_.find(world);
  if (blamed != blamed_.end() && blamed->second.meeting == view().all_meetings(world))
    recoveries_.note_fatal(blamed->second.fault, state);
}

// Work stands still from the fault itself, and goes on only when the old ranks' leases are over.
void FaultLedger::add_waits(Fault& fault, Index entry) const {
  if (fault.recovery.state != Recovery::State::kRecovered) return;
  Duration& taken = fault.recovery.taken;
  if (const auto end = replay_.lease_ends().find(entry); end != replay_.lease_ends().end())
    taken = std::max(taken, end->second - fault.time);
  taken += fault.before_verdict();
}

std::vector<Fault> FaultLedger::close(bool finished) && {
  const std::vector<Recovery> recoveries = std::move(recoveries_).finish(view(), finished);
  for (size_t number = 0; number < faults_.size(); ++number) {
    Fault& fault = faults_[number];
    const auto timed = replay_.repairs().find(fault.stages.epoch);
    if (timed != replay_.repairs().end()) fault.stages = timed->second;
    end_work_at_silence(fault);
    fault.recovery = recoveries[number];
    add_waits(fault, entries_[number]);
  }
  return std::move(faults_);
}

}  // namespace pset::cli
