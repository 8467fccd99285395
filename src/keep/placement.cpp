#include "keep/placement.hpp"

#include <algorithm>

namespace pset::keep {
namespace {

constexpr size_t kMostRunsNamed = 8;

uint32_t first_rank(const Inventory& node) { return node.ranks.front().first; }

size_t position_of(uint32_t rank, const std::vector<Inventory>& nodes) {
  const auto found = std::ranges::find(nodes, rank, first_rank);
  PSET_ASSERT(found != nodes.end());
  return found - nodes.begin();
}

std::string name_missing(const std::vector<bool>& found) {
  Runs missing;
  for (uint32_t rank = 0; rank < found.size(); ++rank) {
    if (!found[rank]) append(missing, rank);
  }
  if (missing.empty()) return "";
  const bool many = missing.size() > kMostRunsNamed;
  if (many) missing.resize(kMostRunsNamed);
  return fmt::format("no node of the world has a sound copy for {} {}{}",
                     length(missing) == 1 ? "rank" : "ranks", format_ranges(missing),
                     many ? " and more" : "");
}

void find_last(const std::vector<Inventory>& nodes, const std::vector<uint32_t>& ranks,
               uint32_t size, const Roles& roles, Placement& placement) {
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
  const auto is_unchanged = [&](const Roles::value_type& role) {
    return roles.contains(role.first) && roles.at(role.first) == role.second;
  };
  std::vector<bool> found(size);
  for (const Inventory& node : nodes) {
    if (!node.last || node.last->id != last->id) continue;
    if (!node.held.empty() && !std::ranges::all_of(node.held_roles, is_unchanged)) {
      placement.loss = "ranks of the world have changed their sets";
      return;
    }
    for_each_number(node.held, [&](uint32_t rank) {
      if (rank < size) found[rank] = true;
      if (first_rank(node) != ranks.front() && std::ranges::binary_search(ranks, rank))
        placement.holders[rank].push_back(node.address);
    });
  }
  placement.loss = name_missing(found);
}

}  // namespace

Placement place(std::vector<Inventory> nodes, const std::vector<uint32_t>& ranks, uint32_t size) {
  Placement placement;
  std::ranges::sort(nodes, {}, first_rank);
  Roles roles;
  for (const Inventory& node : nodes) {
    for (const auto& [role, sum] : node.roles) roles[role] += sum;
  }
  find_last(nodes, ranks, size, roles, placement);
  const auto remember = [&](const Roles& some) {
    for (const auto& [role, sum] : some) placement.roles[role] = roles[role];
  };

  const size_t count = nodes.size();
  size_t self = position_of(ranks.front(), nodes);
  remember(nodes[self].roles);
  if (placement.last && placement.loss.empty() && !nodes[self].held.empty())
    remember(nodes[self].held_roles);
  if (self > 0) placement.parent = nodes[(self - 1) / kFanout].address;
  for (size_t child = self * kFanout + 1; child <= (self + 1) * kFanout && child < count; ++child) {
    placement.children.push_back(nodes[child].address);
  }
  if (count == 1) return placement;

  // Half way round a ring on which each rack's nodes stand together.
  std::ranges::stable_sort(nodes, {}, &Inventory::rack);
  self = position_of(ranks.front(), nodes);
  placement.buddy = nodes[(self + count / 2) % count].address;
  const Inventory& guest = nodes[(self + count - count / 2) % count];
  remember(guest.roles);
  for_each_number(guest.ranks, [&](uint32_t rank) { placement.guests.insert(rank); });
  return placement;
}

}  // namespace pset::keep
