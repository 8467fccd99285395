#include "wrapper/rank_history.hpp"

#include "base/pidfd.hpp"
#include "inject/common/elf_scan.hpp"

namespace pset::launch {

void RankProgram::hear(pid_t sender, const Report& report, Time sent, Descriptor pidfd) {
  using enum Report::Kind;
  const pid_t subject = report.child != 0 ? report.child : sender;
  const Exit exit = Exit::from_wait(subject, report.value);
  ProcessRecord* const known = find(subject);
  const bool lives = known != nullptr && !known->end;
  if (report.kind == kLeadsGroup) {  // later leaders tell the warden instead
    note_first(sender);
  } else if (report.kind == kLoadsMpi) {
    const ProcessRecord* record = introduce(subject, Role::kLoading, is_wrappers(sender, report));
    if (record && record->role != Role::kCaller && is_static(static_cast<Linkage>(report.value)))
      history_.has_static_mpi = true;
  } else if (report.kind == kLinkedToMpi) {
    introduce(sender, Role::kLinked, is_wrappers(sender, report));
  } else if (report.kind == kCallsInit) {
    note_caller(sender);
  } else if (report.kind == kWrongSize && lives) {
    known->has_wrong_size = true;
    if (known->overlaps) drop(sender);
  } else if (report.kind == kExecs && lives && known->role != Role::kCaller) {
    drop(sender);
  } else if (report.kind == kExits && lives) {
    drop_helpers_of(sender);
    std::optional<Death>& foretold = watches_[sender].foretold;
    foretold = {exit, foretold ? foretold->time : sent};
  } else if (report.kind == kExits) {
    last_failure_ = {sender, sent};
  } else if (report.kind == kFinalized && lives) {
    known->has_finalized = true;
  } else if (report.kind == kReaped) {
    if (exit.killed) history_.fatal.insert(exit.status);
    // A program's own workers and tools are its business, even if it never calls MPI_Init.
    if (known != nullptr && known->role != Role::kCaller && find(sender) != nullptr)
      return drop(subject);
    if (lives && !watches_[subject].foretold) drop_helpers_of(subject);
    note_reaped(exit, sent);
  } else if (report.kind == kReapedUnnamed) {
    note_unnamed(sender, report.value, sent);
  } else if (report.kind == kSuspectEnded) {
    note_suspect({exit, sent}, Role::kSuspect);
  } else if (report.kind == kCannotRunFile) {
    note_suspect({exit, sent}, Role::kLinked);  // nothing shows that it is no program
  }
  if (pidfd && watches_.contains(sender)) watches_[sender].pidfd = std::move(pidfd);
}

// A group's members may be gone before we can ask who they were.
void RankProgram::note_kill(pid_t target, bool is_ours) {
  if (is_ours) last_killed_ = target;
  for (ProcessRecord& process : history_.processes) {
    if (process.end) continue;
    const bool is_in_group =
        target < 0 && (target == -1 || process.group <= 0 || process.group == -target ||
                       getpgid(process.pid) == -target);
    if (target == 0 || target == process.pid || is_in_group) process.is_dismissed = true;
  }
}

// The latest with that id, since ids are used again.
ProcessRecord* RankProgram::find(pid_t pid) {
  if (!watches_.contains(pid)) return nullptr;
  auto& all = history_.processes;
  return &*std::ranges::find(all.rbegin(), all.rend(), pid, &ProcessRecord::pid);
}

// An orphan's ancestors show nothing.
bool RankProgram::is_wrappers(pid_t sender, const Report& report) {
  std::vector<pid_t> line(report.ancestors.begin(), report.ancestors.end());
  if (report.child != 0) line.insert(line.begin(), sender);
  for (const pid_t ancestor : line) {
    if (ancestor == 0 || find(ancestor) != nullptr) return false;
    if (ancestor == history_.first) return true;
  }
  return false;
}

ProcessRecord* RankProgram::introduce(pid_t pid, Role role, bool is_wrappers) {
  ProcessRecord* record = find(pid);
  const bool is_new = record == nullptr || record->end;
  const bool is_beside =
      (is_new || record->role < role) && role != Role::kCaller && has_running_caller();
  is_wrappers = is_wrappers || (!is_new && record->is_wrappers);
  if (is_beside && !is_wrappers) {
    if (!is_new) drop(pid);
    return nullptr;
  }
  if (is_new) {
    record = &history_.processes.emplace_back(ProcessRecord{pid});
    record->group = getpgid(pid);
    record->is_dismissed = pid == last_killed_;
    watches_[pid] = {open_pidfd(pid)};
  }
  record->role = std::max(record->role, role);
  record->is_wrappers = is_wrappers;
  record->stands_aside = record->stands_aside || is_beside;
  return record;
}

void RankProgram::note_caller(pid_t pid) {
  const ProcessRecord* known = find(pid);
  if (known != nullptr && known->role == Role::kCaller && !known->end) return;
  const bool overlaps = has_running_caller();
  introduce(pid, Role::kCaller)->overlaps = overlaps;
  history_.has_static_mpi = false;
  drop_helpers_of(pid);
  for (ProcessRecord& process : history_.processes) {
    // One that has said that it exits may have failed.
    if (!process.end && !watches_[process.pid].foretold && !state_of(process.pid).dying)
      process.stands_aside = true;
    if (process.role == Role::kCaller) process.stands_aside = false;
  }
}

void RankProgram::note_progress(MpiProgress mpi) {
  history_.mpi = mpi;
  if (history_.has_unknown_caller || mpi.finalizations != callers()) return;
  for (ProcessRecord& process : history_.processes)
    process.has_finalized = process.role == Role::kCaller;
}

void RankProgram::note_static_mpi() {
  if (!has_called_init() && !history_.has_unknown_caller) history_.has_static_mpi = true;
}

void RankProgram::note_unknown_caller() {
  history_.has_unknown_caller = true;
  history_.has_static_mpi = false;
}

void RankProgram::note_suspect(const Death& death, Role role) {
  auto& all = history_.processes;
  const pid_t sender = death.exit.value_or(Exit()).pid;
  if (has_running_caller()) {
    if (sender != history_.first) monitor_ = sender;
    return;
  }
  if (sender == monitor_ || (!all.empty() && all.back().pid == 0 && all.back().role >= role))
    return;
  all.push_back({0, role, death});
}

// It can be a program only if that has gone without a word. One that has the preloaded library
// would have told of a success.
void RankProgram::note_unnamed(pid_t parent, int wait_status, Time now) {
  if (find(parent) != nullptr) return;
  const auto found = std::ranges::find_if(history_.processes, [&](const ProcessRecord& process) {
    return !process.end && !watches_[process.pid].foretold && state_of(process.pid).dead;
  });
  if (found == history_.processes.end()) return;
  const Exit exit = Exit::from_wait(found->pid, wait_status);
  if (found->role == Role::kLoading) return note_reaped(exit, now);
  if (wait_status != 0) watches_[exit.pid].foretold = {exit, now};
}

void RankProgram::note_reaped(const Exit& exit, Time now) {
  if (!watches_.contains(exit.pid)) return;
  note_end(exit.pid, exit, now);
  const ProcessRecord* record = find(exit.pid);
  // It bears on no verdict, and a wrapper may run a tool each second for a month.
  if (record != nullptr && record->role != Role::kCaller && exit.status == 0) drop(exit.pid);
  watches_.erase(exit.pid);
}

// A process can still be killed after it has called exit(), so its parent's word is the last.
void RankProgram::note_end(pid_t pid, const std::optional<Exit>& exit, Time now) {
  ProcessRecord& record = *find(pid);
  Watch& watch = watches_[pid];
  watch.pidfd = {};
  Death death = watch.foretold.value_or(Death{.time = now});
  if (exit) death.exit = exit;
  if (!record.is_cut_short) record.end = death;
}

void RankProgram::note_first_end(const Exit& exit, Time now) {
  if (history_.is_cut_short || history_.first_end.value_or(Death()).has_failed()) return;
  history_.first_end = {
      exit, last_failure_.first == exit.pid && exit.pid != 0 ? last_failure_.second : now};
}

// Each of them began before the caller's end, however late we have heard of either.
void RankProgram::drop_helpers_of(pid_t caller) {
  const ProcessRecord* record = find(caller);
  if (record->role != Role::kCaller) return;
  auto& all = history_.processes;
  for (auto later = all.end() - 1; &*later != record; --later) {
    if (later->is_wrappers && later->role != Role::kCaller) {
      later->stands_aside = true;
      continue;
    }
    later->overlaps = true;
    if (later->role == Role::kCaller && !later->has_wrong_size) continue;
    watches_.erase(later->pid);
    later = all.erase(later);
  }
}

void RankProgram::drop(pid_t pid) {
  auto& all = history_.processes;
  all.erase(all.begin() + (find(pid) - all.data()));
  watches_.erase(pid);
}

void RankProgram::cut_short(bool lives) {
  if (lives && !history_.first_end) history_.is_cut_short = true;
  for (ProcessRecord& process : history_.processes) {
    if (process.end || state_of(process.pid).dying) continue;
    process.is_cut_short = true;
    // It had failed before our kill, and was only running its exit handlers.
    const std::optional<Death>& foretold = watches_[process.pid].foretold;
    if (foretold && foretold->has_failed()) process.end = foretold;
  }
}

std::map<pid_t, ProcessState> RankProgram::look(Time now, const std::function<void()>& catch_up) {
  std::map<pid_t, ProcessState> states;
  for (const pid_t pid : processes()) {
    const ProcessState state = state_of(pid);
    if (state.dying) catch_up();
    if (find(pid) == nullptr) continue;
    Watch& watch = watches_[pid];
    std::optional<int> status = state.dying ? wait_status_of(watch.pidfd) : std::nullopt;
    if (!status && state.dying && state.wait_status != 0) status = state.wait_status;
    if (status)
      watch.foretold = {Exit::from_wait(pid, *status), watch.foretold ? watch.foretold->time : now};
    // Its parent reports only after it has reaped, so the first look may come between the two.
    if (state.dead && (watch.foretold || std::exchange(watch.missed, true))) {
      note_end(pid, std::nullopt, now);
    } else {
      states[pid] = state;
    }
  }
  return states;
}

size_t RankProgram::callers() const {
  return std::ranges::count(history_.processes, Role::kCaller, &ProcessRecord::role);
}

bool RankProgram::has_running_caller() const {
  return std::ranges::any_of(history_.processes, [&](const ProcessRecord& process) {
    return process.role == Role::kCaller && process.is_awaited() &&
           !watches_.at(process.pid).foretold && !state_of(process.pid).dying;
  });
}

bool RankProgram::runs() const {
  return std::ranges::any_of(history_.processes, &ProcessRecord::is_awaited);
}

std::vector<pid_t> RankProgram::processes() const {
  std::vector<pid_t> pids;
  for (const ProcessRecord& process : history_.processes) {
    if (process.is_awaited()) pids.push_back(process.pid);
  }
  return pids;
}

}  // namespace pset::launch
