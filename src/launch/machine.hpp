// Every decision of a launcher: events in, effects out. It reads no clock and makes no system call.
//
// Whatever ends a world, the launcher kills and reaps its ranks, and then meets the others on a
// newer version, bringing its Ending. So a meeting that holds shows that no rank of the old world
// runs on any member. If it also has the old world's shape, every launcher is still alive, and a
// failure can't have been caused by a lost node. No timer takes part in that judgement.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "launch/crashes.hpp"
#include "launch/ending.hpp"
#include "launch/world.hpp"

namespace pset::launch {

// ---- Events ----

// A meeting has held, with some of our slots.
struct Met {
  World world;
  Ending least;
  std::string culprit;  // the name of least.rank: "rank 5 (atmosphere/1 on node 2)"
};

// How far a rank has come with MPI.
enum class Stage : uint8_t { kUnknown, kLoaded, kInitialized, kFinalized };

// Not for a rank that KillRanks killed.
struct RankExited {
  uint32_t rank = 0;
  int status = 0;  // 128 + the signal, if one killed it
  Stage stage = Stage::kUnknown;
};

// Any other trouble with a rank.
struct RankFailed {
  Ending::Kind kind = Ending::Kind::kAborted;
  uint32_t rank = 0;
  int status = 1;
};

// No rank is left, nor anything that one started.
struct RanksGone {};

// What the node knows of the running world's version.
struct Checked {
  pset_state state = PSET_STATE_UNCHANGED;
};

// The answer to Confirm: a majority says that the version is still the latest.
struct Confirmed {};

struct JobEnded {
  int status = 0;
  std::string message;
};

// The node can't take part any more.
struct Unfit {
  std::string why;
};

struct Signalled {
  int signal = 0;
};

// Comes at least every kTickInterval while the launcher runs.
struct Tick {};
constexpr Duration kTickInterval = std::chrono::milliseconds(100);

using Event = std::variant<Met, RankExited, RankFailed, RanksGone, Checked, Confirmed, JobEnded,
                           Unfit, Signalled, Tick>;

// ---- Effects ----

// Those of Machine::world().
struct StartRanks {};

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

struct EndJob {
  End end;
};

struct Say {
  std::string text;
};

struct Quit {
  int status = 0;
};

using Effect = std::variant<StartRanks, SignalRanks, KillRanks, Arrive, Confirm, EndJob, Say, Quit>;

struct Policy {
  uint32_t max_crashes = 5;
  Duration grace = std::chrono::seconds(10);  // from a request to stop until SIGKILL
  // A launcher that has not run for this long may have been replaced.
  Duration ride_through = std::chrono::milliseconds(500);
  bool tells_end = true;
};

struct Clocks {
  Time now;
  Duration wall_time{};
};

class Machine {
 public:
  // A node whose ranks outlive SIGKILL for this long is given up, so that the others can go on.
  static constexpr Duration kTimeToDie = std::chrono::seconds(60);

  explicit Machine(const Policy& policy) : policy_(policy), crashes_(policy.max_crashes) {}

  [[nodiscard]] std::vector<Effect> step(const Clocks& clocks, Event event);

  // The last that was started.
  [[nodiscard]] const World& world() const { return world_; }

 private:
  enum class Phase : uint8_t {
    kWaiting,   // for a meeting, with no ranks
    kRunning,   // until all have exited
    kStopped,   // the ranks are, until a majority confirms their world
    kAsked,     // the ranks have been asked to exit
    kKilling,   // until all are gone
    kDeciding,  // the job's end is on its way to the log
    kOver
  };

  void on(Met& met);
  void on(const RankExited& exited);
  void on(const RankFailed& failed);
  void on(RanksGone);
  void on(Checked checked);
  void on(Confirmed);
  void on(const JobEnded& ended);
  void on(const Unfit& unfit);
  void on(Signalled signalled);
  void on(Tick);

  [[nodiscard]] bool has_same_members(const World& next) const;
  [[nodiscard]] bool is_newcomer() const;
  [[nodiscard]] bool has_ranks() const;
  [[nodiscard]] bool is_spokesman() const;
  [[nodiscard]] std::optional<End> judge(const Met& met);
  void note(Ending::Kind kind, uint32_t rank = 0, int status = 0);
  void stop_ranks();
  void kill_ranks();
  void leave(int status, int signal);
  void quit();

  Policy policy_;
  Crashes crashes_;
  Phase phase_ = Phase::kWaiting;
  World world_;
  uint64_t worlds_ = 0;  // that this launcher has started
  Ending ending_;        // the weightiest that this world has had here
  std::optional<int> exit_status_;
  Clocks clocks_;
  Time started_;
  Duration in_phase_{};  // of running time, in kAsked and kKilling
  std::vector<Effect> effects_;
};

}  // namespace pset::launch
