// What comes before a world's ranks start on this node: the pause of a retry, the health check,
// room for the world's files, and the swap of a suspect node. A node that can't be swapped runs its
// ranks all the same. In place, ranks start before they have a world, so the swap waits until they
// are in one.
#pragma once

#include "launch/errand.hpp"
#include "launch/hook.hpp"
#include "launch/output.hpp"
#include "launch/plan.hpp"
#include "launch/scratch.hpp"

namespace pset::launch {

class Gate {
 public:
  Gate(const Plan& plan, const Scratch& scratch, Output& output)
      : plan_(plan), scratch_(scratch), output_(output) {}

  void begin(const World& world, const StartRanks& start, Time now);
  // In place: our ranks are in this world.
  void note_world(const SetName& world) { swap_.world = world; }
  // The world is over here.
  void cancel();
  void serve(Time now);
  [[nodiscard]] int descriptor() const { return check_ ? check_->descriptor() : -1; }
  [[nodiscard]] bool is_open() const {
    return step_ == Step::kOpen || (step_ == Step::kSwap && plan_.in_place);
  }

 private:
  enum class Step : uint8_t { kShut, kPause, kRoom, kCheck, kSwap, kOpen };

  void await_room(Time now);
  void check_health(Time now);
  void swap(Time now);

  const Plan& plan_;
  const Scratch& scratch_;
  Output& output_;
  Step step_ = Step::kShut;
  Time paused_until_;
  Time room_due_;
  Time spares_due_ = kNever;  // those that were started with this launcher have attached by then
  Swap swap_;                 // with no reason if the node is not suspect
  std::optional<Hook> check_;
  Errand<Result<>> request_;
  Errand<Result<>> room_request_;
  bool told_of_room_ = false;
};

}  // namespace pset::launch
