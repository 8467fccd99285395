// A coupled model's ranks and spares, and random calls from them.
#pragma once

#include "sim/actor.hpp"
#include "sim/population.hpp"

namespace pset::sim {

class Workload {
 public:
  Workload(Cluster& cluster, Population& population);

  [[nodiscard]] const Layout& layout() const { return layout_; }
  void begin();
  // No more random calls; the ranks go on rebuilding.
  void stop() { active_ = false; }
  // Starts spares in place of the machine's dead programs.
  void refill(Machine machine);

  // A new observer publishes, then asks for 'latest', each until it works. The function that is
  // returned tells whether both have.
  [[nodiscard]] std::function<bool()> probe(Machine machine);
  void end_job(Machine machine);
  // Names a rank that has not been given the current view, or has not rebuilt although it could.
  [[nodiscard]] std::optional<std::string> unfinished() const;

 private:
  void start_program(Machine machine);
  void plod(Actor& actor, Time step_ends);
  void act();
  void meet_at_checkpoint();
  void act_alone(Actor& actor);
  void submit(Actor& actor, const Call& call);
  void insist(Process& process, const Call& call, const Timeline::Action& then);
  void observe(Machine machine, const std::function<void(Process&)>& then);
  [[nodiscard]] Edit draw_edit();
  [[nodiscard]] SetName draw_version();
  [[nodiscard]] Duration draw_timeout();

  Cluster& cluster_;
  Population& population_;
  Random& random_;
  uint32_t programs_per_machine_;
  uint32_t ranks_per_program_;
  Duration longest_gap_;
  bool checking_;          // ranks stop when they are out of touch
  double share_watchful_;  // of the actors
  double share_offering_;
  Layout layout_;
  Random pace_;             // a stream of its own, for long steps
  double share_plodding_;   // of the programs
  double share_following_;  // of the actors
  std::deque<Actor> actors_;
  uint32_t next_rank_ = 0;
  uint32_t probes_ = 0;
  bool active_ = false;
};

}  // namespace pset::sim
