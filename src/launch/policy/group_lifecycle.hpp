// Every decision of a launcher: events in, effects out. It reads no clock and makes no system call.
//
// Whatever ends a world, the launcher kills and reaps its ranks, and then meets the others on a
// newer version, bringing its Ending. So a meeting that holds shows that no rank of the old world
// runs on any member. If it also has the old world's shape, every launcher is still alive, and a
// failure can't have been caused by a lost node. No timer takes part in that judgement. Ranks of
// slots that are not at the meeting stop when their lease ends, and the next ranks wait for that.
//
// A stop alone ends no world, however long it lasts. If an outage has broken a connection, a rank
// reports that or fails.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/lease.hpp"
#include "launch/policy/bad_node.hpp"
#include "launch/policy/crash_count.hpp"
#include "launch/policy/exit_cause.hpp"
#include "launch/policy/grace.hpp"
#include "launch/policy/retry_backoff.hpp"
#include "launch/policy/world.hpp"

namespace pset::launch {

// ---- Events ----

// A meeting has held, with some of our slots.
struct Met {
  World world;
  Ending least;
  std::string culprit;            // the name of least.rank: "rank 5 (atmosphere/1 on node 2)"
  std::vector<int64_t> crashes;   // as counted by a launcher that was swapped out of the last world
  std::vector<std::string> lost;  // the last world's nodes that this one lacks: "node 2 (cn17)"
  bool follows_swap = false;      // a suspect node was swapped out of the last world
  bool follows_warning = false;   // the last world had a warning
};

// How far a rank has come with MPI.
enum class Stage : uint8_t { kUnknown, kInitialized, kFinalized };

// Not for a rank that KillRanks killed.
struct RankExited {
  uint32_t rank = 0;
  int status = 0;  // 128 + the signal, if one killed it
  Stage stage = Stage::kUnknown;
  bool killed = false;
  Duration ago{};
  std::optional<Time> as_of;  // from when that counts, if not from this step
};

// Any other trouble with a rank.
struct RankFailed {
  Ending::Kind kind = Ending::Kind::kAborted;
  uint32_t rank = 0;
  int status = 1;
  Duration ago{};
  std::optional<Time> as_of;  // from when that counts, if not from this step
  bool at_start = false;      // of a PMIx server: it never worked
};

// An interface or a route that the ranks may need has gone or come.
struct Flapped {};

// A stopped rank has locked this file, which its successor may need.
struct LockHeld {
  std::string file;
};

// Somebody has removed the launcher's files in /dev/shm, and the ranks' with them.
struct FilesRemoved {};

// A checkpoint in memory has been committed.
struct CheckpointKept {};

// No rank is left, nor anything that one started.
struct RanksGone {
  bool ran = true;           // each has shown that its program can start here
  bool lacked_port = false;  // another program had the one on which rank 0 was to listen
  bool lacked_file = false;  // a program's own file or its libraries are missing on this node
};

// What the node knows of the running world's version.
struct Checked {
  pset_state state = PSET_STATE_UNCHANGED;
  bool renewed = true;  // if it has changed: only because a member asked for a new version
};

// The answer to Confirm: a majority says that the version is still the latest.
struct Confirmed {};

// The answer to GiveWay, unless a new version comes.
struct MustStay {};

struct JobEnded {
  int status = 0;
  std::string message;
  bool in_our_world = false;  // the running one was the job's last
  bool by_program = false;    // with pset_end; or by anyone, if the ranks are told themselves
};

// The node can't take part any more.
struct Unfit {
  // In a job of many worlds, one world's trouble ends that world, and the node stays.
  enum class Scope : uint8_t { kNode, kWorld };

  std::string why;  // empty if the launcher has said so already
  int status = 1;
  Scope scope = Scope::kNode;
};

struct Signalled {
  int signal = 0;
  bool is_ignored = false;  // by all of the ranks' processes, as Ranks::ignore_sigterm() tells

  [[nodiscard]] bool asks_to_leave() const;
};

// Another launcher of the running world is leaving at a signal that has not come here.
struct WindDown {
  bool is_ignored = false;  // as in Signalled
};

// The node's ranks wait in MPI_Init or MPI_Finalize for ranks that will never come.
struct PeersGone {};

// The ranks are a service's, the job has ended, and all other worlds' ranks are gone.
struct NotNeeded {};

// Comes after each Met, and by Machine::deadline().
struct Tick {
  Lease lease;           // of the last Met's world
  bool held = false;     // the job is under `pset hold`, as far as we know
  bool in_touch = true;  // the daemon's last word
  GraceFacts grace;
};
constexpr Duration kTickInterval = std::chrono::milliseconds(100);

using Event = std::variant<Met, RankExited, RankFailed, Flapped, RanksGone, Checked, Confirmed,
                           JobEnded, Unfit, Signalled, Tick, FilesRemoved, CheckpointKept, LockHeld,
                           MustStay, WindDown, PeersGone, NotNeeded>;

// ---- Effects ----

// Those of Machine::world(). They are held until ReleaseRanks.
struct StartRanks {
  int last_status = 0;           // of the rank that all nodes blame for the last world's end
  Duration pause{};              // before they may be released
  std::string suspicion;         // why this node should give way to a spare, if it should
  std::vector<int64_t> crashes;  // for that spare: see Crashes::pack()
};

struct ReleaseRanks {
  bool early = false;  // only as far as their first fence, until the next ReleaseRanks
};

struct SignalRanks {
  int signal = 0;
};

struct KillRanks {};

// At a meeting on a newer version; with kFinished, on the same one while it lasts.
struct Arrive {
  Ending ending;
};

// Ask a majority whether the version is still the latest, until it answers.
struct Confirm {};

// Ask for a spare in this node's place, in the world whose ranks it could not start.
struct GiveWay {
  std::string reason;
  std::vector<int64_t> crashes;  // as in StartRanks
};

// The ranks are saving their state. From now on a version is theirs if it still has their slots,
// since no meeting can hold on it.
struct Linger {};

struct EndJob {
  End end;
};

struct Say {
  std::string text;
};

struct Quit {
  int status = 0;
  bool orderly = false;  // the node was asked to leave, so that is no fault
  bool job_over = false;
};

using Effect = std::variant<StartRanks, ReleaseRanks, SignalRanks, KillRanks, Arrive, Confirm,
                            GiveWay, Linger, EndJob, Say, Quit>;

struct Policy {
  uint32_t max_crashes = 5;
  Duration grace = std::chrono::seconds(10);               // from a request to stop until SIGKILL
  Duration ride_through = std::chrono::milliseconds(500);  // half the node timeout
  bool tells_end = true;
  Duration stall = std::chrono::minutes(10);  // with ranks and no lease; 0 is for ever
  RetryPolicy retries;
  // Hides a slow start, such as MPI's search for fabrics, behind the wait for a lost node's lease.
  // It is off because wrappers, and all code before MPI_Init, then run beside old ranks. Turn it on
  // if those write nothing that is shared. See journal/short-lease.md.
  bool starts_early = false;
  // Other worlds may share the node, so this one's trouble must not make the node leave.
  bool is_one_of_many = false;
  Duration long_grace{};  // for a launcher that was itself signalled, if that is more than `grace`

  [[nodiscard]] Duration signalled_grace() const { return std::max(grace, long_grace); }
  // A launcher that has not run for this long may have been replaced.
  [[nodiscard]] Duration longest_nap() const { return kTickInterval + ride_through; }
  // A signal for the whole job reaches all of its processes within this.
  [[nodiscard]] Duration signal_spread() const { return std::min(2 * ride_through, grace); }
};

struct Clocks {
  Time now;
  Duration wall_time{};
};

class Machine {
 public:
  // A node whose ranks outlive SIGKILL for this long is given up, so that the others can go on.
  static constexpr Duration kTimeToDie = std::chrono::seconds(60);

  // Ranks that go on after an outage may take so long to find that it has broken their connections.
  static constexpr Duration kAftermath = std::chrono::seconds(5);

  // The LeaseGuard stops ranks when their lease ends, and continues them when it is renewed. That
  // is no outage, and excuses no failure, unless it lasts this long.
  static constexpr Duration kBriefStop = std::chrono::milliseconds(500);

  // A sleep of the launcher breaks no connection, so it is no outage until the ranks have been
  // stopped for this long, and their peers may have given up on them.
  static constexpr Duration kLongStop = std::chrono::seconds(5);

  explicit Machine(const Policy& policy)
      : policy_(policy),
        crashes_(policy.max_crashes),
        retries_(policy.retries),
        suspicion_(policy.max_crashes),
        grace_({policy.grace, policy.signalled_grace()}) {}

  [[nodiscard]] std::vector<Effect> step(const Clocks& clocks, Event event);

  // The last that was started.
  [[nodiscard]] const World& world() const { return world_; }
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool has_ranks() const;
  // The ranks are held, stopped or asked to exit, so no progress can be expected of them.
  [[nodiscard]] bool holds_up_ranks() const {
    return held_until_ || !has_lease() || phase_ == Phase::kStopped || exit_status_ ||
           winding_down_;
  }
  // They have had no lease for so long that successors, if there are any, should have their locks.
  [[nodiscard]] bool must_free_locks() const;
  // As Grace::is_overdue().
  [[nodiscard]] bool is_overdue() const { return grace_.is_overdue(); }

 private:
  enum class Phase : uint8_t {
    kWaiting,   // for a meeting, with no ranks
    kRunning,   // until all have exited
    kStopped,   // the ranks are, until a majority confirms their world and they have a lease
    kKilling,   // until all are gone
    kDoubting,  // they could not start here, which may be this node's fault or the program's
    kDeciding,  // the job's end is on its way to the log
    kOver
  };

  void on(Met& met);
  void on(const RankExited& exited);
  void on(const RankFailed& failed);
  // Its ranks may have connections to other nodes, with MPI or without.
  [[nodiscard]] bool uses_network() const { return world_.local.size() < world_.nodes.size(); }
  void on(Flapped);
  void on(const LockHeld& lock);
  void on(FilesRemoved);
  void on(CheckpointKept);
  void on(RanksGone gone);
  void on(Checked checked);
  void on(Confirmed);
  void on(MustStay);
  void on(const JobEnded& ended);
  void on(const Unfit& unfit);
  void on(Signalled signalled);
  void on(WindDown down);
  void on(PeersGone);
  void on(NotNeeded);
  void on(Tick tick);

  [[nodiscard]] bool has_same_members(const World& next) const;
  [[nodiscard]] bool is_newcomer() const;
  [[nodiscard]] bool is_spokesman() const;
  [[nodiscard]] bool has_lease() const { return clocks_.now < leased_until_; }
  [[nodiscard]] bool awaits_signal() const { return signal_due_ && !exit_status_; }
  [[nodiscard]] std::optional<End> judge(const Met& met);
  void note(Ending ending, Duration ago = {});
  void fail(const Ending& ending, Duration ago);
  [[nodiscard]] bool give_way(const RanksGone& gone);
  void give_up(const Unfit& unfit);
  void arrive();
  void lose_touch();
  void follow_lease();
  void release_ranks();
  void stop_ranks();
  void continue_ranks();
  void kill_ranks();
  void fail_after_end(const Ending& ending);
  void cut_results_short(std::string_view why, int status);
  void end_grace();
  void leave(int status, int signal, Grace::Asker asker = Grace::Asker::kEnd);
  void leave_unfinished();
  void quit();

  // The program could not start on this node, which had just come in.
  struct Doubt {
    std::string why;
    Time until;  // the old members have had the time to try
  };

  Policy policy_;
  Crashes crashes_;
  Retries retries_;
  Suspicion suspicion_;
  Grace grace_;
  Phase phase_ = Phase::kWaiting;
  World world_;
  uint64_t worlds_ = 0;            // that this launcher has started
  Ending ending_;                  // the weightiest that this world has had here
  std::optional<Ending> excused_;  // a failure of that world that was put down to an outage
  std::set<uint32_t> spent_;       // its ranks that have aborted, or lost a connection
  bool lost_files_ = false;        // in /dev/shm
  bool job_held_ = false;
  bool kept_ = false;               // a checkpoint in memory, since the last meeting
  bool lost_touch_ = false;         // their present stop is an outage
  Time doubtful_until_;             // the aftermath of that
  Time unsettled_until_;            // that of Flapped, in whichever world
  std::optional<Time> held_until_;  // no rank of an earlier world runs after this
  bool follows_own_ = false;        // every such rank is known to be gone already
  bool has_swapped_ = false;  // the world has been moved off a suspect node, with no progress since
  bool has_given_up_ = false;   // on the world, whose end is on its way to the log
  bool released_ = false;       // the ranks may have started
  Time leased_until_;           // as of the last Tick, which is all that the LeaseGuard knows
  Duration unleased_for_{};     // since the last lease, with ranks and no hold
  Duration stalled_for_{};      // the same, since the node was last without a majority
  bool confirmed_ = false;      // their world, since they were last stopped
  bool has_newcomers_ = false;  // some world has had, and they may still be new
  std::optional<Doubt> doubt_;
  std::optional<Time> signal_due_;  // SIGTERM has killed a rank, and may be on its way to us
  std::optional<RanksGone> gone_;   // put off until that is known
  // A node was swapped out of the last world, since the program could not start there.
  bool follows_failed_start_ = false;
  std::set<int64_t> checkpoints_;  // that worlds have begun with
  bool in_first_world_ = false;    // of the job, this launcher had a part
  bool has_run_ = false;           // ranks of an earlier world did, here
  bool asked_ = false;             // by a signal, to leave
  bool winding_down_ = false;      // the ranks have had SIGTERM for another node's sake
  // The launcher has had SIGTERM, which its ranks ignore. So it stays to see if they finish.
  bool stays_for_finish_ = false;
  bool job_over_ = false;
  bool finishing_ = false;  // the job has succeeded, and ranks may take their time over results
  std::optional<int> exit_status_;  // once the node is leaving
  Clocks clocks_;
  Time started_;
  Duration killed_for_{};  // of running time
  std::vector<Effect> effects_;
};

}  // namespace pset::launch
