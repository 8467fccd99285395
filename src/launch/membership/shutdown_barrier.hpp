// Keeps a signalled launcher in its world while other nodes' ranks may be saving their state.
//
// A launcher that leaves ends the world: launchers that have had no signal kill their ranks, and no
// checkpoint can be committed. So launchers pass two fences first: one when they are signalled, and
// one when their ranks are gone. If the first does not hold within the node timeout, the log passes
// the signal on to the other nodes' ranks, whose launchers stay in the job. Those pass both fences
// too.
#pragma once

#include "directory/world_state.hpp"
#include "fence/client.hpp"
#include "launch/policy/options.hpp"
#include "os/background_call.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class JointExit {
 public:
  explicit JointExit(const Plan& plan) : plan_(plan) {}

  // Forgets the last world. Call it as each one begins.
  void begin();
  // True once, if the log says that the world is to wind down and no signal has come here.
  [[nodiscard]] bool serve(Time now, const World& world, const WorldState& logged);
  // For each signal that asks the launcher to leave. A later SIGINT ends the wait.
  void note_signal(Time now, int signal, const World& world);
  // A signal here is not passed on to this world's other nodes.
  void keep_signal_here() { world_.may_pass_on = false; }
  void note_ranks_gone();
  void watch(Poller& poller);

  [[nodiscard]] bool awaits_others(Time now) const { return fence_ && now < deadline_; }

 private:
  struct WorldExit {
    bool has_joined = false;
    bool may_pass_on = true;
    bool have_all_joined = false;  // the first fence has held
    bool are_ranks_gone = false;   // on this node
  };

  void join(Time now, const World& world);
  void enter_fence();
  void take_result(Time now);

  const Plan& plan_;
  std::optional<fence::Client> fence_;  // until the second has held, or either has failed
  Time deadline_;
  Errand<Result<>> request_;
  bool is_signalled_ = false;
  WorldExit world_;
};

}  // namespace pset::launch
