// A simulated job that a test scripts step by step. Every check of the random runs is on, so a
// script only has to state what is special to it.
#pragma once

#include <gmock/gmock.h>

#include "sim/operator.hpp"
#include "sim/population.hpp"

namespace pset::sim {

// The answer of a call that has been started, once it has come.
using Pending = std::shared_ptr<std::optional<Answer>>;

class Stage {
 public:
  // Starts every daemon and begins the job. Set PSET_SIM_TRACE to see each event.
  Stage(const Shape& shape, const Layout& layout);
  explicit Stage(uint32_t nodes) : Stage({.nodes = nodes}, {.sets = {{"ocean", {{0, 1, 1}}}}}) {}

  // Each is a program of its own, and has attached on return.
  Process& attach(Machine machine, uint32_t rank, pset_role role = PSET_ROLE_LAYOUT);
  Process& observer(Machine machine) { return attach(machine, 0, PSET_ROLE_OBSERVER); }
  // Ranks 0 to count - 1, dealt out over the machines.
  std::vector<Process*> attach_ranks(uint32_t count);

  Pending start(Process& process, Call call, Duration timeout = kForever);
  Answer finish(const Pending& pending);
  Answer call(Process& process, Call call, Duration timeout = kForever);
  // Publishes one change, again and again while its fate is open or there is no quorum.
  Answer publish(Process& process, const PublishCall& change);

  void run_for(Duration span) { cluster.timeline().run_for(span); }
  [[nodiscard]] bool eventually(const std::function<bool()>& done, Duration limit = 10s);
  // Runs until all daemons and processes agree, and throws if that takes over ten seconds.
  void settle();
  // Acts once, just after the daemons together have passed so many further Moments.
  void at_step(uint32_t steps, Timeline::Action action);

  void power_off(Machine machine);
  void kill_daemon(Machine machine);
  void restart_all_daemons();
  [[nodiscard]] Daemon& daemon(Machine machine) { return cluster.daemon(machine); }
  [[nodiscard]] Machine coordinator() const { return cluster.coordinator().value(); }
  // Of the running daemons but the coordinator.
  [[nodiscard]] Machines relays() const { return followers(true); }
  [[nodiscard]] Machines leaves() const { return followers(false); }

  [[nodiscard]] uint64_t version(const std::string& name) const;
  [[nodiscard]] std::vector<uint32_t> members(const std::string& name) const;

  Cluster cluster;
  Population population{cluster};
  Operator staff{cluster};

 private:
  [[nodiscard]] Machines followers(bool relaying) const;
};

[[nodiscard]] PublishCall change(Edit edit);
[[nodiscard]] PublishCall create(const std::string& name,
                                 const std::vector<uint32_t>& members = {});
// One set, "ocean", of the first ranks. The process with rank r has the id r + 1.
[[nodiscard]] Layout ocean_of(uint32_t ranks);

}  // namespace pset::sim
