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

// The ranks of a world that its own launchers have ended are gone.
bool is_end_by_launchers(const Change& change) {
  return std::ranges::any_of(
      change.worlds_ended, [](const EndWorld& ended) { return ended.world.version != Version(); });
}

// The ranks of any ended world get no successors, whose files they could spoil.
bool is_end_of_a_world(const Change& change) { return !change.worlds_ended.empty(); }

bool has_fence_command(const Directory& directory) {
  bool has_one = false;
  directory.unfenced().fencers().for_each(
      [&](NodeId node) { has_one = has_one || directory.has_live_processes(node); });
  return has_one;
}

Bitmap nodes_ousted_by(const Batch& batch, const Directory& before, const View& after,
                       Family family, bool (*is_left_out)(const Change&)) {
  const Family in_place = family_named(kBlocksFamily);
  if (before.live_count_of(family) == 0 && before.live_count_of(in_place) == 0) return {};
  std::set<std::string_view> changed;
  for (const Change& change : batch.changes) {
    if (is_left_out(change)) continue;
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
  const Bulletin& bulletin = std::get<Beat>(beat.question).bulletin;
  if (tally.barring && began >= bar_.since && (bar_.nodes - bulletin.barred).empty())
    bar_.barring.merge(*tally.barring);
  for (Ousting& ousting : oustings_) {
    if (tally.cleared && ousting.entry <= bulletin.upheaval) ousting.cleared.merge(*tally.cleared);
  }
}

void LeaseGrantor::shorten(OustedLeases& waits, Index applied) {
  std::erase_if(oustings_, [&](const Ousting& ousting) {
    return ousting.granted + settings_.lease_with_margin() <= clock_.real();
  });
  if (applied < membership_.committed_index()) return;
  for (const Ousting& ousting : oustings_) {
    if (ousting.entry <= applied) waits.end_by(ousting.entry, end_of(ousting));
  }
}

// Any seat that has not said otherwise may be cut off with those nodes, and extend their leases.
Time LeaseGrantor::end_of(const Ousting& ousting) {
  const Roster& roster = membership_.committed();
  const Time ceiling = ousting.granted + settings_.lease();
  Time end = ousting.granted + short_lease(settings_);
  Time last_giver;
  Breadth breadth(roster.voters().count());
  ousting.nodes.for_each([&](NodeId node) { breadth.add(node, ceiling); });
  for (NodeId seat; seat.value < membership_.latest().seats(); seat = seat.next()) {
    if (ousting.cleared.test(seat)) continue;
    const Time able = last_able(seat);
    last_giver = std::max(last_giver, able);
    breadth.add(seat, able + settings_.lease());
  }
  end = std::max(end, last_giver + narrow_ceiling(settings_));
  // A grant from before the roster grew may have asked for less breadth.
  const Time broad_end = std::max(breadth.until(), dates_.grown_at() + settings_.lease());
  end = std::max(end, std::min(broad_end, last_giver + settings_.lease()));
  return std::min(end, ceiling) + lease_margin(settings_);
}

// A daemon that answers a beat has its roster, and extends nothing while it is absent or retired.
Time LeaseGrantor::last_able(NodeId seat) {
  const Roster& roster = membership_.committed();
  const Time granted = std::max(last_granted(seat), earlier_terms_);
  const bool has_left =
      seat.value < roster.seats() && (!roster.voters().test(seat) || roster.absent().test(seat));
  return has_left ? std::min(granted, dates_.left_at(seat)) : granted;
}

void LeaseGrantor::fill_in(Bulletin& bulletin, Index applied) {
  if (applied >= withheld_until_) withheld_ = {};
  bulletin.grants = take_grants();
  bulletin.voters = membership_.committed().voters().count();
  bulletin.barred = bulletin.accused;
  // A peer must not use these grants for the nodes of an entry that it can't have applied yet.
  bulletin.barred.merge(withheld_);
  if (!(bulletin.barred - bar_.nodes).empty()) bar_ = {.since = clock_.real()};
  bar_.nodes = bulletin.barred;
}

std::vector<Grant> LeaseGrantor::take_grants() {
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
  Bitmap nodes = nodes_ousted_by(batch, before, after, family_, is_end_by_launchers);
  if (nodes.empty()) return std::nullopt;
  Time last = earlier_terms_;
  nodes.for_each([&](NodeId node) { last = std::max(last, last_granted(node)); });
  withheld_ = nodes;
  withheld_until_ = entry;
  // A lone node can't extend its own lease, but two can extend each other's.
  oustings_.push_back({entry, nodes, last, nodes.count() == 1 ? nodes : Bitmap()});
  if ((nodes - bar_.nodes).empty()) oustings_.back().cleared.merge(bar_.barring);
  const Duration left = end_of(oustings_.back()) - clock_.real();
  Bitmap to_fence;
  if (has_fence_command(before))
    to_fence = nodes_ousted_by(batch, before, after, family_, is_end_of_a_world);
  return Ousted{std::move(nodes), std::max(left, Duration()), std::move(to_fence)};
}

Time& LeaseGrantor::last_granted(NodeId node) {
  if (node.value >= granted_.size()) granted_.resize(node.value + 1);
  return granted_[node.value];
}

}  // namespace pset
