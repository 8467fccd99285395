#include "launch/world/speed_watch.hpp"

#include "base/hash.hpp"
#include "local/unix_socket.hpp"

namespace pset::launch {

SpeedWatch::SpeedWatch(const Plan& plan, const World& world, const Crew& crew, Time now)
    : plan_(plan),
      world_(world),
      crew_(crew),
      tick_(plan.watch.slow_window / SpeedJudge::kWindow),
      sample_from_(tick_ == Duration() || world.ranks_by_node().size() < 2 ? kNever : now + tick_),
      judge_(world.self, world.node_of(world.local[0].rank), world.ranks_by_node().size()) {}

void SpeedWatch::serve(Time now, const SupervisorLink& daemon, bool held_up) {
  const WorldState& state = daemon.notice().state_of(world_.set.name);
  if (state.set != world_.set || !state.current || daemon.notice().ended) return sampler_.reset();
  if (now < sample_from_) return;
  if (!sampler_) start_sampling(daemon);
  // Under pset hold, an operator may stop a rank on purpose.
  was_held_up_ = was_held_up_ || held_up || daemon.notice().held;
  const std::optional<SpeedSample> sample = sampler_->take();
  if (!sample) return;
  sampler_->follow(subjects(daemon));
  std::ignore = request_.take();
  if (std::exchange(was_held_up_, false)) return;
  const std::optional<SpeedNote> note = judge_.step(*sample, state.speeds);
  if (!note || request_.is_out()) return;
  // A want of threads must not end the launcher for this.
  request_.try_start([dir = plan_.dir, request = admin::Submit{WorldNote{world_.set, *note}}] {
    return admin::call(dir, request);
  });
}

SpeedSampler::Subjects SpeedWatch::subjects(const SupervisorLink& daemon) const {
  SpeedSampler::Subjects subjects{.daemon = same_user_peer(daemon.descriptor()).value_or(0),
                                  .clock_offset = daemon.notice().clock_offset};
  for (size_t position = 0; position < world_.local.size(); ++position) {
    subjects.programs.push_back(
        crew_.program_of(plan_.in_place ? world_.local[position].slot : position));
  }
  return subjects;
}

// A core's clock depends on how many others are busy, and on the instructions that they run.
void SpeedWatch::start_sampling(const SupervisorLink& daemon) {
  std::vector<Cpus> cpus;
  for (const LocalRank& rank : world_.local) {
    cpus.push_back(plan_.in_place ? plan_.binder.cpus_for(rank.slot, plan_.slots) : rank.cpus);
  }
  const uint64_t role = hash_number(world_.local.size(), world_.local[0].program);
  sampler_.emplace(tick_, std::move(cpus), role, subjects(daemon));
}

}  // namespace pset::launch
