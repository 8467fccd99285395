#include "planning/repair.hpp"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace pset {

Repair::Repair(const Directory& directory, Draft& draft, const IdSet& departed)
    : directory_(directory), draft_(draft), departed_(departed), needs_(directory) {
  draft.spend(draft.view().name_count() * kVisitEffort);
  const HoleFinder finder(departed);
  draft.view().for_each([&](const SetPointer& set) { inspect(*set, finder); });
  for (const auto& [name, created] : draft.working()) inspect(name, created);
}

void Repair::inspect(const Set& set, const HoleFinder& finder) {
  if (!set.parents.empty() || (departed_.empty() && set.members.vacancies() == 0)) return;
  Damage damage{set.id.name, set.repair, finder.in(set.members)};
  draft_.spend(set.members.tree().run_count() + damage.holes.size());
  std::erase_if(damage.holes, [&](const Hole& hole) {
    return is_vacant(hole.slot) && has_left(owner(hole.slot));
  });
  note(std::move(damage));
}

void Repair::inspect(std::string_view name, const Draft::Working& created) {
  Damage damage{name, created.repair};
  for (uint32_t rank = 0; rank < created.slots.size(); ++rank) {
    const Slot slot = created.slots[rank];
    const bool hole =
        !directory_.processes().is_live(holder(slot)) || departed_.contains(holder(slot));
    if (hole) damage.holes.push_back({rank, slot});
  }
  note(std::move(damage));
}

bool Repair::has_left(ProcessId process) const {
  return directory_.processes().departure(process) == Cause::kLeft;
}

void Repair::note(Damage damage) {
  if (damage.holes.empty()) return;
  if (damage.repair != PSET_REPAIR_SHRINK) {
    for (const Hole& hole : damage.holes) {
      const ProcessId former = owner(hole.slot);
      Slot& filling = fillings_[former];
      if (filling == 0) formers_.push_back(former);
      filling = vacancy_of(former);
      needs_.note(former, damage.name, damage.repair);
    }
  }
  damage_.push_back(std::move(damage));
}

// Places that only some spares can take choose first, and then the largest groups, before single
// places break up the nodes that they need.
std::vector<Repair::Group> Repair::group_places(Duration wall_time) {
  std::vector<Group> groups;
  std::map<std::pair<Need, std::optional<NodeId>>, size_t> positions;
  const bool by_node = formers_.size() <= kMaxPlacedByNode;
  std::ranges::sort(formers_);
  for (const ProcessId former : formers_) {
    if (has_left(former)) continue;
    Order order{needs_.in_place_of(former), 0, std::nullopt,
                directory_.faults().bar(former, wall_time)};
    if (const auto record = directory_.process(former); record && by_node)
      order.home = record->node;
    size_t position = groups.size();
    if (!order.bar)
      position = positions.try_emplace({order.need, order.home}, position).first->second;
    if (position == groups.size()) groups.push_back({std::move(order)});
    ++groups[position].order.count;
    groups[position].formers.push_back(former);
  }
  std::ranges::stable_sort(groups, std::greater(), [](const Group& group) {
    const Order& order = group.order;
    return std::tuple(order.need.own_process, order.need.launch.has_value(),
                      order.need.family.has_value(), order.count);
  });
  return groups;
}

// A node whose places differ in their needs has several groups. The first of them picks a node that
// could take all, but each waits for its turn, so as not to use up what a stricter one needs.
void Repair::fill(const std::vector<Group>& groups, SparePicker& spares) {
  struct Household {
    std::vector<Order> orders;
    std::optional<NodeId> node;
  };
  std::map<std::optional<NodeId>, Household> households;
  const auto is_loner = [](const Order& order) { return !order.home || order.bar; };
  for (const Group& group : groups) {
    if (!is_loner(group.order)) households[group.order.home].orders.push_back(group.order);
  }
  for (const Group& group : groups) {
    if (group.order.need.own_process) {
      seat_latecomers(group, spares);
      continue;
    }
    if (is_loner(group.order)) {
      fill(group, std::nullopt, spares);
      continue;
    }
    auto& [orders, node] = households[group.order.home];
    if (orders.size() > 1) node = spares.node_for_all(std::exchange(orders, {}));
    fill(group, node, spares);
  }
}

void Repair::fill(const Group& group, std::optional<NodeId> node, SparePicker& spares) {
  const std::vector<ProcessId> taken = spares.take(group.order, node);
  for (size_t position = 0; position < group.formers.size(); ++position) {
    const ProcessId former = group.formers[position];
    if (position < taken.size()) {
      fillings_[former] = taken[position].value;
      append(verdict_.enlisted, taken[position], former);
    } else {
      ++verdict_.unfilled;
    }
  }
  if (const std::optional<CrashBar>& bar = group.order.bar; bar && taken.empty()) {
    verdict_.next_chance = std::min(bar->until, verdict_.next_chance.value_or(bar->until));
  }
}

void Repair::seat_latecomers(const Group& group, SparePicker& spares) {
  for (const ProcessId former : group.formers) {
    if (const ProcessId own = needs_.latecomer(former); own != ProcessId() && spares.take(own)) {
      fillings_[former] = own.value;
      append(verdict_.enlisted, own, former);
    } else {
      ++verdict_.unfilled;
    }
  }
}

void Repair::mend(Damage damage) {
  if (damage.repair != PSET_REPAIR_SHRINK) {
    for (Hole& hole : damage.holes) hole.filling = fillings_.get(owner(hole.slot));
    std::erase_if(damage.holes, [](const Hole& hole) { return hole.filling == hole.slot; });
  }
  // A set whose vacancies all stay gets no new version.
  if (!damage.holes.empty()) draft_.mend(damage.name, std::move(damage.holes));
}

Repair::Verdict Repair::run(SparePicker& spares, Duration wall_time) && {
  fill(group_places(wall_time), spares);
  for (Damage& damage : damage_) mend(std::move(damage));
  return std::move(verdict_);
}

}  // namespace pset
