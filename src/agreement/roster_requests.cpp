#include "agreement/roster_requests.hpp"

#include <algorithm>

#include "agreement/quorum.hpp"

namespace pset {
namespace {

std::vector<Admission> plan_admissions(const Roster& roster, const RosterRequests& requests) {
  std::vector<Admission> admitted;
  Bitmap open = roster.voters();
  for (const auto& [admission, replaces] : requests.admit) {
    if (!open.test(admission.node) || roster.incarnation(admission.node) != replaces) continue;
    open.clear(admission.node);
    admitted.push_back(admission);
  }
  return admitted;
}

// The first to be gone takes along all who are missing, so that a rack costs one round. Past the
// limit an absence would not help a restart, and would only keep those seats from voting after a
// heal.
Bitmap plan_absences(const Roster& roster, const Hearing& hearing) {
  Bitmap fresh = (hearing.missing & roster.voters()) - roster.absent();
  const bool room =
      roster.absent().count() + fresh.count() <= absence_limit(roster.voters().count());
  return room && !(fresh & hearing.gone).empty() ? fresh : Bitmap();
}

std::vector<NodeId> plan_retirements(const Roster& roster, const RosterRequests& requests,
                                     const Bitmap& standing) {
  std::vector<NodeId> retired;
  Bitmap voters = roster.voters();
  for (const NodeId node : requests.retire) {
    if (!voters.test(node)) continue;
    voters.clear(node);
    retired.push_back(node);
  }
  if (!is_majority(standing, voters)) retired.clear();
  return retired;
}

std::vector<NewSeat> plan_joins(const Roster& roster, const RosterRequests& requests,
                                const Bitmap& standing) {
  // A joiner may die at once. A roster without a margin takes that risk, one seat at a time.
  const int64_t margin =
      int64_t{2} * (standing & roster.voters()).count() - roster.voters().count();
  const auto room = std::min<size_t>(std::max<int64_t>(margin - 1, 1), kMaxNodes - roster.seats());
  std::vector<NewSeat> added;
  for (const JoinRequest& request : requests.join) {
    if (added.size() == room) break;
    const Address address = request.seat.host.address;
    const auto held = roster.seat_at(address);
    if (held && (roster.voters().test(*held) || held->value >= request.seats_known)) continue;
    const auto same = [&](const NewSeat& other) { return other.host.address == address; };
    if (std::ranges::none_of(added, same)) added.push_back(request.seat);
  }
  return added;
}

}  // namespace

void RosterRequests::merge(const RosterRequests& other) {
  admit.insert(admit.end(), other.admit.begin(), other.admit.end());
  join.insert(join.end(), other.join.begin(), other.join.end());
  retire.insert(retire.end(), other.retire.begin(), other.retire.end());
}

std::shared_ptr<const RosterChange> plan_roster_change(const Roster& roster,
                                                       const RosterRequests& requests,
                                                       const Hearing& hearing) {
  RosterChange change{.admitted = plan_admissions(roster, requests),
                      .absent = plan_absences(roster, hearing),
                      .returned = roster.absent() & hearing.standing};
  // One kind at a time, and these first: they raise the margin that the others use up.
  if (change.admitted.empty() && change.absent.empty() && change.returned.empty()) {
    if (requests.size() == 0) return nullptr;
    change.retired = plan_retirements(roster, requests, hearing.standing);
    if (change.retired.empty()) change.added = plan_joins(roster, requests, hearing.standing);
    if (change.retired.empty() && change.added.empty()) return nullptr;
  }
  return std::make_shared<const RosterChange>(std::move(change));
}

}  // namespace pset
