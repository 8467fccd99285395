#include "stage.hpp"

#include <cstdlib>
#include <iostream>

#include "sim/violation.hpp"

namespace pset::sim {

Stage::Stage(const Shape& shape, const Layout& layout)
    : cluster(1, shape, std::getenv("PSET_SIM_TRACE") != nullptr ? &std::cout : nullptr) {
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  cluster.init(0, layout);
  settle();
}

Process& Stage::attach(Machine machine, uint32_t rank, pset_role role) {
  Process& process = population.start_program(machine).open(rank, role);
  const Answer answer = call(process, JoinCall{});
  require(answer.status == PSET_OK, "an attach failed: {}", answer.message);
  return process;
}

std::vector<Process*> Stage::attach_ranks(uint32_t count) {
  std::vector<Process*> ranks;
  for (uint32_t rank = 0; rank < count; ++rank)
    ranks.push_back(&attach(rank % cluster.size(), rank));
  settle();
  return ranks;
}

Pending Stage::start(Process& process, Call call, Duration timeout) {
  auto pending = std::make_shared<std::optional<Answer>>();
  process.call(std::move(call), timeout, [pending](const Answer& answer) { *pending = answer; });
  return pending;
}

Answer Stage::finish(const Pending& pending) {
  require(eventually([&] { return pending->has_value(); }), "a call got no answer");
  return pending->value_or(Answer{PSET_PENDING});
}

Answer Stage::call(Process& process, Call call, Duration timeout) {
  return finish(start(process, std::move(call), timeout));
}

Answer Stage::publish(Process& process, const PublishCall& change) {
  Answer answer = call(process, change);
  for (int tries = 0; tries < 10; ++tries) {
    if (answer.status != PSET_UNKNOWN && answer.status != PSET_NO_QUORUM) break;
    run_for(500ms);
    answer = call(process, change);
  }
  return answer;
}

bool Stage::eventually(const std::function<bool()>& done, Duration limit) {
  return cluster.timeline().run_until(done, limit, 500us);
}

void Stage::settle() {
  std::optional<std::string> reason;
  const bool settled = eventually([&] {
    reason = cluster.disagreement();
    if (!reason) reason = population.disagreement();
    return !reason;
  });
  require(settled, "the job does not settle: {}", reason.value_or(""));
}

void Stage::at_step(uint32_t steps, Timeline::Action action) {
  cluster.on_moment = [this, left = int64_t{steps}, action = std::move(action)](Moment,
                                                                                Machine) mutable {
    if (left-- == 0) cluster.timeline().after(0s, action);
  };
}

void Stage::power_off(Machine machine) { population.power_off(machine); }

void Stage::kill_daemon(Machine machine) { daemon(machine).crash(Daemon::Exit::kKilled); }

void Stage::restart_all_daemons() {
  for (Daemon& daemon : cluster.daemons()) daemon.crash(Daemon::Exit::kPowerLost);
  for (Daemon& daemon : cluster.daemons()) daemon.start();
  settle();
}

Machines Stage::followers(bool relaying) const {
  const std::optional<Machine> leader = cluster.coordinator();
  return cluster.select([&](const Daemon& daemon) {
    return daemon.running() && daemon.machine() != leader &&
           (daemon.status().children > 0) == relaying;
  });
}

uint64_t Stage::version(const std::string& name) const {
  return cluster.sets().last_version(name).value;
}

std::vector<uint32_t> Stage::members(const std::string& name) const {
  return cluster.sets().committed({name, Version(version(name))}).members;
}

PublishCall change(Edit edit) { return {std::make_shared<Submission>(Publish{{std::move(edit)}})}; }

PublishCall create(const std::string& name, const std::vector<uint32_t>& members) {
  return change({.set = {name}, .members = to_runs(members)});
}

Layout ocean_of(uint32_t ranks) { return {.sets = {{"ocean", {{0, ranks, 1}}}}}; }

}  // namespace pset::sim
