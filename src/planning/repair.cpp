#include "planning/repair.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pset {

Repair::Repair(const Directory& directory, Draft& draft, const IdSet& departed)
    : directory_(directory), draft_(draft), departed_(departed), needs_(directory) {
  const HoleFinder finder(departed);
  if (directory.has_only_worlds() && draft.view().totals().vacancies == 0) {
    std::set<std::string_view> struck;
    departed.for_each_apart(IdSet(), [&](ProcessId slot) {
      if (const WorldRecord* world = directory.world_of(slot)) struck.insert(world->name());
    });
    for (const std::string_view name : struck) inspect(*draft.view().find(name), finder);
  } else {
    draft.spend(draft.view().name_count() * kVisitEffort);
    draft.view().for_each([&](const SetPointer& set) { inspect(*set, finder); });
  }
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

// Spares that leave a world short would be of no use to it, and may be all that another one lacks.
// The smallest need goes first, since that makes the most worlds whole. A world that can finish
// without its lost nodes goes last, since it needs spares only if it fails after all.
void Repair::put_off_worlds_beyond(SparePicker& spares, Duration wall_time) {
  struct Lack {
    std::vector<ProcessId> formers;
    std::map<Need, size_t> counts;
    std::vector<Group> barred;
    bool can_finish = true;
  };
  std::map<std::string_view, Lack> by_name;
  for (const ProcessId former : formers_) {
    const WorldRecord* world = directory_.world_of(former);
    if (world == nullptr || has_left(former)) continue;
    const Need need = needs_.in_place_of(former);
    if (need.own_process) continue;
    Lack& lack = by_name[world->name()];
    lack.formers.push_back(former);
    ++lack.counts[need];
    const std::optional<ProcessRecord> record = directory_.process(former);
    if (!world->state.current || !record || !world->state.dispensable.test(record->node))
      lack.can_finish = false;
    Order order{need, 1, std::nullopt, directory_.faults().bar(former, wall_time)};
    if (order.bar) lack.barred.push_back({std::move(order), {former}});
  }
  std::vector<const Lack*> lacks;
  std::map<Need, size_t> left;
  for (const auto& [name, lack] : by_name) {
    lacks.push_back(&lack);
    for (const auto& [need, count] : lack.counts) {
      if (!left.contains(need)) left[need] = spares.count(need);
    }
  }
  std::ranges::stable_sort(lacks, {}, [](const Lack* lack) {
    return std::pair(lack->can_finish, lack->formers.size());
  });
  size_t left_in_all = lacks.empty() ? 0 : spares.count(Need());
  IdSet waiting;
  for (const Lack* lack : lacks) {
    const auto is_met = [&](const auto& order) { return order.second <= left[order.first]; };
    if (lack->formers.size() <= left_in_all && std::ranges::all_of(lack->counts, is_met) &&
        fill_all_or_none(lack->barred, spares)) {
      left_in_all -= lack->formers.size();
      for (const auto& [need, count] : lack->counts) left[need] -= count;
    } else {
      for (const ProcessId former : lack->formers) waiting.insert(former);
    }
  }
  verdict_.unfilled +=
      std::erase_if(formers_, [&](ProcessId former) { return waiting.contains(former); });
  std::erase_if(formers_, [&](ProcessId former) { return !is_vacant(fillings_.get(former)); });
}

// No count of spares tells whether these places can be filled, so they choose before all others.
bool Repair::fill_all_or_none(const std::vector<Group>& barred, SparePicker& spares) {
  if (barred.empty()) return true;
  SparePicker trial = spares;
  for (const Group& place : barred) {
    if (!trial.take(place.order).empty()) continue;
    for (const Group& one : barred) note_chance(one.order.bar.value_or(CrashBar()).until);
    return false;
  }
  for (const Group& place : barred) fill(place, std::nullopt, spares);
  return true;
}

void Repair::note_chance(Duration wall_time) {
  verdict_.next_chance = std::min(wall_time, verdict_.next_chance.value_or(wall_time));
}

// Places that only some spares can take choose first, and then the largest groups, before single
// places break up the nodes that they need.
std::vector<Repair::Group> Repair::group_places(Duration wall_time) {
  std::vector<Group> groups;
  std::map<std::tuple<Need, std::optional<NodeId>, bool>, size_t> positions;
  const bool by_node = formers_.size() <= kMaxPlacedByNode;
  std::ranges::sort(formers_);
  for (const ProcessId former : formers_) {
    if (has_left(former)) continue;
    Order order{needs_.in_place_of(former), 0, std::nullopt,
                directory_.faults().bar(former, wall_time)};
    if (const auto record = directory_.process(former); record && by_node)
      order.home = record->node;
    size_t position = groups.size();
    const bool is_in_world = directory_.world_of(former) != nullptr;
    if (!order.bar)
      position =
          positions.try_emplace({order.need, order.home, is_in_world}, position).first->second;
    if (position == groups.size()) groups.push_back({std::move(order)});
    ++groups[position].order.count;
    groups[position].formers.push_back(former);
  }
  std::ranges::stable_sort(groups, std::greater(), [&](const Group& group) {
    const Order& order = group.order;
    // The places outside of worlds must not take the spares that have been counted for those.
    const bool is_in_world = directory_.world_of(group.formers.front()) != nullptr;
    return std::tuple(is_in_world, order.need.own_process, order.need.launch.has_value(),
                      order.need.family.has_value(), order.count);
  });
  return groups;
}

const std::set<NodeId>& Repair::nodes_with_room(const WorldRecord& world, const Need& need,
                                                SparePicker& spares) {
  const auto [place, fresh] = nodes_with_room_.try_emplace({world.name(), need});
  std::set<NodeId>& nodes = place->second;
  const SetPointer set = fresh ? directory_.view().find(world.name()) : nullptr;
  if (!set) return nodes;
  for (const Slot slot : set->members.slots()) {
    const auto record = is_vacant(slot) ? std::nullopt : directory_.process(holder(slot));
    if (record && record->live) nodes.insert(record->node);
  }
  std::erase_if(nodes, [&](NodeId node) { return !spares.can_meet(node, {{need}}); });
  return nodes;
}

// Each further node is one more whose loss would restart the world.
void Repair::fill_within_worlds(Group& group, SparePicker& spares) {
  if (group.order.bar || group.order.need.own_process) return;
  std::map<std::string_view, Group> parts;
  for (const ProcessId former : group.formers) {
    if (const WorldRecord* world = directory_.world_of(former))
      parts.try_emplace(world->name(), Group{group.order}).first->second.formers.push_back(former);
  }
  for (auto& [name, part] : parts) {
    part.order.count = part.formers.size();
    const auto has_room = [&, &order = part.order](NodeId node) {
      return spares.can_meet(node, {order});
    };
    const std::set<NodeId>& nodes =
        nodes_with_room(*directory_.world_of(part.formers.front()), part.order.need, spares);
    auto node = part.order.home ? nodes.find(*part.order.home) : nodes.end();
    if (node == nodes.end() || !has_room(*node)) node = std::ranges::find_if(nodes, has_room);
    if (node != nodes.end()) fill(part, *node, spares);
  }
  std::erase_if(group.formers, [&](ProcessId former) { return !is_vacant(fillings_.get(former)); });
  group.order.count = group.formers.size();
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
  if (const std::optional<CrashBar>& bar = group.order.bar; bar && taken.empty())
    note_chance(bar->until);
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
  if (directory_.declares_worlds()) put_off_worlds_beyond(spares, wall_time);
  std::vector<Group> groups = group_places(wall_time);
  if (directory_.declares_worlds()) {
    for (Group& group : groups) fill_within_worlds(group, spares);
    std::erase_if(groups, [](const Group& group) { return group.formers.empty(); });
  }
  fill(groups, spares);
  for (Damage& damage : damage_) mend(std::move(damage));
  return std::move(verdict_);
}

}  // namespace pset
