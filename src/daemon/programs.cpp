#include "daemon/programs.hpp"

#include <algorithm>

#include "base/pidfd.hpp"
#include "directory/needs.hpp"

namespace pset {
namespace {

using supervision::Program;
using supervision::Standing;

Standing standing_of(const Program& program, const Directory& directory) {
  const ProcessTable& processes = directory.processes();
  if (processes.is_live(program.process))
    return processes.is_spare(program.process) ? Standing::kSpare : Standing::kMember;
  const std::optional<Cause> cause = processes.departure(program.process);
  // The directory forgets that a process which has gone was a spare.
  if (!cause || program.standing == Standing::kSpare) return program.standing;
  if (cause == Cause::kLeft) return Standing::kLeft;
  return cause == Cause::kCrashed ? Standing::kDetached : Standing::kEvicted;
}

// For a rank of which nothing is known to have attached.
Standing standing_of(Label label, const Directory& directory) {
  if (label.launch != 0 || label.rank >= directory.layout_ranks()) return Standing::kSpare;
  bool spare = false;
  for_each_number(directory.layout().spares, [&](uint32_t rank) { spare |= rank == label.rank; });
  return standing_of(Program{.process = id_of_rank(label.rank),
                             .standing = spare ? Standing::kSpare : Standing::kExpected},
                     directory);
}

}  // namespace

Programs::SupervisorId Programs::add_supervisor(pid_t pid) {
  supervisors_[++last_supervisor_] = {pid, Kinship::of(pid).pids.size() - 1};
  return last_supervisor_;
}

bool Programs::is_supervisor(pid_t pid) const {
  return std::ranges::any_of(supervisors_, [&](const auto& one) { return one.second.pid == pid; });
}

void Programs::recall(SupervisorId id, const std::vector<supervision::Rank>& ranks) {
  Supervisor& supervisor = supervisors_.at(id);
  for (const supervision::Rank& rank : ranks) {
    Task& task = supervisor.tasks[rank.label];
    if (std::exchange(task.session, rank.session) != rank.session) has_news_ = true;
    if (std::exchange(task.claims, rank.claims).size() != rank.claims.size()) has_news_ = true;
    for (const Program& program : rank.programs) {
      if (std::ranges::count(task.processes, program.process) != 0) continue;
      task.processes.push_back(program.process);
      strays_.erase(program.process);
      const bool is_wrapped = supervisor.pid > 0 && supervisor.depth == 0 && program.pid > 0 &&
                              program.pid != rank.session &&
                              ::getsid(program.pid) == program.session;
      watched_[program.process] = {program, is_wrapped ? open_pidfd(program.pid) : Descriptor(),
                                   updates_};
    }
  }
}

void Programs::add(ProcessId process, pid_t pid) {
  if (watched_.contains(process)) return;
  Stray stray{Kinship::of(pid)};
  for (pid_t next = stray.kinship.parent; next > 0; next = Kinship::of(next).parent) {
    stray.ancestors.push_back(next);
    if (is_supervisor(next)) break;
  }
  const bool is_wrapped = pid > 0 && !is_supervisor(stray.kinship.parent);
  watched_[process] = {{.process = process, .standing = Standing::kExpected},
                       is_wrapped ? open_pidfd(pid) : Descriptor(),
                       updates_};
  strays_[process] = std::move(stray);
  has_news_ = true;
}

bool Programs::find_task(ProcessId process, Label label, Stray& stray) {
  const Kinship& kinship = stray.kinship;
  const auto adopt = [&](Task& task, pid_t pid, pid_t session) {
    Program& program = watched_.at(process).program;
    program.pid = pid;
    program.session = session;
    task.processes.push_back(process);
    return true;
  };
  std::vector<Task*> namesakes;
  bool has_supervisor = false;
  for (auto& [id, supervisor] : supervisors_) {
    const size_t depth = supervisor.depth;
    const bool descends =
        std::ranges::count(stray.ancestors, supervisor.pid) != 0 && depth < kinship.pids.size();
    const bool shares_ids = descends || (depth == 0 && supervisor.pid > 0);
    has_supervisor = has_supervisor || descends;
    for (auto& [its_label, task] : supervisor.tasks) {
      if (its_label == label) namesakes.push_back(&task);
      const auto claim = std::ranges::find(task.claims, process, &Program::process);
      if (kinship.pids[0] == 0 && claim != task.claims.end())
        return adopt(task, claim->pid, claim->session);
      if (!shares_ids || task.session <= 0) continue;
      if (kinship.sessions[depth] != task.session && !(descends && its_label == label)) continue;
      return adopt(task, kinship.pids[depth], kinship.sessions[depth]);
    }
  }
  // Another launch's label is often shared with a process that has no task.
  const bool may_go_by_label = !has_supervisor && (label.launch == 0 || kinship.pids[0] == 0);
  if (!std::exchange(stray.is_new, false) || !may_go_by_label || namesakes.size() != 1)
    return false;
  std::vector<ProcessId>& known = namesakes[0]->processes;
  if (std::ranges::any_of(known, [&](ProcessId one) { return watched_.at(one).program.pid > 0; }))
    return false;
  known.push_back(process);
  return true;
}

void Programs::update(const Directory& directory) {
  ++updates_;
  for (auto& [process, watched] : watched_) {
    auto& [program, pidfd, live_until] = watched;
    if (directory.processes().is_live(process)) live_until = updates_;
    program.standing = standing_of(program, directory);
    if (pidfd && is_reaped(pidfd)) program.wait_status = wait_status_of(std::exchange(pidfd, {}));
  }
  if (!std::exchange(has_news_, false)) return;
  for (auto stray = strays_.begin(); stray != strays_.end();) {
    const std::optional<ProcessRecord> record = directory.process(stray->first);
    const bool found = record && find_task(stray->first, record->label, stray->second);
    stray = found ? strays_.erase(stray) : std::next(stray);
  }
}

void Programs::describe(SupervisorId id, supervision::Rank& rank,
                        const Directory& directory) const {
  const Task& task = supervisors_.at(id).tasks.at(rank.label);
  if (task.processes.empty()) {
    rank.standing = standing_of(rank.label, directory);
    return;
  }
  if (rank.programs.size() != task.processes.size()) rank.last_read = {};  // an earlier program's
  rank.programs.clear();
  std::pair<uint64_t, Standing> latest;
  for (const ProcessId process : task.processes) {
    const auto& [program, pidfd, live_until] = watched_.at(process);
    rank.programs.push_back(program);
    latest = std::max(latest, {live_until, program.standing});
  }
  rank.last_read = std::max(rank.last_read, last_read_(task.processes.back()));
  rank.standing = latest.second;
}

}  // namespace pset
