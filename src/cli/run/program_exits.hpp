// How tasks' programs have exited, whatever their wrappers return. Only a parent learns that, so
// wrappers get a preloaded library that tells us, and orphans become our own children.
//
// Behind a static wrapper, pidfds tell it since Linux 6.15: ours while the daemon is down, and the
// daemon's for a program that is gone before we hear of it. Failing those, the library in the
// program itself tells of its exit, and libpset of a failure that is given to exit().
#pragma once

#include <map>
#include <set>

#include "cli/run/child.hpp"
#include "local/supervision.hpp"
#include "os/spawn.hpp"
#include "proctrack/report_socket.hpp"
#include "wrapper/command_evidence.hpp"

namespace pset::cli {

class ProgramExits {
 public:
  // With `warn_wrapper`, a shell that may have a trap for a warning is taken to have one.
  // Unless it `preloads`, only libpset and the kernel tell of the programs.
  ProgramExits(bool warn_wrapper, bool preloads);

  // Call it for each task before it starts.
  void prepare(size_t task, launch::Variables& variables) const;
  // Call it once the task has started, with the id of its first process.
  void note_session(size_t task, pid_t session) { sessions_[session] = task; }
  // Readable when a wrapper has reaped something.
  [[nodiscard]] int descriptor() const { return reports_.descriptor(); }

  // Takes in those exits, and the ones that wrappers have told of. False if there are none.
  bool collect(const std::vector<Orphan>& orphans);
  // Finds the rank's programs among them.
  void match(const supervision::Rank& rank);
  [[nodiscard]] std::optional<launch::Exit> of(const supervision::Program& program) const;
  // It has gone, and nothing shows how. Ask only once its parent
  // has gone too, since that may yet tell.
  [[nodiscard]] bool has_vanished(const supervision::Program& program) const;
  // The first failure among the task's processes that have had libpset, attached or not.
  [[nodiscard]] std::optional<launch::Exit> first_failure_in(size_t task) const;
  // As has_vanished(), for any of those.
  [[nodiscard]] bool has_any_vanished_in(size_t task) const;
  // Takes the exit of a task's first process. Call collect() first.
  void note_first_exit(size_t task, const launch::Exit& exit) {
    commands_[task].note_first_exit(exit);
  }
  // As CommandEvidence::gap(), but empty if a process of the task has loaded libpset.
  [[nodiscard]] std::string gap_in(size_t task) const;
  // What a wrapper could not start: a file that it named by its path, or any command after those
  // had exited, unless an attachment has followed.
  [[nodiscard]] std::optional<launch::Exit> missing_step_in(size_t task) const;
  // The signal by which it alone was told to stop, or 0.
  [[nodiscard]] int stop_of(const supervision::Program& program) const;
  // It may have been told so unseen, since it takes SIGTERM and lacks the preloaded library.
  [[nodiscard]] bool may_have_missed_stop(const supervision::Program& program) const;
  // Its handler for that warning would only tidy up and die, as a shell's trap on EXIT does.
  [[nodiscard]] bool only_tidies_up(pid_t pid, int warning) const;
  // As by sigwait(), during which /proc does not show the signal as blocked.
  [[nodiscard]] bool awaits(pid_t pid, int warning) const;
  // Such a handler may also be meant for the warning, as ksh's.
  [[nodiscard]] bool has_shared_handler(pid_t pid) const;

  struct Claim {
    size_t task = 0;
    int32_t job = 0;  // as in Report::Kind::kAttached
    supervision::Program program;
  };
  // The attachments that have been told of since the last call.
  [[nodiscard]] std::vector<Claim> take_claims() { return std::exchange(claims_, {}); }

  // A wrapper's loop may reap a child each second for a month. Drop those only after a match() with
  // ranks that daemons have described since, or else a short-lived program's exit could be lost.
  [[nodiscard]] bool is_crowded() const { return processes_.size() >= kept_ + kCrowd; }
  void drop_unmatched();

 private:
  static constexpr size_t kCrowd = 1024;

  // What has been told of any process of a task.
  struct Process {
    pid_t parent = 0;                      // 0 unless it has told of its start
    uint64_t order = 0;                    // of that start
    bool tells_exit = false;               // it has our library, which an exec may take away
    bool has_called_exit = false;          // with 0, as libpset says
    std::optional<launch::Exit> foretold;  // by itself
    std::optional<launch::Exit> reaped;
    std::optional<size_t> task;
    int stopped_by = 0;
    bool may_miss_stop = false;
    std::set<int> fatal_warnings;
    std::set<int> awaited_warnings;
    bool has_shared_handler = false;
    bool is_missing = false;  // the file that it was to run
    bool is_monitor = false;  // a shell that has missed a command beside a candidate
  };
  struct Match {
    Descriptor pidfd;  // until it has gone
    Process gone;
  };

  void hear(pid_t sender, const launch::Report& report);
  // Null if nothing has been told of it.
  [[nodiscard]] const Process* told_of(const supervision::Program& program) const;
  void note_missing_command(pid_t sender, const launch::Report& report);
  // Whether a process with libpset may have started the sender, as a probe of its own.
  [[nodiscard]] bool may_be_a_programs(const launch::Report& report) const;
  [[nodiscard]] bool has_running_candidate(size_t task) const;
  void settle_candidates();
  void note_unnamed(pid_t parent, int wait_status);

  bool warn_wrapper_;
  bool preloads_;
  bool has_told_of_detached_ = false;  // a command's failure
  launch::Reports reports_;
  Descriptor library_;
  std::map<pid_t, Process> processes_;
  std::map<ProcessId, Match> matches_;
  std::map<pid_t, size_t> sessions_;         // with their tasks
  std::map<pid_t, size_t> candidates_;       // have libpset, and no known exit; with their tasks
  std::map<size_t, launch::Exit> failures_;  // of those, by task
  std::map<size_t, int64_t> loads_;          // of libpset, by task
  std::map<size_t, launch::CommandEvidence> commands_;
  std::map<size_t, launch::Exit> missing_files_;     // the first of each task
  std::map<size_t, launch::Exit> missing_commands_;  // likewise, since its last attachment
  std::vector<Claim> claims_;
  uint64_t starts_ = 0;
  size_t kept_ = 0;  // by the last drop_unmatched()
};

}  // namespace pset::cli
