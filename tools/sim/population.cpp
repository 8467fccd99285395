#include "sim/population.hpp"

#include "sim/violation.hpp"

namespace pset::sim {

Population::Population(Cluster& cluster) : cluster_(cluster) {
  cluster_.on_change = [this](const Change& change) { check(change); };
}

Program& Population::start_program(Machine machine) {
  Program& program = programs_.emplace_back(cluster_, machine, programs_.size());
  by_machine_.emplace(machine, &program);
  return program;
}

std::vector<Program*> Population::on(Machine machine) const {
  std::vector<Program*> live;
  for (auto [item, end] = by_machine_.equal_range(machine); item != end; ++item) {
    if (item->second->alive()) live.push_back(item->second);
  }
  return live;
}

Program* Population::any_on(Machine machine) const {
  const std::vector<Program*> live = on(machine);
  return live.empty() ? nullptr : cluster_.random().pick(live);
}

void Population::kill_processes(Machine machine) {
  for (Program* program : on(machine)) program->kill();
}

void Population::power_off(Machine machine) {
  cluster_.daemon(machine).reboot();
  kill_processes(machine);
}

void Population::pause_processes(Machine machine) {
  for (Program* program : on(machine)) program->pause();
}

void Population::resume_processes(Machine machine) {
  for (Program* program : on(machine)) program->resume();
}

void Population::stall_processes(Machine machine) {
  for (Program* program : on(machine)) program->stall();
}

std::optional<ProcessId> Population::member(
    const std::function<bool(const Program&)>& wanted) const {
  for (const auto& [process, seat] : cluster_.sets().processes()) {
    if (wanted(*owners_.at(process))) return process;
  }
  return std::nullopt;
}

std::optional<std::string> Population::disagreement() const {
  const SetModel& truth = cluster_.sets();
  if (const auto dead = member(std::not_fn(&Program::alive))) {
    return fmt::format("dead p{} is in the job", dead->value);
  }
  for (const Program& program : programs_) {
    // A retired daemon has exited, and its processes can only find it unreachable.
    if (!program.alive() || !cluster_.daemon(program.machine()).running()) continue;
    const Session& session = program.client().session();
    for (const Process& process : program.processes()) {
      if (process.in() != truth.live(process.id())) {
        return fmt::format("p{} is wrong about being in the job", process.id().value);
      }
      if (process.in() && session.replica.view().epoch() != truth.epoch()) {
        return fmt::format("p{} does not hold the current view", process.id().value);
      }
    }
  }
  return std::nullopt;
}

void Population::check(const Change& change) {
  if (change.layout) meeting_limit_ = change.layout->meeting_limit;
  for (const Attached& attached : change.attached.rows()) {
    owners_[attached.process] = &programs_.at(std::stoul(attached.contact));
  }
  if (change.drain && change.drain->drained) {
    change.drain->nodes().for_each([&](NodeId seat) {
      drained_.insert(machine_at(cluster_.ledger().roster().host(seat).address));
    });
  }
  for (const Departed& departed : change.departed) {
    for (const uint32_t id : expand(departed.processes)) {
      check_eviction(ProcessId(id), departed.cause);
      const bool for_silence =
          departed.cause == Cause::kFrozen || departed.cause == Cause::kNodeSilent;
      require(!for_silence || !cluster_.held() || change.hold,
              "p{} is evicted for silence during a hold", id);
    }
  }
  for (const Met& met : change.met) check_meeting(met);
}

void Population::check_eviction(ProcessId process, Cause cause) const {
  if (cause == Cause::kLeft || cause == Cause::kRejoined || cause == Cause::kNeverCame) return;
  const Program& program = *owners_.at(process);
  cluster_.timeline().trace("job", "p{} on n{} is evicted: {}", process.value, program.machine(),
                            to_string(cause));
  if (cause == Cause::kDrained) {
    return require(drained_.contains(program.machine()), "p{} is drained, but n{} never was",
                   process.value, program.machine());
  }
  if (cause == Cause::kMissedMeeting) {
    return require(meeting_limit_ > 0s, "p{} missed a meeting that had no limit", process.value);
  }
  require(cause != Cause::kNodeRebooted || !program.alive(), "live p{} is said to have rebooted",
          process.value);
  require(all_excused_ || program.harmed() || excused_.contains(program.machine()),
          "false eviction of p{} on n{}", process.value, program.machine());
}

void Population::check_meeting(const Met& met) const {
  int64_t least = PSET_NO_VALUE;
  for (const uint32_t member : cluster_.sets().committed(met.set).members) {
    const Visit* visit = visit_of(ProcessId(member), met);
    if (!visit && has_offered(ProcessId(member), met)) continue;
    require(visit, "meeting {} of {}@{} held without p{}", met.meeting, met.set.name,
            met.set.version.value, member);
    least = std::min(least, visit->value);
  }
  if (least == PSET_NO_VALUE) least = cluster_.sets().committed(met.set).meetings.back().kept;
  require(met.value == least, "a meeting's value is {}, but the least given was {}", met.value,
          least);
}

bool Population::has_offered(ProcessId member, const Met& met) const {
  return met.meeting == 1 &&
         std::ranges::any_of(owners_.at(member)->processes(), [&](const Process& process) {
           return process.id() == member &&
                  process.attachment().attendance.offered() == met.set.name;
         });
}

const Visit* Population::visit_of(ProcessId member, const Met& met) const {
  for (const Process& process : owners_.at(member)->processes()) {
    if (process.id() != member) continue;
    const Visit* visit = process.attachment().attendance.find(met.set.name);
    if (visit && visit->set == met.set && visit->meeting == met.meeting) return visit;
  }
  return nullptr;
}

}  // namespace pset::sim
