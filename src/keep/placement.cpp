#include "keep/placement.hpp"

#include <algorithm>

#include "keep/buddies.hpp"

namespace pset::keep {
namespace {

uint32_t first_rank(const Inventory& node) { return node.ranks.front().first; }

size_t position_of(uint32_t rank, const std::vector<Inventory>& nodes) {
  const auto found = std::ranges::find(nodes, rank, first_rank);
  PSET_ASSERT(found != nodes.end());
  return found - nodes.begin();
}

void find_last(const std::vector<Inventory>& nodes, const std::vector<uint32_t>& ranks,
               uint32_t size, Placement& placement) {
  std::optional<MemoryCheckpoint> last;
  for (const Inventory& node : nodes) {
    if (node.last && node.last->follows(last)) last = node.last;
  }
  if (!last || last->fate == MemoryCheckpoint::Fate::kLost) return;
  placement.last = last;
  if (last->ranks != size) {
    placement.loss = fmt::format("the world's size has changed from {} to {}", last->ranks, size);
    return;
  }
  placement.loss = last->why;
  for (const Inventory& node : nodes) {
    placement.members.insert(node.address);
    if (!node.last || node.last->id != last->id || first_rank(node) == ranks.front()) continue;
    for_each_number(node.held, [&](uint32_t rank) {
      if (std::ranges::binary_search(ranks, rank)) placement.holders[rank].push_back(node.address);
    });
  }
}

}  // namespace

Placement place(std::vector<Inventory> nodes, const std::vector<uint32_t>& ranks, uint32_t size) {
  Placement placement;
  std::ranges::sort(nodes, {}, first_rank);
  find_last(nodes, ranks, size, placement);

  const size_t count = nodes.size();
  const size_t self = position_of(ranks.front(), nodes);
  if (self > 0) placement.parent = nodes[(self - 1) / kFanout].address;
  for (size_t child = self * kFanout + 1; child <= (self + 1) * kFanout && child < count; ++child) {
    placement.children.push_back(nodes[child].address);
  }
  if (count == 1) return placement;
  placement.is_in_one_rack = std::ranges::all_of(nodes, [&](const Inventory& node) {
    return !node.rack.empty() && node.rack == nodes[self].rack;
  });

  std::vector<Holder> holders;
  holders.reserve(count);
  for (const Inventory& node : nodes) {
    const bool counts = placement.last && node.last && node.last->id == placement.last->id;
    holders.push_back({node.rack, node.slots, node.ranks, counts ? node.held : Runs()});
  }
  const std::vector<uint32_t> buddies = choose_buddies(holders, size);
  for (const uint32_t rank : ranks) placement.buddies[rank] = nodes[buddies[rank]].address;
  for (uint32_t rank = 0; rank < size; ++rank) {
    if (buddies[rank] == self) placement.guests.insert(rank);
  }
  return placement;
}

}  // namespace pset::keep
