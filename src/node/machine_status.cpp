// What a daemon says of itself and of the job.
#include <algorithm>

#include "node/machine.hpp"

namespace pset {
namespace {

constexpr Duration kCountLasts = std::chrono::seconds(5);

}  // namespace

// Longer than an outage within the ride-through, with the time to mend the links after it.
bool Node::Machine::in_touch(Time real) const {
  const Settings& settings = patience_.settings();
  const Duration span =
      settings.longest_silence() + settings.beat_interval() + patience_.for_election();
  return heard_within(real, span).has_value();
}

std::optional<NodeId> Node::Machine::heard_within(Time real, Duration span) const {
  const std::optional<Contact>& contact = voter_.contact();
  return contact && real < contact->real_at + span ? std::optional(contact->coordinator)
                                                   : std::nullopt;
}

NodeStatus Node::Machine::status(Time real) const {
  const bool founding = founding_ && log_.empty();
  // Only candidates count, and a daemon that can't write never stands. If none can write, the last
  // count is from before the trouble.
  const bool outdated = log_.voteless() && !in_touch(real) &&
                        (counted_at_ == bulletin_at_ || clock_.now() - counted_at_ > kCountLasts);
  const Turnout counted = outdated ? Turnout() : last_count_.turnout;
  const Turnout turnout = founding ? founding_->turnout() : counted;
  return {.job = log_.genesis().job,
          .self = log_.membership().self(),
          .good_standing = log_.membership().good_standing(),
          .in_touch = in_touch(real),
          .coordinator = heard_within(real, patience_.settings().election_timeout),
          .term = log_.term(),
          .last = log_.last(),
          .commit = log_.commit(),
          .applied = applier_.index(),
          .children = tree_.working_children(clock_.now()),
          .late = bulletin_.late,
          .stuck = bulletin_.stuck,
          .answering = std::max(turnout.answering, recovery_.answered(clock_.now())),
          .standing = turnout.standing,
          .readable = turnout.readable,
          .awaited = last_count_.awaited,
          .voteless = last_count_.voteless,
          .elections_won = elections_won_,
          .init = founding_ ? founding_->fate() : std::nullopt,
          .diskless = founding_ ? founding_->diskless() : 0,
          .joining = log_.membership().latest().seats() > log_.membership().committed().seats(),
          .arp_waits = lookout_.arp_waits()};
}

}  // namespace pset
