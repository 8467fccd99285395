#include "launch/program.hpp"

#include "base/pidfd.hpp"
#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

// The launcher may hear of an exit late, after another has heard of a failure that it caused. The
// bounds are for a program whose clock is faked.
Time time_of(const Report& report, Time now) {
  constexpr Duration kLongestWay = std::chrono::seconds(1);
  return std::clamp(std::chrono::time_point_cast<Duration>(report.sent), now - kLongestWay, now);
}

bool has_failed(const std::optional<RankProgram::Death>& death) {
  return death && death->exit && death->exit->status != 0;
}

}  // namespace

void RankProgram::hear(pid_t sender, const Report& report, Time now) {
  if (report.kind == Report::Kind::kLinkedToMpi && !called_) {
    living_[sender] = {};
    loading_.erase(sender);
  } else if (report.kind == Report::Kind::kLoadsMpi && !called_) {
    loading_.insert(report.child != 0 ? report.child : sender);
  } else if (report.kind == Report::Kind::kCallsInit) {
    // A wrapper may run one MPI program after another, but the second hides no failure.
    if (called_) look(now);
    if (called_ && (runs() || has_failed(death_))) return;
    called_ = true;
    living_.clear();
    living_[sender] = {};
    loading_.clear();
  } else if (report.kind == Report::Kind::kExits && living_.contains(sender)) {
    living_[sender].foretold = {Exit::from_wait(sender, report.value), time_of(report, now)};
  } else if (report.kind == Report::Kind::kExecs && !called_) {
    living_.erase(sender);
    loading_.erase(sender);
  } else if (report.kind == Report::Kind::kReaped) {
    const Exit exit = Exit::from_wait(report.child, report.value);
    if (exit.killed) fatal_.insert(exit.status);
    note_reaped(exit, now);
  } else if (report.kind == Report::Kind::kReapedUnnamed) {
    // It can be the program only if that has gone without a word.
    for (auto& [pid, process] : living_) {
      if (!process.foretold && state_of(pid).dead) {
        process.foretold = {Exit::from_wait(pid, report.value), now};
      }
    }
    const auto gone = std::ranges::find_if(loading_, [](pid_t pid) { return state_of(pid).dead; });
    if (gone != loading_.end()) note_reaped(Exit::from_wait(*gone, report.value), now);
  }
}

void RankProgram::watch(pid_t pid) {
  if (living_.contains(pid)) living_[pid].pidfd = open_pidfd(pid);
}

void RankProgram::note_reaped(const Exit& exit, Time now) {
  if (loading_.erase(exit.pid) > 0) death_ = {exit, now};
  if (living_.contains(exit.pid)) note_death(exit.pid, exit, now);
}

std::map<pid_t, ProcessState> RankProgram::look(Time now) {
  std::map<pid_t, ProcessState> states;
  for (const pid_t pid : processes()) {
    Process& process = living_[pid];
    const ProcessState state = state_of(pid);
    if (state.dying && !process.foretold) {
      const int status = wait_status_of(process.pidfd).value_or(state.wait_status);
      if (status != 0) process.foretold = {Exit::from_wait(pid, status), now};
    }
    // Its parent reports only after it has reaped, so the first look may come between the two.
    if (state.dead && (process.foretold || std::exchange(process.missed, true))) {
      note_death(pid, std::nullopt, now);
    } else {
      states[pid] = state;
    }
  }
  return states;
}

void RankProgram::note_death(pid_t pid, const std::optional<Exit>& exit, Time now) {
  Death death = living_.extract(pid).mapped().foretold.value_or(Death{.time = now});
  if (exit) death.exit = exit;
  death_ = death;
}

std::vector<pid_t> RankProgram::processes() const {
  std::vector<pid_t> pids;
  pids.reserve(living_.size());
  for (const auto& [pid, process] : living_) pids.push_back(pid);
  return pids;
}

std::optional<RankProgram::Death> RankProgram::outcome(const std::optional<Death>& first,
                                                       bool in_mpi) const {
  if (called_ && !runs() && (in_mpi || has_failed(death_))) return death_;
  if (!first || !first->exit || first->exit->killed) return first;
  if (runs()) return has_failed(first) ? first : std::nullopt;
  if (called_) return first;
  if (death_ && (!death_->exit || has_failed(death_))) return death_;
  // A shell passes on a signal as 128 + its number, and Python as its negative. Programs exit with
  // such numbers too, so the signal must really have killed a process of this rank.
  for (const int status : {first->exit->status, status_for(256 - first->exit->status)}) {
    if (fatal_.contains(status)) return Death{Exit{first->exit->pid, status, true}, first->time};
  }
  return first;
}

}  // namespace pset::launch
