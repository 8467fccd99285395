// What comes before a world's ranks start on this node: the pause of a retry, the health check,
// room for the world's files, and the swap of a suspect node. A node that can't be swapped runs its
// ranks all the same. In place, ranks start before they have a world, so the swap waits until they
// are in one. A node that holds up its world by its own trouble asks for a spare in its place, and
// leaves the job after --stall.
#pragma once

#include <deque>

#include "base/running_timer.hpp"
#include "launch/environment/shm_folder.hpp"
#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/supervision_client.hpp"
#include "os/background_call.hpp"
#include "os/shell_command.hpp"

namespace pset::launch {

class Gate {
 public:
  Gate(const Plan& plan, const Scratch& scratch, Output& output, std::deque<Event>& events)
      : plan_(plan), scratch_(scratch), output_(output), events_(events) {}

  void begin(const World& world, const StartRanks& start, Time now);
  // The ranks have failed to start. MustStay follows if no spare takes this node's place.
  void step_aside(const World& world, const GiveWay& how);
  // In place: our ranks are in this world.
  void note_world(const SetName& world) { swap_.world = world; }
  // The world is over here.
  void cancel();
  void serve(Time now);
  // For so long no further rank has started, though it was free to.
  void note_slow_start(Time now, Duration time);
  // The end of the ranks' lease.
  void note_lease(Time now, Time until, SupervisorLink& daemon);
  // A write to its file has lasted for --stall.
  [[nodiscard]] bool does_output_hang(Time now);
  [[nodiscard]] int descriptor() const { return check_ ? check_->descriptor() : -1; }
  [[nodiscard]] bool is_open() const {
    return step_ == Step::kOpen || (step_ == Step::kSwap && plan_.in_place);
  }

 private:
  enum class Step : uint8_t { kShut, kPause, kRoom, kCheck, kSwap, kOpen, kAside };
  struct SwapAnswer {
    Result<> swapped;
    bool has_empty_node = false;  // the job had, just before; it may yet bring spares
  };

  void await_room(Time now);
  void give_way(Time now, std::string_view awaited, std::string_view reason, Unfit::Scope scope);
  void leave_after_stall(Duration waited, std::string_view reason, Unfit::Scope scope);
  void check_health(Time now);
  void swap(Time now);

  const Plan& plan_;
  const Scratch& scratch_;
  Output& output_;
  std::deque<Event>& events_;
  Step step_ = Step::kShut;
  Time paused_until_;
  Time give_way_at_;
  RunningTimer timer_{plan_.policy.longest_nap()};
  Duration without_room_{};
  Time spares_due_ = kNever;  // those that were started with this launcher have attached by then
  Swap swap_;                 // with no reason if the node is not suspect
  std::optional<Hook> check_;
  Errand<SwapAnswer> request_;
  Errand<Result<>> giving_way_;
  std::string_view told_of_;  // what the ranks wait for
  Time asked_at_;
  Duration unleased_for_{};  // and yet in touch
};

}  // namespace pset::launch
