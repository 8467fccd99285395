// The order of a launcher's exit, from the moment at which a world's ranks are gone: facts in,
// steps out. It reads no clock and makes no system call.
//
// - A seal can be committed only while the node is in the world. So its slots leave the job only
//   when no world's ranks, here or on other nodes, are saving any more.
// - A spare fetches its checkpoint only once the node is out of the world. So the handover follows.
// - The last flush must have the last commit. So it is waited for once all seals are settled.
// - A world makes its last report after that flush, since the job's status waits for the report.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "launch/policy/group_lifecycle.hpp"

namespace pset::launch {

// A world passes through these in order. One that quits alone begins with kSettling.
enum class WorldStep : uint8_t {
  kRunning,
  kSaving,      // other nodes' ranks may be saving their state, or ours have a seal open
  kAwaitsNode,  // until the node has left the job
  kSettling,    // the last seal of a job that is over
  kFlushing,    // while the node hands its copies over, and flushes
  kAwaitsLeavers,
  kDone
};

// So does the node.
enum class NodeStep : uint8_t {
  kStays,
  kAwaitsWorlds,  // it is to leave, and its slots are still in the job
  kAwaitsSeals,   // its slots have left
  kHandingOver,
  kFlushing,
  kAwaitsLeavers,
  kDone
};

// Of a world whose Machine has quit. Each of the last four is needed only in the step that it
// names.
struct WorldExitFacts {
  std::string name;
  Quit quit;
  bool quits_alone = false;   // the world has ended or moved on, which is nothing to the node
  bool owes_requeue = false;  // kSaving: the log has yet to hear of a rank's 75
  bool is_saving = false;     // kSaving
  bool is_settling = false;   // kSettling
  bool has_leavers = false;   // kAwaitsLeavers: ranks that have left the job still run
};

struct ExitFacts {
  Time now;
  size_t running = 0;                  // worlds whose Machine has not quit
  std::vector<WorldExitFacts> worlds;  // the others, until they are done
  bool has_job_ended = false;
  bool is_job_concluded = false;
  Duration out_of_touch_for{};
  bool holds_last_copy = false;  // needed only in NodeStep::kHandingOver
  bool owes_flush = false;       // needed only in NodeStep::kFlushing
};

struct WorldEnters {
  std::string name;
  WorldStep step = WorldStep::kRunning;
};

struct NodeEnters {
  NodeStep step = NodeStep::kStays;
};

// One world's ranks may take a long grace, and no other world can start here meanwhile. So all
// slots leave now, but those of worlds that are before kAwaitsNode. It comes in each step from then
// on.
struct WithdrawSlots {};

// The launcher goes although it owes a flush. NodeStep::kAwaitsLeavers follows.
struct GiveUpFlush {
  std::string_view why;
};

using ExitEffect = std::variant<WorldEnters, NodeEnters, WithdrawSlots, GiveUpFlush>;

class ExitOrder {
 public:
  // A node that can't be heard for `process_timeout` loses its slots anyway.
  ExitOrder(const Policy& policy, bool has_many_worlds, Duration process_timeout);

  // The node is to leave, whether or not any world has quit. Only the first call counts.
  void note_quit(const Quit& quit);
  // The user wants the launcher gone at once. That ends the waits of whatever has quit by now, but
  // not those for running processes.
  void interrupt();
  // Each world and the node take one step at most, since the next step needs other facts. So call
  // it again at once if any has.
  [[nodiscard]] std::vector<ExitEffect> step(const ExitFacts& facts);

  [[nodiscard]] NodeStep node_step() const { return step_; }
  // Once the node is to leave.
  [[nodiscard]] const std::optional<Quit>& quit() const { return quit_; }

 private:
  struct WorldExit {
    WorldStep step = WorldStep::kSaving;
    Time until;  // the limit of that step
    bool is_interrupted = false;
  };

  void note_world(Time now, const WorldExitFacts& world);
  [[nodiscard]] bool must_stay(const WorldExit& exit, const WorldExitFacts& world,
                               const ExitFacts& facts) const;
  [[nodiscard]] bool must_node_stay(const ExitFacts& facts) const;
  [[nodiscard]] bool has_world_before(WorldStep step, const ExitFacts& facts) const;
  // Empty while the flush is to be waited for.
  [[nodiscard]] std::string_view excuse_for_flush(const ExitFacts& facts) const;

  Duration longest_wait_;
  std::optional<Duration> time_to_withdraw_;
  Duration process_timeout_;
  std::map<std::string, WorldExit> worlds_;
  std::optional<Quit> quit_;
  NodeStep step_ = NodeStep::kStays;
  Time entered_;  // that step
  bool is_interrupted_ = false;
};

}  // namespace pset::launch
