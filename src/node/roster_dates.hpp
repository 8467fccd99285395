// When this daemon applied the roster's changes. Each was committed before that, so a coordinator
// can tell from these times under which roster an earlier term's leases were granted.
#pragma once

#include <algorithm>
#include <map>

#include "node/node.hpp"

namespace pset {

class RosterDates {
 public:
  // All times are real ones.
  explicit RosterDates(Time started) : grown_at_(started) {}

  // Takes what has been applied so far in a flush. It may be given the same effects again.
  void absorb(Time real, const Effects& effects) {
    if (effects.restored) grown_at_ = real;
    for (const Applied& applied : effects.applied) {
      const RosterChange* change = applied.entry->roster.get();
      if (change == nullptr) continue;
      if (!change->added.empty()) grown_at_ = real;
      const auto leave = [&](NodeId seat) { left_at_[seat] = real; };
      change->absent.for_each(leave);
      change->expired.for_each(leave);
      std::ranges::for_each(change->retired, leave);
    }
  }

  // No seat has been added since then.
  [[nodiscard]] Time grown_at() const { return grown_at_; }
  // A seat that is now absent or retired has been so ever since then.
  [[nodiscard]] Time left_at(NodeId seat) const {
    const auto left = left_at_.find(seat);
    return left == left_at_.end() ? grown_at_ : std::max(left->second, grown_at_);
  }

 private:
  Time grown_at_;
  std::map<NodeId, Time> left_at_;
};

}  // namespace pset
