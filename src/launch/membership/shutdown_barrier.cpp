#include "launch/membership/shutdown_barrier.hpp"

#include <csignal>

#include "launch/membership/async_calls.hpp"
#include "wire/stream.hpp"

namespace pset::launch {

void JointExit::begin() {
  fence_.reset();
  has_joined_ = has_passed_on_ = are_all_signalled_ = are_ranks_gone_ = false;
}

bool JointExit::serve(Time now, const World& world, const WorldState& logged) {
  if (logged.set != world.set || !logged.current || plan_.in_place) return false;
  const bool is_logged = std::ranges::count(logged.signals, SIGTERM, &SignalAsked::signal) > 0;
  if (is_logged && !has_joined_) return join(now, world), true;
  if (!fence_ || are_all_signalled_ || now < deadline_ || std::exchange(has_passed_on_, true))
    return false;
  deadline_ = now + plan_.policy.signal_spread();
  if (!is_logged && !request_.is_out())
    submit(request_, plan_.dir, {WorldNote{world.set, SignalAsked{SIGTERM, world.set.name}}});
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
  if (std::exchange(has_joined_, true)) return;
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
  if (!std::exchange(are_ranks_gone_, true) && are_all_signalled_) enter_fence();
}

void JointExit::watch(Poller& poller) {
  if (fence_) poller.add(fence_->descriptor(), [this] { take_result(current_time()); });
}

void JointExit::enter_fence() {
  if (fence_ && !fence_->give({})) fence_.reset();
}

void JointExit::take_result(Time now) {
  if (!fence_) return;
  const Result<std::optional<fence::Gathered>> taken = fence_->take();
  if (taken && !*taken) return;
  if (!taken || std::exchange(are_all_signalled_, true)) return fence_.reset();
  deadline_ = now + plan_.policy.grace;
  if (are_ranks_gone_) enter_fence();
}

}  // namespace pset::launch
