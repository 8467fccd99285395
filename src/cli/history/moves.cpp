#include "cli/history/moves.hpp"

#include <algorithm>
#include <map>

namespace pset::cli {
namespace {

using Way = std::pair<std::optional<NodeId>, std::optional<NodeId>>;

std::optional<NodeId> node_of(ProcessId process, const Directory& directory) {
  const std::optional<ProcessRecord> record = directory.process(process);
  return record ? std::optional(record->node) : std::nullopt;
}

// By rank.
std::map<uint32_t, Way> ways_in(const Change& change, const Members& old, const Set& set,
                                const Directory& directory) {
  std::map<uint32_t, Way> ways;
  for_each_departure(change, [&](ProcessId process, Cause /*cause*/) {
    if (const auto rank = old.rank_of(process)) ways[*rank].first = node_of(process, directory);
  });
  for (const Enlisted& enlisted : change.enlisted) {
    for (uint32_t follower = 0; follower <= enlisted.followers; ++follower) {
      const ProcessId spare(enlisted.spare.value + follower);
      const std::optional<uint32_t> rank = set.members.rank_of(spare);
      if (!rank) continue;
      if (set.repair == PSET_REPAIR_SHRINK && !change.departed.empty()) continue;
      ways[*rank] = {node_of(old.at(*rank), directory), node_of(spare, directory)};
    }
  }
  return ways;
}

bool only_closes_up(const Slots& before, const Slots& after) {
  auto next = before.begin();
  return std::ranges::all_of(after, [&](Slot slot) {
    next = std::find(next, before.end(), slot);
    return next != before.end();
  });
}

// A publish may give any rank to any process.
void add_published(const Members& old, const Set& set, const Directory& directory,
                   std::map<uint32_t, Way>& ways) {
  const Slots before = old.slots();
  const Slots after = set.members.slots();
  if (only_closes_up(before, after)) return;
  for (uint32_t rank = 0; rank < after.size(); ++rank) {
    const Slot former = rank < before.size() ? before[rank] : 0;
    if (is_vacant(after[rank]) || after[rank] == former) continue;
    ways[rank] = {node_of(holder(former), directory), node_of(holder(after[rank]), directory)};
  }
}

}  // namespace

std::vector<Move> moves_of(const Change& change, const View& before, const Directory& after) {
  std::vector<Move> moves;
  for (const SetChange& changed : change.sets) {
    const SetPointer old = before.find(changed.set.name);
    const SetPointer set = after.view().find(changed.set.name);
    if (!old || !set || !set->parents.empty()) continue;
    std::map<Way, size_t> places;
    std::map<uint32_t, Way> ways = ways_in(change, old->members, *set, after);
    if (change.departed.empty() && !changed.splices.empty())
      add_published(old->members, *set, after, ways);
    for (const auto& [rank, way] : ways) {
      const auto [place, is_new] = places.try_emplace(way, moves.size());
      const bool dropped = !way.second && set->repair == PSET_REPAIR_SHRINK;
      if (is_new) moves.push_back({set->id.name, {}, way.first, way.second, dropped});
      append(moves[place->second].ranks, rank);
    }
  }
  return moves;
}

}  // namespace pset::cli
