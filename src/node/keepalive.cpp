#include "node/keepalive.hpp"

#include <algorithm>

#include "base/lists.hpp"
#include "overlay/observers.hpp"

namespace pset {
namespace {

constexpr uint32_t kCalls = 4;  // a later one would come after the verdict

}  // namespace

void Keepalive::beat(Time now, Address from, NodeId coordinator) {
  coordinator_ = coordinator;
  parent_ = from;
  beat_at_ = now;
  steps_ = 0;
  remind_at_ = kNever;
  parent_is_up_ = false;
  // Mending takes one wait for a reply after the beat that is missed, and mostly succeeds.
  const Duration mended = 3 * patience_.settings().beat_interval() / 2 + patience_.of_others();
  step_at_ = coordinator == membership_.self() ? kNever : now + mended;
}

void Keepalive::pong(Address from, bool has_beat) {
  if (from == parent_) parent_waits_ = !has_beat;
}

bool Keepalive::has_beat(Time now) const {
  return now - 3 * patience_.settings().beat_interval() / 2 < beat_at_;
}

std::vector<Address> Keepalive::take_pings(Time now, const Bulletin& last) {
  if (now >= remind_at_) {
    remind_at_ = now + patience_.for_election();
    return {parent_};
  }
  if (now < step_at_) return {};
  const uint32_t step = steps_++;
  step_at_ = steps_ < 2 * kCalls ? now + patience_.of_others() / 2 : kNever;
  if (step_at_ == kNever) remind_at_ = now + patience_.for_election();
  if (step % 2 == 0) {
    parent_waits_ = false;
    return {parent_};
  }
  const auto self = membership_.self();
  if (parent_waits_ || !self) return {};
  const Roster& roster = membership_.latest();
  std::vector<Address> pings;
  // Its witnesses, and those who will be its observers with the next beat.
  for (const uint32_t shift : {0U, last.shift + 2 + step / 2}) {
    for (const NodeId observer :
         observers_of(roster, {.late = last.late, .shift = shift}, coordinator_, *self)) {
      add_once(pings, roster.host(observer).address);
    }
  }
  if (step / 2 + 2 >= kCalls && !parent_is_up_ && coordinator_.value < roster.seats()) {
    add_once(pings, roster.host(coordinator_).address);
  }
  return pings;
}

// Only the last calls depend on the answer.
bool Keepalive::wants_probe(Address pinged) const {
  return pinged == parent_ && steps_ > 1 && step_at_ != kNever && !parent_is_up_;
}

bool Keepalive::asks_for_beats(Address peer) const {
  return peer == parent_ || membership_.latest().seat_at(peer) == coordinator_;
}

}  // namespace pset
