#include "node/lease_grantor.hpp"

#include <algorithm>
#include <set>

#include "directory/holders.hpp"
#include "node/lease_lengths.hpp"

namespace pset {
namespace {

IdSet members_of(const SetPointer& set) { return set ? holders_of(set->members) : IdSet(); }

IdSet leavers_in(const Batch& batch) {
  IdSet leavers;
  for (const Change& change : batch.changes) {
    for (const Departed& departed : change.departed) {
      if (departed.cause != Cause::kLeft) continue;
      for (const Run& run : departed.processes) leavers.insert_run(run);
    }
  }
  return leavers;
}

Bitmap nodes_ousted_by(const Batch& batch, const Directory& before, const View& after,
                       Family family) {
  const Family in_place = family_named(kBlocksFamily);
  if (before.live_count_of(family) == 0 && before.live_count_of(in_place) == 0) return {};
  std::set<std::string_view> changed;
  for (const Change& change : batch.changes) {
    for (const SetChange& set : change.sets) {
      const bool renewal = !set.deleted && !set.whole && set.splices.empty();
      if (!renewal && before.view().all_meetings(set.set.name) > 0) changed.insert(set.set.name);
    }
  }
  const IdSet leavers = leavers_in(batch);
  Bitmap nodes;
  for (const std::string_view name : changed) {
    const IdSet staying = members_of(after.find(name));
    members_of(before.view().find(name)).for_each_apart(staying, [&](ProcessId member) {
      // A rank of the MPI library that leaves gets no successor, and runs on.
      const bool is_rank = before.family_of(member) == in_place && !leavers.contains(member);
      if (!is_rank && before.family_of(member) != family) return;
      if (const auto process = before.process(member)) nodes.set(process->node);
    });
  }
  return nodes;
}

}  // namespace

void LeaseGrantor::count(const Wave& beat, const Tally& tally) {
  const Time began(beat.sent());
  // Not `alive`, which a relay also sets for the reply to a beat that it has forgotten.
  Grant grant{beat.id.number, clock_.real() - began, tally.yes};
  grant.seats.merge(tally.assent);
  for (const Admission& named : tally.incarnations) grant.unlisted.push_back(named.incarnation);
  counted_[beat.id.number] = {began, std::move(grant)};
  for (Ousting& ousting : oustings_) {
    if (tally.cleared && ousting.entry <= std::get<Beat>(beat.question).bulletin.upheaval)
      ousting.cleared.merge(*tally.cleared);
  }
}

void LeaseGrantor::shorten(OustedLeases& waits, Index applied, uint32_t seats) {
  std::erase_if(oustings_, [&](const Ousting& ousting) {
    return ousting.granted + settings_.lease_with_margin() <= clock_.real();
  });
  for (const Ousting& ousting : oustings_) {
    if (ousting.entry > applied) continue;
    Time end = ousting.granted + short_lease(settings_);
    // Any other seat may be cut off with those nodes, and extend their leases to its own ceiling.
    for (NodeId seat; seat.value < seats; seat = seat.next()) {
      if (ousting.cleared.test(seat)) continue;
      end = std::max(end, std::max(last_granted(seat), elected_at_) + settings_.lease());
    }
    waits.end_by(ousting.entry, end + lease_margin(settings_));
  }
}

std::vector<Grant> LeaseGrantor::take_grants(Index applied) {
  if (applied >= withheld_until_) withheld_ = {};
  std::vector<Grant> grants;
  for (auto& [beat, counted] : std::exchange(counted_, {})) {
    Bitmap renewed;
    (counted.grant.seats - withheld_).for_each([&, began = counted.began](NodeId node) {
      if (last_granted(node) >= began) return;
      last_granted(node) = began;
      renewed.set(node);
    });
    if (renewed.empty()) continue;
    counted.grant.seats = std::move(renewed);
    grants.push_back(std::move(counted.grant));
  }
  return grants;
}

std::optional<Ousted> LeaseGrantor::oust(Index entry, const Batch& batch, const Directory& before,
                                         const View& after) {
  Bitmap nodes = nodes_ousted_by(batch, before, after, family_);
  if (nodes.empty()) return std::nullopt;
  Time last = elected_at_;
  nodes.for_each([&](NodeId node) { last = std::max(last, last_granted(node)); });
  withheld_ = nodes;
  withheld_until_ = entry;
  // A lone node can't extend its own lease, but two can extend each other's.
  oustings_.push_back({entry, last, nodes.count() == 1 ? nodes : Bitmap()});
  const Duration left = last + settings_.lease_with_margin() - clock_.real();
  return Ousted{std::move(nodes), std::max(left, Duration())};
}

Time& LeaseGrantor::last_granted(NodeId node) {
  if (node.value >= granted_.size()) granted_.resize(node.value + 1);
  return granted_[node.value];
}

}  // namespace pset
