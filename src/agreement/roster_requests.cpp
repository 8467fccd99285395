#include "agreement/roster_requests.hpp"

#include <algorithm>
#include <span>

#include "agreement/quorum.hpp"
#include "base/lists.hpp"

namespace pset {
namespace {

// By then the operator has been told that the outcome is unknown, and may have thought better of
// it.
constexpr Duration kRetirementLapses = std::chrono::seconds(2);

bool is_moot(const Roster& roster, const AdmitRequest& request) {
  const NodeId seat = request.admission.node;
  return !roster.voters().test(seat) || roster.incarnation(seat) != request.replaces;
}

bool is_moot(const Roster& roster, const JoinRequest& request) {
  const auto seat = roster.seat_at(request.seat.host.address);
  return seat && (roster.voters().test(*seat) || seat->value >= request.seats_known ||
                  (request.expired && !roster.expired().test(*seat)));
}

std::vector<Admission> plan_admissions(const Roster& roster, const RosterRequests& requests) {
  std::vector<Admission> admitted;
  Bitmap open = roster.voters();
  for (const auto& [admission, replaces] : requests.admit) {
    if (!open.test(admission.node)) continue;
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
                                     const Hearing& hearing) {
  std::vector<NodeId> granted;
  for (const Retirement& request : requests.retire) {
    std::vector<NodeId> retired = granted;
    for (const NodeId node : request.nodes) {
      add_once(retired, node);
      const NodeId newest = roster.seat_at(roster.host(node).address).value_or(node);
      if (roster.host(newest).name == roster.host(node).name) add_once(retired, newest);
    }
    Bitmap voters = roster.voters();
    for (const NodeId seat : retired) voters.clear(seat);
    if (is_majority(hearing.standing, voters) && (request.forced || hearing.can_spare(retired))) {
      granted = std::move(retired);
    }
  }
  return granted;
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
    const auto same = [&](const NewSeat& other) { return other.host.address == address; };
    if (std::ranges::none_of(added, same)) added.push_back(request.seat);
  }
  return added;
}

// Operators come first. Expiries come before joins, for which they make room.
std::optional<RosterChange> plan_resize(const Roster& roster, const RosterRequests& requests,
                                        const Hearing& hearing) {
  RosterChange change{.retired = plan_retirements(roster, requests, hearing)};
  change.on_credit = !change.retired.empty();
  if (!change.retired.empty()) return change;
  if (is_majority(hearing.standing, roster.voters())) change.expired = hearing.expiring;
  if (!change.expired.empty()) return change;
  change.added = plan_joins(roster, requests, hearing.standing);
  if (!change.added.empty()) return change;
  return std::nullopt;
}

}  // namespace

void RosterRequests::merge(const RosterRequests& other) {
  admit.insert(admit.end(), other.admit.begin(), other.admit.end());
  join.insert(join.end(), other.join.begin(), other.join.end());
  retire.insert(retire.end(), other.retire.begin(), other.retire.end());
}

void RosterQueue::add(Time now, const RosterRequests& requests) {
  const size_t before = waiting_.retire.size();
  waiting_.merge(requests);
  for (Retirement& fresh : std::span(waiting_.retire).subspan(before)) {
    fresh.lapses = now + kRetirementLapses;
  }
}

void RosterQueue::drop_settled(Time now, const Roster& roster) {
  const auto moot = [&](const auto& request) { return is_moot(roster, request); };
  std::erase_if(waiting_.admit, moot);
  std::erase_if(waiting_.join, moot);
  for (Retirement& request : waiting_.retire) {
    std::erase_if(request.nodes, [&](NodeId node) { return roster.is_retired(node); });
  }
  std::erase_if(waiting_.retire, [&](const Retirement& request) {
    return request.nodes.empty() || now >= request.lapses;
  });
}

Bitmap RosterQueue::applicants(const Roster& roster) const {
  Bitmap seats;
  for (const AdmitRequest& request : waiting_.admit) {
    if (!is_moot(roster, request)) seats.set(request.admission.node);
  }
  return seats;
}

// One kind at a time. Admissions and absences come first, since they raise the margin that the
// others use up, but not twice in a row while one of the others could go.
std::shared_ptr<const RosterChange> RosterQueue::plan(const Roster& roster,
                                                      const Hearing& hearing) {
  RosterChange change{.admitted = plan_admissions(roster, waiting_),
                      .absent = plan_absences(roster, hearing),
                      .returned = roster.absent() & hearing.standing};
  const bool mending =
      !change.admitted.empty() || !change.absent.empty() || !change.returned.empty();
  const bool asked =
      !waiting_.retire.empty() || !hearing.expiring.empty() || !waiting_.join.empty();
  if (asked && (!mending || resizing_is_next_)) {
    if (auto resize = plan_resize(roster, waiting_, hearing)) {
      resizing_is_next_ = false;
      return std::make_shared<const RosterChange>(std::move(*resize));
    }
  }
  resizing_is_next_ = mending && asked;
  return mending ? std::make_shared<const RosterChange>(std::move(change)) : nullptr;
}

}  // namespace pset
