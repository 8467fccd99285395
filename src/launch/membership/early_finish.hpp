// Lets a world finish though it loses nodes whose ranks have finished.
//
// A launcher whose ranks have finished before the others' says so in the log. If such a node is
// then replaced, the log keeps the world current, and the other ranks run on. The planner holds
// back the new version's meeting meanwhile, and ends the world once every node has finished. Any
// other end of a node's ranks ends the attempt in the log, and lets that meeting hold.
#pragma once

#include "launch/membership/membership.hpp"
#include "local/supervision_client.hpp"

namespace pset::launch {

// For restarted worlds. It takes the place of Membership::arrive().
class EarlyFinish {
 public:
  // `world` is always the last that was started.
  EarlyFinish(const Plan& plan, const World& world, SupervisorLink& daemon)
      : plan_(plan), world_(world), daemon_(daemon) {}

  // Forgets the last world. Call it as each one begins.
  void begin() { ended_.reset(); }
  // The ranks are gone. A finish that `is_in_doubt` counts only if the whole world meets on it.
  void arrive(Time now, const Ending& ending, bool is_in_doubt, Membership& membership);
  // `is_all_saved` says that the ranks' output is written, and that their last checkpoint in memory
  // is settled.
  void serve(Time now, bool is_all_saved);

  // While this holds, only the log's word ends the world, and a new version does not.
  [[nodiscard]] bool outlives_versions() const;
  // The world has lost a node, and goes on.
  [[nodiscard]] bool lacks_nodes() const;
  [[nodiscard]] bool has_finished() const { return ended_ && ended_->has_finished; }
  [[nodiscard]] bool is_dispensable() const {
    return ended_ && ended_->told == RanksEnded::How::kDispensable;
  }

 private:
  struct Ended {
    bool has_finished = false;  // beyond doubt
    Time tell_at;
    std::optional<RanksEnded::How> told;   // as far as the log is known to have it
    std::optional<RanksEnded::How> asked;  // by `request`
    Errand<Result<>> request;
  };

  [[nodiscard]] const WorldState& logged() const { return daemon_.notice().state_of(plan_.set); }
  [[nodiscard]] bool is_current() const;
  [[nodiscard]] std::optional<RanksEnded::How> news(const Ended& ended, bool is_all_saved) const;
  void tell(Time now, Ended& ended, bool is_all_saved);

  const Plan& plan_;
  const World& world_;
  SupervisorLink& daemon_;
  std::optional<Ended> ended_;
};

}  // namespace pset::launch
