// Gathers a rank's history, from its processes' reports, its warden, pidfds and /proc.
//
// What starts while a caller of MPI_Init runs is that one's helper, and has no place in it,
// unless it makes that call too or its ancestors show that the wrapper has started it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "os/procfs.hpp"
#include "wrapper/rank_outcome.hpp"

namespace pset::launch {

// When it was sent, within those bounds.
[[nodiscard]] inline Time time_of(const Report& report, Time earliest, Time latest) {
  return std::clamp(std::chrono::time_point_cast<Duration>(report.sent), earliest, latest);
}

class RankProgram {
 public:
  // `sent` is when, by our clock. `pidfd` is the sender's, if one came with the report.
  void hear(pid_t sender, const Report& report, Time sent, Descriptor pidfd = {});
  // Of any process; it may be another rank's.
  void note_reaped(const Exit& exit, Time now);
  // A process of this rank, or else of another, sends SIGKILL. `target` is as kill() takes it.
  void note_kill(pid_t target, bool is_ours);
  void note_first(pid_t pid) { history_.first = pid; }
  void note_first_end(const Exit& exit, Time now);
  // Of one that was seen before any call of MPI_Init. The word may come after its own call.
  void note_static_mpi();
  void note_unknown_caller();
  void note_progress(MpiProgress mpi);
  // All that is not dying already is about to be killed, and so is the first process if it `lives`.
  void cut_short(bool lives);
  // Finds the deaths that nobody reports. `catch_up` takes in all reports.
  // Returns the state of each of processes().
  std::map<pid_t, ProcessState> look(Time now, const std::function<void()>& catch_up);

  [[nodiscard]] const RankHistory& history() const { return history_; }
  [[nodiscard]] size_t callers() const;
  [[nodiscard]] bool has_called_init() const { return callers() > 0; }
  [[nodiscard]] bool runs() const;
  [[nodiscard]] std::vector<pid_t> processes() const;

 private:
  using Role = ProcessRecord::Role;

  // On a process with a record, until its parent has told how it ended.
  struct Watch {
    Descriptor pidfd;  // tells the same since Linux 6.15
    std::optional<Death> foretold;
    bool missed = false;  // at the last look
  };

  [[nodiscard]] ProcessRecord* find(pid_t pid);
  [[nodiscard]] bool has_running_caller() const;
  [[nodiscard]] bool is_wrappers(pid_t sender, const Report& report);
  // Null for a helper.
  ProcessRecord* introduce(pid_t pid, Role role, bool is_wrappers = false);
  void note_caller(pid_t pid);
  // The id in `death` is that of the shell, or of the failed script.
  void note_suspect(const Death& death, Role role);
  void note_unnamed(pid_t parent, int wait_status, Time now);
  void note_end(pid_t pid, const std::optional<Exit>& exit, Time now);
  void drop_helpers_of(pid_t caller);
  void drop(pid_t pid);

  RankHistory history_;
  std::map<pid_t, Watch> watches_;
  std::pair<pid_t, Time> last_failure_;  // of a process that has no record
  pid_t last_killed_ = 0;                // it can still tell of its start before the signal comes
  pid_t monitor_ = 0;  // a shell that has missed a command beside a running caller
};

}  // namespace pset::launch
