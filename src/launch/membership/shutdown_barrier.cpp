#include "launch/membership/shutdown_barrier.hpp"

#include <csignal>

#include "launch/membership/async_calls.hpp"
#include "wire/stream.hpp"

namespace pset::launch {

void JointExit::begin() {
  fence_.reset();
  world_ = {};
}

bool JointExit::serve(Time now, const World& world, const WorldState& logged) {
  if (logged.set != world.set || !logged.current) return false;
  if (logged.is_winding_down() && !world_.has_joined) {
    join(now, world);
    return true;
  }
  const bool is_overdue = fence_ && !world_.have_all_joined && now >= deadline_;
  if (is_overdue && std::exchange(world_.may_pass_on, false)) {
    deadline_ = now + plan_.policy.signal_spread();
    if (!logged.is_winding_down())
      submit(request_, plan_.dir, {WorldNote{world.set, SignalAsked{SIGTERM, world.set.name}}});
  }
  return false;
}

void JointExit::note_signal(Time now, int signal, const World& world) {
  if (std::exchange(is_signalled_, true)) {
    if (signal == SIGINT) fence_.reset();
    return;
  }
  join(now, world);
}

void JointExit::join(Time now, const World& world) {
  if (std::exchange(world_.has_joined, true)) return;
  if (world.local.size() == world.size()) return;
  // In place, the Keeper has ~stamp.
  const uint64_t tag = ~world.stamp ^ (plan_.in_place ? 1 : 0);
  Result<fence::Client> fence = fence::Client::open(plan_.dir, {world.set, tag, true});
  if (!fence) return;
  fence_ = *std::move(fence);
  deadline_ = now + plan_.policy.signal_spread();
  enter_fence();
}

void JointExit::note_ranks_gone() {
  if (!std::exchange(world_.are_ranks_gone, true) && world_.have_all_joined) enter_fence();
}

void JointExit::watch(Poller& poller) {
  if (fence_) poller.add(fence_->descriptor(), [this] { take_result(current_time()); });
}

void JointExit::enter_fence() {
  if (fence_ && !fence_->give("")) fence_.reset();
}

void JointExit::take_result(Time now) {
  if (!fence_) return;
  const Result<std::optional<fence::Gathered>> taken = fence_->take();
  if (!taken) return fence_.reset();
  if (!*taken) return;
  if (std::exchange(world_.have_all_joined, true)) return fence_.reset();
  deadline_ = now + plan_.policy.signalled_grace();
  if (world_.are_ranks_gone) enter_fence();
}

}  // namespace pset::launch
