#include "directory/repair.hpp"

#include <algorithm>

namespace pset {

Repair::Repair(const Directory& directory, Draft& draft, const IdSet& departed)
    : directory_(directory), draft_(draft) {
  draft.view().for_each([&](const SetPointer& set) { inspect(*set, departed); });
  for (const auto& [name, created] : draft.working()) inspect(name, created);
}

void Repair::inspect(const Set& set, const IdSet& departed) {
  if (!set.parents.empty() || (departed.empty() && set.members.vacancies() == 0)) return;
  Damage damage{set.id.name, set.repair};
  set.members.tree().for_each_slot([&](uint32_t rank, Slot slot) {
    const bool hole = is_vacant(slot) ? !has_left(owner(slot)) : departed.contains(ProcessId(slot));
    if (hole) damage.holes.emplace_back(rank, slot);
  });
  note(std::move(damage));
}

void Repair::inspect(std::string_view name, const Draft::Working& created) {
  Damage damage{name, created.repair};
  for (uint32_t rank = 0; rank < created.slots.size(); ++rank) {
    const Slot slot = created.slots[rank];
    if (!directory_.processes().is_live(holder(slot))) damage.holes.emplace_back(rank, slot);
  }
  note(std::move(damage));
}

bool Repair::has_left(ProcessId process) const {
  return directory_.processes().departure(process) == Cause::kLeft;
}

void Repair::note(Damage damage) {
  if (damage.holes.empty()) return;
  if (damage.repair != PSET_REPAIR_SHRINK) {
    for (const auto& [rank, slot] : damage.holes) {
      Place& place = places_[owner(slot)];
      if (place.filling == 0) formers_.push_back(owner(slot));
      place.filling = vacancy_of(owner(slot));
      place.same_launch = place.same_launch || damage.repair == PSET_REPAIR_REPLACE_LAUNCH;
    }
  }
  damage_.push_back(std::move(damage));
}

void Repair::fill(ProcessId former, Place& place, SparePicker& spares, Duration wall_time) {
  if (has_left(former)) return;
  if (const Duration until = directory_.faults().vacant_until(former); wall_time < until) {
    verdict_.next_chance = std::min(until, verdict_.next_chance.value_or(until));
    return;
  }
  // A rank that never came has no record, and is of launch 0.
  const uint32_t launch = directory_.process(former).value_or(ProcessRecord()).label.launch;
  if (const auto spare = spares.take(place.same_launch ? std::optional(launch) : std::nullopt)) {
    place.filling = spare->value;
    append(verdict_.enlisted, *spare, former);
  }
}

void Repair::mend(const Damage& damage) {
  if (damage.repair == PSET_REPAIR_SHRINK) {
    Slots& slots = draft_.edit(damage.name).slots;
    for (const auto& [rank, slot] : damage.holes) slots[rank] = 0;
    std::erase(slots, 0);
    return;
  }
  Slots* slots = nullptr;  // a set that is not edited gets no new version
  for (const auto& [rank, slot] : damage.holes) {
    const Slot filling = places_.get(owner(slot)).filling;
    if (filling == slot) continue;
    if (slots == nullptr) slots = &draft_.edit(damage.name).slots;
    (*slots)[rank] = filling;
  }
}

Repair::Verdict Repair::run(SparePicker& spares, const Startup& startup, Duration wall_time) && {
  const IdSet bound = formers_.empty() ? IdSet() : startup.bound_to_launch();
  std::ranges::sort(formers_);
  // Places that only some spares can take choose first.
  for (const ProcessId former : formers_) {
    Place& place = places_[former];
    place.same_launch = place.same_launch || bound.contains(former);
    if (place.same_launch) fill(former, place, spares, wall_time);
  }
  for (const ProcessId former : formers_) {
    Place& place = places_[former];
    if (!place.same_launch) fill(former, place, spares, wall_time);
  }
  for (const Damage& damage : damage_) mend(damage);
  return std::move(verdict_);
}

}  // namespace pset
