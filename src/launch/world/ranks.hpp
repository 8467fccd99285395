// The processes of a node's ranks in one world, and all that they start. They live below a warden,
// in its session, and each rank leads a process group.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/mpi_watch.hpp"
#include "proctrack/linger.hpp"
#include "proctrack/reaper.hpp"
#include "proctrack/report_socket.hpp"
#include "wrapper/command_evidence.hpp"
#include "wrapper/rank_history.hpp"
#include "wrapper/warning_delivery.hpp"

namespace pset::launch {

class Ranks {
 public:
  struct Ended {
    size_t position = 0;  // in the order of starting
    Verdict verdict;
  };
  struct Look {
    Duration stopped_for{};  // without a break
    Duration silent_for{};   // with a static MPI that can't call the launcher, without a break
  };
  // If `afresh`, it first takes in all that the rank has said.
  using Stages = std::function<MpiProgress(size_t position, bool afresh)>;

  Ranks(const Plan& plan, Output& output, std::unique_ptr<Helper> warden,
        std::unique_ptr<Permit> permit, Reports reports, size_t count, Stages stages);

  // Orders the warden to start the next rank. It waits only a moment, for room for the next order.
  [[nodiscard]] Result<> start(Command command, uint32_t world_size);
  // So many are, that no more can be ordered yet.
  [[nodiscard]] bool is_starting() const;
  [[nodiscard]] size_t size() const { return started_; }
  // Of those, the ones whose program has been loaded, or has failed to be.
  [[nodiscard]] size_t answered() const { return answered_; }
  // The file of some rank's command could not be run.
  [[nodiscard]] bool has_failed_exec() const { return !last_error_.empty(); }
  // The loader has given up on an MPI program, before any of its code had run.
  [[nodiscard]] bool has_failed_load() const;
  // Some rank's program or its wrapper has exited with that status, whatever became of the other.
  [[nodiscard]] bool has_exit_with(int status) const;
  // Every rank has called MPI_Init and has ignored SIGTERM since that time, and so do all of their
  // processes now. A handler may itself ignore the signal, so one look would prove nothing.
  [[nodiscard]] bool ignore_sigterm(Time since) const;
  // A count that changes whenever one of their processes writes to a file or a pipe.
  [[nodiscard]] uint64_t bytes_written() const;
  // Why this node could not start a rank, through no fault of its command.
  [[nodiscard]] std::optional<std::string> take_trouble() { return std::exchange(trouble_, {}); }
  // A warning is owed to each rank, also to those that have yet to start. SIGSTOP, SIGCONT and
  // SIGKILL go to all that ranks have started, and any other to all that has not detached.
  // If somebody has `sent_to_all` of the node's processes, ranks that were ready don't get it
  // twice.
  void signal(int signal, Time sent_to_all = {});
  // For one rank.
  void warn(size_t position, int warning);
  // The rank's program, or else its first process; 0 if neither runs.
  [[nodiscard]] pid_t program_of(size_t position) const;
  // All of the ranks' processes are below this one.
  [[nodiscard]] pid_t root() const { return warden_->pid(); }
  // The end of their lease. Without one they are stopped, also after SIGCONT.
  void run_until(Time until);
  // Whether any rank has had that warning since it was last owed.
  [[nodiscard]] bool has_given(int warning) const;
  [[nodiscard]] bool has_given(size_t position, int warning) const {
    return ranks_[position].warnings.has_given(warning);
  }
  // Spares only a program that is dying already, and may be dumping its core.
  void kill_living();
  // Before that. The rank and all that it has started are then left alone, and clear() does not
  // wait for them.
  void spare(size_t position) { ranks_[position].is_spared = true; }
  // After clear(). The spared ranks go on as if there had been no others.
  void resume_spared();
  // A process has begun or finished MPI_Init, as its rank's PMI socket shows.
  void note_pmi(size_t position, pid_t sender, bool begun);
  // One has, as the PMIx server says.
  void note_pmix(size_t position);
  // When it called MPI_Abort; kNever if it has not said so.
  [[nodiscard]] Time time_of_abort(size_t position);
  // Is told when one of a rank's MPI connections has broken.
  std::function<void(size_t position, AbortCause cause)> on_break;

  void watch(Poller& poller);
  // Lets the warden go on if somebody has stopped it, and hears it.
  void tend_warden(Time now);
  // Does that too. Returns the ranks that have ended, but for those we killed.
  [[nodiscard]] std::vector<Ended> collect(Time now);
  // True once nothing is left but what has detached. That is killed with this object, or spared.
  [[nodiscard]] bool clear();
  // Why the ranks may have failed unseen; empty if they can't have. Only a restart undoes that.
  [[nodiscard]] std::string_view doubt() const { return dismissed_ ? std::string_view() : doubt_; }
  void spare_detached();
  // It kills all that is left, and exits.
  void dismiss_warden();

  // Looks at each rank, `elapsed` after the last look, and gives the warnings that it can.
  [[nodiscard]] std::vector<Look> look(Time now, Duration elapsed);

 private:
  struct Rank {
    pid_t group = 0;
    pid_t pid = 0;  // of its first process, while that runs
    RankProgram program;
    Warnings warnings;
    std::vector<int> missed;   // signals that came before we knew its process
    std::string late_failure;  // of the wrapper's first command to fail after an MPI program
    std::set<pid_t> sessions;  // of its processes at the last look
    bool is_over = false;      // its end has been returned, or is our doing
    bool is_spared = false;
    bool in_unseen_init = false;  // the preloaded library does not know that it is in MPI_Init
    std::optional<Duration> stopped_for;
    std::optional<Duration> silent_for;
    Time look_at;
    Time aborted = kNever;
    Time ignores_sigterm_since = kNever;
  };

  void hear_warden();
  void hear_reports();
  void note_progress(size_t mark, Time sent) const;
  void hear(Rank& rank, pid_t sender, const Report& report, Time sent, Descriptor pidfd = {});
  [[nodiscard]] std::optional<Verdict> verdict_on(size_t position);
  void owe_to_starting(int signal);
  void note_start(const RankStarted& started);
  void note_lost_warden();
  void give_warnings(Rank& rank);
  [[nodiscard]] Look look_at(Rank& rank, bool is_silent, Time now, Duration elapsed);
  // 0 if it has died, and nothing if that is unknown. `warden_` has the backstop's.
  [[nodiscard]] std::optional<pid_t> warden_pid() const;
  [[nodiscard]] bool is_none_left() const { return reaped_through_ == started_; }
  // But for the spared ranks' processes.
  [[nodiscard]] Processes all_below() const;
  [[nodiscard]] Processes attached(Processes processes) const;
  [[nodiscard]] bool is_without_mpi() const;
  [[nodiscard]] bool needs_evidence() const;
  [[nodiscard]] Processes awaited(Processes processes) const;
  [[nodiscard]] Duration time_for_a_program_to_show() const;
  [[nodiscard]] bool awaits_last_words(const std::vector<Ended>& failures);
  void explain(const Rank& rank, const Verdict& verdict);
  void tell_of_detached();
  void give_up_looking();
  void linger(const std::vector<pid_t>& left, bool is_clean_end);

  const Plan& plan_;
  Output& output_;
  std::unique_ptr<Helper> warden_;
  std::unique_ptr<Permit> permit_;
  Reports reports_;
  Stages stages_;
  std::vector<Rank> ranks_;
  Leftovers leftovers_;
  VerdictRules rules_;
  size_t started_ = 0;
  size_t answered_ = 0;  // of those, by the warden
  bool asked_ = false;   // to exit, so --grace is what limits them
  bool stopped_ = false;
  bool killing_ = false;
  bool dismissed_ = false;
  bool has_advised_ = false;       // to give --trust-wrapper
  bool has_withheld_ = false;      // a warning, and said so
  bool has_told_of_step_ = false;  // a late failure
  bool has_seen_program_ = false;
  CommandEvidence commands_;
  std::string doubt_;
  std::string last_error_;  // with which a rank could not start
  std::optional<std::string> trouble_;
  std::set<pid_t> strays_;     // the sessions in which a lost warden may have left something
  size_t reaped_through_ = 0;  // nothing is left of so many ranks, by the warden's word
  Duration blind_for_{};       // to what they have left
  Time answered_at_;           // last
  Time collected_;
  Time heard_;       // all reports until then
  Duration turn_{};  // between the last two calls of collect()
  Time woken_;       // the warden, last
};

}  // namespace pset::launch
