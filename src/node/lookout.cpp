#include "node/lookout.hpp"

#include "base/address.hpp"
#include "base/lists.hpp"
#include "overlay/observers.hpp"

namespace pset {
namespace {

// A daemon is checked for a firewall by its parent, and its side paths by their users, once in so
// many beats.
constexpr uint32_t kBeatsInARound = 16;

}  // namespace

// A node without processes needs no verdict, and the dead would be probed for ever.
void Lookout::doubt(Time now, NodeId node, bool alone) {
  if (directory_.has_live_processes(node)) witness_.doubt(now, node, alone);
}

void Lookout::beat(Time now, Address from, const Wave& wave, bool heir) {
  const Roster& roster = membership_.latest();
  const auto self = membership_.self();
  const NodeId coordinator = wave.origin;
  if (!self || coordinator.value >= roster.seats()) return;
  const Beat& beat = std::get<Beat>(wave.question);
  const Bitmap& late = beat.bulletin.late;
  const Address address = roster.host(coordinator).address;
  witness_.heard(now, address);
  witness_.review(now, beat.log.term, late,
                  [&](NodeId node) { return directory_.has_live_processes(node); });
  if (coordinator != *self) witness_.contact(now);
  // Witnesses do not change with the observers, or a long silence would gather dozens.
  for (const NodeId node : observed_by(roster, {.late = late}, coordinator, *self))
    doubt(now, node);
  // The coordinator observes nobody, but with so few left a verdict needs its word too.
  if (coordinator == *self && (roster.voters() - late).count() <= kWitnesses) {
    late.for_each([&](NodeId node) { doubt(now, node); });
  }
  doubt_neighbours(now, late);
  witness_.beat(now, beat.log.term, wave.started, beat.bulletin.accused);
  ++beats_;
  for (const NodeId child : tree_.working_relays(now)) {
    if (has_turn(child) && directory_.has_live_processes(child)) witness_.check(now, child);
  }
  if (from == address && has_turn(*self) && directory_.has_live_processes(coordinator)) {
    witness_.check(now, coordinator);
  }

  coordinator_ = coordinator;
  candidate_.reset();
  candidate_due_ = kNever;
  const bool watches = coordinator != *self && (heir || from == address);
  const Duration gap = settings_.beat_gap(beat.bulletin.round_trip);
  overdue_at_ = watches ? now + gap + settings_.doubt_delay() / 2 : kNever;
  if (settings_.with_arp({}) > Duration()) check_side_paths(now, *self, late, watches);
  if (beat.bulletin.arp_waits) arp_waits_ = beat.bulletin.arp_waits;
}

bool Lookout::has_turn(NodeId node) const { return (node.value + beats_) % kBeatsInARound == 0; }

// Observers are mostly in other racks, where a side path may not reach.
void Lookout::doubt_neighbours(Time now, const Bitmap& late) {
  if (late.empty()) return;
  const Roster& roster = membership_.latest();
  for (const NodeId node : side_peers_) {
    const bool is_late = late.test(node) && node.value < roster.seats();
    if (is_late && proofs_.is_proved(now, roster.host(node).address)) doubt(now, node);
  }
}

void Lookout::check_side_paths(Time now, NodeId self, const Bitmap& late,
                               bool watches_coordinator) {
  const Roster& roster = membership_.latest();
  const auto check = [&](NodeId node) {
    const bool answers = node != self && roster.voters().test(node) && !late.test(node);
    if (answers && !is_unknown(roster.host(node).address))
      proofs_.check(now, roster.host(node).address);
  };
  if (side_peers_.empty() || has_turn(self)) {
    // A node that is late may be in the midst of its verdict, which needs its neighbours' words.
    std::erase_if(side_peers_, [&](NodeId node) {
      return !late.test(node) || !directory_.has_live_processes(node);
    });
    for (const NodeId node : side_peers_of(roster, late, self)) add_once(side_peers_, node);
  }
  for (const std::vector<NodeId>& nodes : {side_peers_, tree_.working_relays(now)}) {
    for (const NodeId node : nodes) {
      if (has_turn(node)) check(node);
    }
  }
  if (watches_coordinator && has_turn(self)) check(*coordinator_);
}

void Lookout::await_candidate(Time now, NodeId candidate) {
  candidate_ = candidate;
  candidate_due_ = now + settings_.beat_interval() / 2;
}

// The majority had missed a beat by `polled_at`, and a verdict's sample makes up for counting from
// a little before. But that is no sooner after the missed beat than for any other node.
std::optional<Outage> Lookout::coordinators_outage(Time polled_at) const {
  if (!coordinator_ || polled_at < witness_.silent_from(*coordinator_)) return std::nullopt;
  const Duration delay = settings_.doubt_delay();
  return Outage{
      *coordinator_,
      std::max(polled_at - delay * 4 / 5, witness_.silent_from(*coordinator_) + delay / 3),
      witness_.is_silent_aside(*coordinator_)};
}

// No beat keeps voters loyal to a candidate, so a far one's kernel is given time to answer.
std::optional<NodeId> Lookout::silent_coordinator(Time now) const {
  if (candidate_ && now - patience_.for_reply() >= witness_.silent_from(*candidate_))
    return candidate_;
  return coordinator_ && now >= witness_.silent_from(*coordinator_) ? coordinator_ : std::nullopt;
}

void Lookout::pass_on(Testimonies testimonies) {
  move_onto(upward_.given, testimonies.given);
  upward_.hops = std::max(upward_.hops, testimonies.hops);
}

Testimonies Lookout::flush(Time now, bool in_touch, std::vector<Address>& probes) {
  for (const NodeId child : tree_.take_doubts(now)) doubt(now, child, true);
  if (now >= overdue_at_) {
    witness_.doubt(now, *coordinator_, true);  // for the election's sake, if it has no processes
    overdue_at_ = now + settings_.beat_interval() / 2;
  }
  if (now >= candidate_due_) {
    witness_.doubt(now, *candidate_, false);
    await_candidate(now, *candidate_);
  }
  if (!in_touch) {
    witness_.forget();
    overdue_at_ = candidate_due_ = kNever;
  }
  witness_.flush(now, probes, upward_.given);
  return std::exchange(upward_, {});
}

}  // namespace pset
