#include "launch/world/speed_watch.hpp"

#include "base/hash.hpp"
#include "local/unix_socket.hpp"

namespace pset::launch {

SpeedWatch::SpeedWatch(const Plan& plan, const World& world, const Crew& crew, Time now)
    : plan_(plan),
      crew_(crew),
      world_(world.set),
      // A core's clock depends on how many others are busy, and on the instructions that they run.
      role_(hash_number(world.local.size(), world.local[0].program)),
      tick_(plan.watch.slow_window / SpeedJudge::kWindow),
      sample_from_(tick_ == Duration() || world.ranks_by_node().size() < 2 ? kNever : now + tick_),
      judge_(world.self, world.node_of(world.local[0].rank), world.ranks_by_node().size()) {
  for (const LocalRank& rank : world.local) {
    positions_.push_back(plan.in_place ? rank.slot : positions_.size());
    cpus_.push_back(plan.in_place ? plan.binder.cpus_for(rank.slot, plan.slots) : rank.cpus);
  }
}

void SpeedWatch::serve(Time now, const SupervisorLink& daemon, bool held_up) {
  const WorldState& state = daemon.notice().state_of(world_.name);
  if (state.set != world_ || !state.current || daemon.notice().ended) return sampler_.reset();
  if (now < sample_from_) return;
  if (!sampler_) sampler_.emplace(tick_, cpus_, role_, subjects(daemon));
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
  request_.try_start([dir = plan_.dir, request = admin::Submit{WorldNote{world_, *note}}] {
    return admin::call(dir, request);
  });
}

SpeedSampler::Subjects SpeedWatch::subjects(const SupervisorLink& daemon) const {
  SpeedSampler::Subjects subjects{.daemon = same_user_peer(daemon.descriptor()).value_or(0),
                                  .clock_offset = daemon.notice().clock_offset};
  for (const size_t position : positions_) subjects.programs.push_back(crew_.program_of(position));
  return subjects;
}

}  // namespace pset::launch
