// Which process of a rank is its program, and how that one died, whatever a wrapper returns.
//
// It is the process that called MPI_Init. Until one has, those whose own code has MPI calls stand
// in for it, and the last of them to end counts. A rank with neither has only its first process.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.hpp"
#include "launch/proc_files.hpp"
#include "launch/process.hpp"

namespace pset::launch {

class RankProgram {
 public:
  struct Death {
    std::optional<Exit> exit;  // none if neither the process nor its parent told how
    Time time;
  };

  void hear(pid_t sender, const Report& report, Time now);
  // For a program behind a wrapper, which may not report its death. Linux does since 6.15.
  void watch(pid_t pid);
  // Of any process; it may be another rank's.
  void note_reaped(const Exit& exit, Time now);
  // Finds the deaths that nobody reports. Take in all reports between two calls.
  // Returns the state of each of processes().
  std::map<pid_t, ProcessState> look(Time now);

  [[nodiscard]] bool has_called_init() const { return called_; }
  [[nodiscard]] bool has_succeeded() const {
    return death_ && death_->exit && death_->exit->status == 0;
  }
  [[nodiscard]] bool runs() const { return !living_.empty(); }
  [[nodiscard]] std::vector<pid_t> processes() const;
  // How the rank has ended, once that is settled. `first` is the end of its first process, and
  // `in_mpi` is whether the rank is between MPI_Init and MPI_Finalize.
  [[nodiscard]] std::optional<Death> outcome(const std::optional<Death>& first, bool in_mpi) const;

 private:
  struct Process {
    std::optional<Death> foretold;
    bool missed = false;  // at the last look
    Descriptor pidfd;
  };

  void note_death(pid_t pid, const std::optional<Exit>& exit, Time now);

  std::map<pid_t, Process> living_;
  std::set<pid_t> loading_;     // an MPI executable, which may never get as far as to report
  std::optional<Death> death_;  // the last of theirs
  std::set<int> fatal_;         // the statuses of all the rank's processes that signals have killed
  bool called_ = false;
};

}  // namespace pset::launch
