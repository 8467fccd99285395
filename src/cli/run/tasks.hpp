// The supervisor (see directory/job_status.hpp) of commands that use libpset without the launcher.
// `pset run` has one task for each rank, and `pset task` has one.
//
// A task's program is the process that attaches, whatever wraps it. Its failure is the job's unless
// the job has put it out or never needed it. A clean end waits for all whose failure would count.
#pragma once

#include <deque>
#include <map>

#include "cli/run/child.hpp"
#include "cli/run/program_exits.hpp"
#include "cli/run/sweeper.hpp"
#include "local/supervision_client.hpp"
#include "os/signal_witness.hpp"
#include "proctrack/linger.hpp"

namespace pset::cli {

class Tasks {
 public:
  struct Options {
    Duration linger = launch::kDefaultLinger;
    bool warn_wrapper = false;
    bool trust_wrapper = false;
    bool preloads = true;
    // It then logs its exits for `pset end --by-exits`, and does not say that the end waits for it.
    bool is_one_of_many = false;
  };

  Tasks(Children& children, const Options& options) : children_(children), options_(options) {}
  Tasks(const Tasks&) = delete;
  Tasks& operator=(const Tasks&) = delete;
  // Kills what the tasks that have exited have left running.
  ~Tasks();

  // Tasks are numbered from 0. `dir` is its daemon's.
  void add(const std::filesystem::path& dir, Label label);
  // Call await_log() first, or else a quick end would not wait for the task.
  pid_t start(size_t number, Launch launch, const std::filesystem::path& pid_file = {});
  // Takes every exit that Children::reap() gives.
  void note(const Exit& exit);
  // Call it after each pause(). Returns the tasks of which nothing is left, once each.
  [[nodiscard]] std::vector<RankExit> serve();
  // As Children::pause(), but it passes warnings on, and also returns when there is work to do.
  int pause(Duration limit);
  // Until the log has all that there is to report, or `patience` has passed without a majority.
  // Call it only while no task runs.
  void await_log(Duration patience);

  // serve() soon sends it to each task's programs, or else to its process group. An exit with 0
  // then finishes no rank, unless the program has left.
  void stop(int signal);

  // Some task has given up its place, or outlived a provisional end, and may be writing its
  // results.
  [[nodiscard]] bool is_writing() const;
  // Whether the job's `members` are all programs of these tasks, and the tasks have nothing else
  // that could be at work: no second thread, and no process but the programs' wrappers.
  [[nodiscard]] bool have_only_lone_threads(uint32_t members) const;
  // One that would fail the job, whether or not the log has it.
  [[nodiscard]] std::optional<End> loss() const;
  // As some task's daemon has said.
  [[nodiscard]] bool has_seen_end() const;
  [[nodiscard]] std::optional<End> conclusion() const;

 private:
  enum class Phase : uint8_t {
    kRunning,    // or yet to start
    kOrphaned,   // a wrapper has exited with 0, and its program runs on
    kAsking,     // the daemon, how the program exited
    kLingering,  // until nothing is left in its session, or its programs'
    kOver
  };
  struct Task {
    launch::SupervisorLink& link;
    size_t place;  // among the link's ranks
    size_t number;
    launch::Leftovers leftovers;
    Phase phase = Phase::kRunning;
    Time started = kNever;
    Exit exit;
    bool is_spare = false;
    std::string_view fate;        // what to say in place of `exit`, if that is not a real one
    std::string gap;              // as ProgramExits::gap_in() gives it
    bool is_judged = false;       // it is settled whether the exit counts
    bool knows_programs = false;  // the daemon has named them since the exit
    Duration blind_for{};         // we could not look for its leftovers
    int stopped_by = 0;           // a signal
    size_t tied = 0;              // so many of its programs die with us
    std::set<int> warnings;       // for which it has had no handler yet

    [[nodiscard]] const supervision::Rank& rank() const { return link.ranks()[place]; }
    [[nodiscard]] bool is_exiting() const {
      return phase != Phase::kRunning && phase != Phase::kOver;
    }
  };

  [[nodiscard]] static std::string name_of(const supervision::Rank& rank);
  // By the tasks' sessions. Nothing if /proc can't be read just now.
  [[nodiscard]] std::optional<std::map<pid_t, std::vector<pid_t>>> find_leftovers() const;
  // False while an exiting task should wait for another look.
  [[nodiscard]] bool give_up_looking(Task& task, Duration elapsed) const;
  void collect_exits();
  void tie_programs(Task& task);
  void await_programs(Task& task, const std::vector<pid_t>& left) const;
  void adopt_failure(Task& task) const;
  void adopt_vanishing(Task& task) const;
  void demand_evidence(Task& task) const;
  // Returns what the job is to be told of a task of which nothing is left.
  [[nodiscard]] RankExit conclude(Task& task);
  void linger(Task& task, const std::vector<pid_t>& left, Duration elapsed) const;
  void judge(Task& task) const;
  // Of its last program, once that is reaped. A wrapper may go on to copy the results.
  [[nodiscard]] std::optional<int> program_status(const Task& task) const;
  [[nodiscard]] RankExit exit_of(const Task& task) const;
  [[nodiscard]] Stake stake_of(const Task& task) const;
  void pass_signals_on(Time now);
  void ask_to_exit(const Task& task, int signal) const;
  // Those who are ready for `had` have got it from its sender.
  void deliver_warnings(Task& task, int had = 0);
  void tell_of_waiting(Duration elapsed);

  Children& children_;
  Options options_;
  std::map<std::filesystem::path, launch::SupervisorLink> links_;
  std::deque<Task> tasks_;
  ProgramExits exits_{options_.warn_wrapper, options_.preloads};
  std::optional<Sweeper> sweeper_;              // from the first start on
  std::optional<launch::Bystander> bystander_;  // from the first add() on
  bool has_withheld_ = false;                   // a warning, and said so
  Time served_;
  Duration waited_{};  // since a provisional end
};

}  // namespace pset::cli
