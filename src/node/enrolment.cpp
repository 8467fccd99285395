#include "node/enrolment.hpp"

#include <algorithm>

#include "base/address.hpp"

namespace pset {

Enrolment::Enrolment(Log& log, const CatchUp& catch_up, Upstream& upstream, Host self, Start start)
    : log_(log), catch_up_(catch_up), upstream_(upstream), self_(std::move(self)), start_(start) {}

bool Enrolment::is_retired() const {
  const Membership& membership = log_.membership();
  if (membership.retired() && (start_.had_past || membership.admitted())) return true;
  // Its own disk can't tell, and the log of the peer that it has asked may be old.
  return doubt_ && upstream_.confirmed() >= *doubt_ && is_host_retired();
}

// Whatever has become of its disk, or of its address.
bool Enrolment::is_host_retired() const {
  const Membership& membership = log_.membership();
  if (start_.reinstate || membership.self()) return false;
  const Roster& roster = membership.committed();
  const bool nameless = self_.name.starts_with(ip_to_string(ip_of(self_.address)));
  if (membership.retired() && (start_.listed || nameless)) return true;
  const std::optional<NodeId> last = roster.seat_named(self_.name);
  return last && roster.is_retired(*last);
}

void Enrolment::ask_for_seat(Time now, bool in_touch) {
  const Membership& membership = log_.membership();
  // The coordinator has dropped whatever came from the last seat.
  if (const auto self = membership.self(); self && !membership.seat_is_new()) {
    if (std::exchange(seat_, self).value_or(*self) != *self) upstream_.begin_spell();
    pulled_.reset();
  }
  // An admission would end its absence, and a new seat would only raise the majority.
  if (log_.voteless()) return;
  if (log_.empty() || parting_.has_begun()) return;
  const Roster& roster = membership.latest();
  const Incarnation incarnation = membership.incarnation();
  if (const auto self = membership.self()) {
    if (roster.incarnation(*self) == incarnation || membership.admitted() || !in_touch) return;
    ask(now, {.admit = {{{*self, incarnation}, roster.incarnation(*self)}}});
  } else {
    const auto sponsor = catch_up_.caught_up_with(now);
    if (!sponsor || is_retired()) return;
    // No wave comes here, so only the log tells of a new term.
    upstream_.follow(now, *sponsor, std::max(log_.end().term, upstream_.term()));
    if (is_host_retired()) {
      if (!doubt_) doubt_ = upstream_.ask(now);
      return;
    }
    doubt_.reset();
    // Only a write shows that the disk works, and the job may need this seat's vote at once.
    if (!pulled_) pulled_ = log_.commit();
    if (log_.durable() < *pulled_) return;
    ask(now, {.join = {{{self_, incarnation}, roster.seats(), membership.expired()}}});
  }
}

Index Enrolment::awaited() const {
  const Membership& membership = log_.membership();
  const std::optional<NodeId> self = membership.self();
  return self && !membership.latest().voters().test(*self) ? membership.index() : Index();
}

void Enrolment::ask(Time now, const RosterRequests& request) {
  std::pair asking(upstream_.spell(), encode(request));
  if (std::exchange(asked_, asking) != asking) upstream_.add(now, {.roster = request});
}

std::optional<Error> Enrolment::reason_to_part(Time now, const std::optional<End>& ended) {
  const Membership& membership = log_.membership();
  // It stays until the others no longer need it to tell them that it is retired.
  const bool retired =
      is_retired() && log_.recorded_commit(log_.commit()) >= membership.retired_at();
  // Without a seat it hears no beats, and nobody counts on it to pass the end on.
  retired || ended ? parting_.part(now, ended && membership.self()) : parting_.stay();
  if (!parting_.is_due(now)) return std::nullopt;
  return ended ? Error{PSET_ENDED, fmt::format("the job has ended with status {}", ended->status)}
               : Error{PSET_EVICTED, "this node has been retired"};
}

std::optional<Error> Enrolment::reason_to_stop(Time now,
                                               const std::optional<Error>& parting) const {
  if (parting && (!has_processes_ || parting_.is_overdue(now))) return parting;
  if (log_.membership().replaced()) {
    return Error{PSET_EVICTED, "a daemon that started later has taken this seat"};
  }
  return log_.failure();
}

}  // namespace pset
