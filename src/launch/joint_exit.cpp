#include "launch/joint_exit.hpp"

#include <csignal>

#include "wire/stream.hpp"

namespace pset::launch {

void JointExit::note_signal(Time now, int signal, const World& world) {
  if (std::exchange(is_signalled_, true)) {
    if (signal == SIGINT) fence_.reset();
    return;
  }
  // In place the ranks are the members, so their own exit ends the world.
  if (plan_.in_place || world.local.size() == world.size()) return;
  Result<fence::Client> fence = fence::Client::open(plan_.dir, {world.set, ~world.stamp, true});
  if (!fence) return;
  fence_ = *std::move(fence);
  deadline_ = now + plan_.policy.signal_spread();
  enter_fence();
}

void JointExit::note_ranks_gone() {
  are_ranks_gone_ = true;
  if (are_all_signalled_) enter_fence();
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
