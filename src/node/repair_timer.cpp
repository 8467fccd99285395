#include "node/repair_timer.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

using enum RepairStages::Stage;

// A repair stays open for good if its sets never meet.
constexpr size_t kMostOpenRepairs = 64;

bool is_repair(const Change& change) {
  return !change.sets.empty() && std::ranges::any_of(change.departed, [](const Departed& departed) {
    return departed.cause != Cause::kLeft && departed.cause != Cause::kRejoined;
  });
}

}  // namespace

void RepairTimer::Repair::end(RepairStages::Stage stage, Time now) {
  if (stages.times.size() == stage) stages.times.push_back(now - std::exchange(stage_began, now));
}

// A round has held the deaths up only if they go at its very end.
void RepairTimer::note(Time now, const Verdicts& verdicts) {
  const Time queued_at = now == round_ended_ ? std::max(verdicts.since, round_began_) : now;
  before_plan_ = {verdicts.silence, queued_at - verdicts.since, now - queued_at};
}

void RepairTimer::note(Time now, const Batch& batch) {
  for (const Change& change : batch.changes) {
    if (is_repair(change)) open(now, change);
    for (const Met& met : change.met) note(met);
  }
  before_plan_.clear();
}

void RepairTimer::open(Time now, const Change& change) {
  if (repairs_.size() == kMostOpenRepairs) repairs_.pop_front();
  before_plan_.resize(kAlarm);
  Repair& repair = repairs_.emplace_back(
      Repair{{change.sets.front().epoch, std::exchange(before_plan_, {})}, now});
  for (const SetChange& made : change.sets) repair.sets.insert(made.set.name);
}

// Relays append arrivals as they come, so the last process named is of the slowest node.
void RepairTimer::note(const Arrival& arrival) {
  if (arrival.meeting != 1 || arrival.processes.empty()) return;
  const Run last = arrival.processes.back();
  for (Repair& repair : repairs_) {
    if (repair.sets.contains(arrival.set.name))
      repair.last_to_arrive = ProcessId(last.at(last.count - 1));
  }
}

void RepairTimer::note(const Met& met) {
  for (Repair& repair : repairs_) {
    if (!repair.sets.contains(met.set.name) || std::exchange(repair.met, true)) continue;
    if (const auto process = directory_.process(repair.last_to_arrive))
      repair.stages.slowest = process->node;
  }
}

std::optional<std::string> RepairTimer::begin_round(Time now) {
  round_began_ = now;
  round_ended_ = kNever;
  std::vector<RepairStages> news;
  for (Repair& repair : repairs_) {
    repair.end(kAlarm, now);
    if (repair.met) repair.end(kArrivals, now);
    const size_t ended = repair.stages.times.size();
    if (std::exchange(repair.logged_stages, ended) != ended) news.push_back(repair.stages);
  }
  std::erase_if(repairs_, [](const Repair& repair) { return repair.logged_stages == kStages; });
  return encode_stages(std::move(news));
}

void RepairTimer::end_round(Time now) {
  if (round_ended_ != kNever) return;
  round_ended_ = now;
  for (Repair& repair : repairs_) {
    repair.end(kCommit, now);
    if (repair.met) repair.end(kArrivals, now);
    repair.end(kOutcome, now);
  }
}

}  // namespace pset
