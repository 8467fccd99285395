#include "cli/run/program_exits.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include "base/pidfd.hpp"
#include "cli/failure.hpp"
#include "cli/output.hpp"
#include "launch/environment/mpi_settings.hpp"
#include "os/procfs.hpp"

namespace pset::cli {
namespace {

using launch::is_gone;

std::string library_path() { return program_beside_us("pset-exits.so"); }

std::string exported(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// Thousands of ranks must leave descriptors for the daemons' sockets.
Descriptor pidfd_if_room(pid_t pid) {
  Descriptor pidfd = open_pidfd(pid);
  return pidfd.get() < sysconf(_SC_OPEN_MAX) / 2 ? std::move(pidfd) : Descriptor();
}

}  // namespace

ProgramExits::ProgramExits(bool warn_wrapper, bool preloads)
    : warn_wrapper_(warn_wrapper),
      preloads_(preloads),
      reports_(must(launch::Reports::open())),
      library_(open(library_path().c_str(), O_RDONLY | O_CLOEXEC)) {}

void ProgramExits::prepare(size_t task, launch::Variables& variables) const {
  variables[launch::kLauncherVariable] = reports_.setting(task, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  if (!preloads_) return;
  std::string path = library_path();
  if (!library_) throw Failure(PSET_SYSTEM_ERROR, "cannot read {}, which is part of pset", path);
  // $LD_PRELOAD can't hold a space or a colon, and ld.so expands a dollar sign.
  if (path.find_first_of(" :$") != std::string::npos) path = launch::path_of(library_);
  variables["LD_PRELOAD"] = exported("LD_PRELOAD") + ":" + path;
  // Or else AddressSanitizer refuses to start behind a preloaded library.
  variables["ASAN_OPTIONS"] = "verify_asan_link_order=0:" + exported("ASAN_OPTIONS");
}

bool ProgramExits::collect(const std::vector<Orphan>& orphans) {
  const auto reports = reports_.take();
  for (const auto& [sender, report, pidfd] : reports) hear(sender, report);
  for (const auto& [exit, session] : orphans) {
    Process& orphan = processes_[exit.pid];
    orphan.reaped = exit;
    // A subshell or a static command has not told of its start.
    if (sessions_.contains(session)) orphan.task = sessions_.at(session);
    if (orphan.task) commands_[*orphan.task].note_orphans_exit(exit);
    // Nothing else judges one that has left its task's session.
    const std::string failure = launch::failure_of("", exit);
    if (!sessions_.empty() && !sessions_.contains(session) && !candidates_.contains(exit.pid) &&
        !failure.empty() && !exit.killed && !std::exchange(has_told_of_detached_, true))
      progress(
          fmt::format("{} after a task's wrapper had detached it (process {})", failure, exit.pid));
  }
  settle_candidates();
  return !reports.empty() || !orphans.empty();
}

void ProgramExits::hear(pid_t sender, const launch::Report& report) {
  using enum launch::Report::Kind;
  commands_[report.position].hear(sender, report);
  if (report.kind == kStarted) {
    processes_[sender] = {
        .parent = report.value, .order = ++starts_, .tells_exit = true, .task = report.position};
  } else if (report.kind == kMayAttach && report.value == 0) {
    loads_[report.position] -= static_cast<int64_t>(candidates_.erase(sender));
  } else if (report.kind == kMayAttach) {
    candidates_[sender] = report.position;
    ++loads_[report.position];
    processes_[sender].reaped.reset();  // an earlier process had its id
  } else if (report.kind == kExecs) {
    processes_[sender].tells_exit = false;
    processes_[sender].fatal_warnings.clear();
    processes_[sender].awaited_warnings.clear();
  } else if (report.kind == kCallsExit && report.value == 0) {
    processes_[sender].has_called_exit = true;
    processes_[sender].foretold.reset();  // it can still die in a handler that writes its results
  } else if (report.kind == kExits || report.kind == kCallsExit) {
    processes_[sender].foretold = launch::Exit::from_wait(sender, report.value);
    if (std::exchange(processes_[sender].is_missing, false))
      missing_files_.try_emplace(report.position, launch::Exit::from_wait(0, report.value));
  } else if (report.kind == kLinkedToMpi) {  // a task says so only of a file that could not run
    processes_[sender].is_missing = !may_be_a_programs(report);
  } else if (report.kind == kReaped) {
    processes_[report.child].reaped = launch::Exit::from_wait(report.child, report.value);
  } else if (report.kind == kReapedUnnamed) {
    note_unnamed(sender, report.value);
  } else if (report.kind == kToldToStop) {
    processes_[sender].stopped_by = report.value;
  } else if (report.kind == kMayMissStop) {
    processes_[sender].may_miss_stop = true;
  } else if (report.kind == kLibraryHandler || (report.kind == kSharedHandler && !warn_wrapper_)) {
    processes_[sender].fatal_warnings.insert(report.value);
    processes_[sender].has_shared_handler = report.kind == kSharedHandler;
  } else if (report.kind == kOwnHandler || report.kind == kAwaitsSignal) {
    processes_[sender].fatal_warnings.erase(report.value);
    if (report.kind == kAwaitsSignal) processes_[sender].awaited_warnings.insert(report.value);
  } else if (report.kind == kAttached) {
    missing_commands_.erase(report.position);
    const ProcessId id(static_cast<uint32_t>(report.value));
    claims_.push_back({report.position,
                       report.child,
                       {.pid = sender, .process = id, .session = std::max(getsid(sender), 0)}});
  } else if (report.kind == kSuspectEnded) {
    note_missing_command(sender, report);
  } else if (report.kind == kCannotRunFile) {
    note_missing_command(sender, report);
    if (!has_running_candidate(report.position))
      missing_files_.try_emplace(report.position, launch::Exit::from_wait(0, report.value));
  }
}

void ProgramExits::note_missing_command(pid_t sender, const launch::Report& report) {
  const size_t task = report.position;
  const launch::Exit exit = launch::Exit::from_wait(0, report.value);
  if (loads_[task] == 0) return;
  bool& is_monitor = processes_[sender].is_monitor;
  is_monitor = is_monitor || has_running_candidate(task);
  if (!is_monitor) missing_commands_.try_emplace(task, exit);
}

bool ProgramExits::may_be_a_programs(const launch::Report& report) const {
  for (const pid_t ancestor : report.ancestors) {
    if (candidates_.contains(ancestor)) return true;
    if (ancestor == getpid()) return false;
  }
  return has_running_candidate(report.position);
}

bool ProgramExits::has_running_candidate(size_t task) const {
  return std::ranges::any_of(candidates_, [&](const auto& candidate) {
    const auto& [pid, its_task] = candidate;
    return its_task == task && processes_.contains(pid) && !processes_.at(pid).reaped;
  });
}

std::optional<launch::Exit> ProgramExits::missing_step_in(size_t task) const {
  for (const auto* steps : {&missing_files_, &missing_commands_}) {
    if (steps->contains(task)) return steps->at(task);
  }
  return std::nullopt;
}

std::string ProgramExits::gap_in(size_t task) const {
  const bool has_loaded = loads_.contains(task) && loads_.at(task) > 0;
  return has_loaded || !commands_.contains(task) ? "" : commands_.at(task).gap();
}

const ProgramExits::Process* ProgramExits::told_of(const supervision::Program& program) const {
  if (const auto found = matches_.find(program.process); found != matches_.end())
    return &found->second.gone;
  const auto told = processes_.find(program.pid);
  return told == processes_.end() ? nullptr : &told->second;
}

int ProgramExits::stop_of(const supervision::Program& program) const {
  const Process* const told = told_of(program);
  return told == nullptr ? 0 : told->stopped_by;
}

bool ProgramExits::may_have_missed_stop(const supervision::Program& program) const {
  const Process* const told = told_of(program);
  return told != nullptr && told->may_miss_stop;
}

bool ProgramExits::only_tidies_up(pid_t pid, int warning) const {
  const auto told = processes_.find(pid);
  return told != processes_.end() && told->second.fatal_warnings.contains(warning);
}

bool ProgramExits::awaits(pid_t pid, int warning) const {
  return processes_.contains(pid) && processes_.at(pid).awaited_warnings.contains(warning);
}

bool ProgramExits::has_shared_handler(pid_t pid) const {
  return processes_.contains(pid) && processes_.at(pid).has_shared_handler;
}

void ProgramExits::settle_candidates() {
  std::erase_if(candidates_, [this](const auto& candidate) {
    const auto told = processes_.find(candidate.first);
    if (told == processes_.end()) return true;
    const Process& process = told->second;
    const launch::Exit exit = process.reaped.value_or(process.foretold.value_or(launch::Exit()));
    if (exit.status != 0) failures_.try_emplace(candidate.second, exit);
    return process.reaped.has_value();
  });
}

std::optional<launch::Exit> ProgramExits::first_failure_in(size_t task) const {
  const auto found = failures_.find(task);
  return found == failures_.end() ? std::nullopt : std::optional(found->second);
}

bool ProgramExits::has_any_vanished_in(size_t task) const {
  return std::ranges::any_of(candidates_, [&](const auto& candidate) {
    const auto told =
        candidate.second == task ? processes_.find(candidate.first) : processes_.end();
    return told != processes_.end() && told->second.tells_exit && !told->second.foretold &&
           is_gone(candidate.first);
  });
}

// The child of system() or popen() is a shell, which has told of its start. A parent may have
// several at once, but one that has foretold another status is not this one.
void ProgramExits::note_unnamed(pid_t parent, int wait_status) {
  const launch::Exit exit = launch::Exit::from_wait(0, wait_status);
  std::pair<uint64_t, pid_t> youngest;
  for (const auto& [pid, child] : processes_) {
    if (child.parent == parent && !child.reaped && is_gone(pid) &&
        child.foretold.value_or(exit).status == exit.status) {
      youngest = std::max(youngest, {child.order, pid});
    }
  }
  if (const pid_t pid = youngest.second; pid != 0)
    processes_[pid].reaped = launch::Exit::from_wait(pid, wait_status);
}

void ProgramExits::match(const supervision::Rank& rank) {
  for (const supervision::Program& program : rank.programs) {
    if (program.pid <= 0 || program.pid == rank.session) continue;  // unknown, or our own child
    auto& [pidfd, gone] = matches_[program.process];
    if (gone.reaped) continue;
    const auto told = processes_.find(program.pid);
    if (pidfd ? !is_reaped(pidfd) : getsid(program.pid) == program.session) {
      if (!pidfd) pidfd = pidfd_if_room(program.pid);
      if (told != processes_.end()) told->second.reaped.reset();  // an earlier process had its id
      continue;
    }
    if (told != processes_.end() && (gone.order == 0 || gone.order == told->second.order))
      gone = told->second;
    if (const auto status = pidfd ? wait_status_of(std::exchange(pidfd, {})) : std::nullopt)
      gone.reaped = launch::Exit::from_wait(program.pid, *status);
  }
}

std::optional<launch::Exit> ProgramExits::of(const supervision::Program& program) const {
  if (program.wait_status) return launch::Exit::from_wait(program.pid, *program.wait_status);
  const auto found = matches_.find(program.process);
  if (found == matches_.end()) return std::nullopt;
  const Process& gone = found->second.gone;
  return gone.reaped ? gone.reaped : gone.foretold;
}

bool ProgramExits::has_vanished(const supervision::Program& program) const {
  const auto found = matches_.find(program.process);
  if (found == matches_.end() || of(program) || !is_gone(program.pid)) return false;
  const Process& gone = found->second.gone;
  return gone.tells_exit || !gone.has_called_exit;
}

void ProgramExits::drop_unmatched() {
  std::erase_if(processes_,
                [](const auto& item) { return item.second.reaped || is_gone(item.first); });
  kept_ = processes_.size();
}

}  // namespace pset::cli
