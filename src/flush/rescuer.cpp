#include "flush/rescuer.hpp"

#include <algorithm>

#include "flush/rescue.hpp"

namespace pset::flush {
namespace {

// A world that flushes never changes its size. It is 0 if the log has shown no checkpoint yet.
uint32_t size_in(const FlushState& log) {
  if (log.unflushed) return log.unflushed->ranks;
  return log.list.empty() ? 0 : log.list[0].ranks;
}

// Whether it is the last commit and is owed, or may have been committed since the facts.
bool is_wanted(CheckpointId id, const Facts& facts, const Launcher& launcher) {
  const FlushState& log = facts.log;
  if (id < launcher.committed || log.is_rejecting || log.run == 0 || size_in(log) == 0)
    return false;
  if (id <= facts.committed) return log.owes() && log.unflushed && log.unflushed->id == id;
  return id.version >= facts.world && !(log.rejection && log.rejection->world >= id.version);
}

}  // namespace

std::vector<Effect> Rescuer::step(Duration outage, const Facts& facts, const Launcher& launcher) {
  task_.watch(outage, options_.limit, effects_);
  if (const auto outcome = task_.outcome(); outcome && progress_.present) {
    task_.clear(effects_);
    conclude(*progress_.present, *outcome, outage, facts, launcher);
  }
  std::optional<CheckpointId> next = progress_.present;
  for (const CheckpointId id : launcher.checkpoints()) {
    if (!next && id > progress_.over && is_wanted(id, facts, launcher)) next = id;
  }
  is_at_work_ = next.has_value();
  const bool must_leave = launcher.is_in_danger || launcher.is_leaving;
  if (next && !task_.is_running() && outage >= progress_.next_at &&
      outage >= (must_leave ? kShortestOutage : Schedule::kLongStandstill)) {
    start(*next, facts, launcher);
  }
  return std::exchange(effects_, {});
}

std::vector<Effect> Rescuer::stop() {
  task_.clear(effects_);
  progress_ = {};
  is_at_work_ = false;
  return std::exchange(effects_, {});
}

void Rescuer::start(CheckpointId id, const Facts& facts, const Launcher& launcher) {
  const FlushState& log = facts.log;
  progress_.present = id;
  Rescue task{.tenure = {facts.job, log.run},
              .id = id,
              .size = size_in(log),
              .after = {log.run, facts.world, log.serial},
              .are_second_copies = progress_.has_written_own,
              .word = fmt::format("{}.{}", word_, ++tries_)};
  for (const uint32_t rank : launcher.ranks_of(id)) {
    if (std::ranges::binary_search(launcher.own_ranks, rank) != task.are_second_copies)
      task.ranks.push_back({rank});
  }
  task_.start(std::move(task), effects_);
}

void Rescuer::conclude(CheckpointId id, const Result<Findings>& outcome, Duration outage,
                       const Facts& facts, const Launcher& launcher) {
  progress_.next_at = outage + kPause;
  if (outcome && !std::exchange(progress_.has_written_own, true)) return;
  if (!outcome) {
    if (!progress_.failing_since) progress_.failing_since = outage;
    const pset_status status = outcome.error().status;
    const bool is_lasting = status == PSET_TIMED_OUT || status == kOvertaken;
    if (!is_lasting && outage - *progress_.failing_since < options_.limit) return;
  }
  progress_ = {.over = id, .has_saved = outcome || progress_.has_saved};
  const std::vector<uint32_t> ranks = launcher.ranks_of(id);
  if (!outcome) {
    effects_.emplace_back(Say{fmt::format("checkpoint {} could not be rescued: {}", id.number,
                                          explain(outcome.error(), facts, options_))});
  } else if (!ranks.empty() && ranks[0] == 0) {
    effects_.emplace_back(Say{fmt::format(
        "the job has no majority, so checkpoint {} is written to {}/{}; the next job goes on from "
        "there if it has every rank's files",
        id.number, options_.folder, rescue_folder(facts.log.run, id))});
  }
}

}  // namespace pset::flush
