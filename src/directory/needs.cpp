#include "directory/needs.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "directory/family.hpp"

namespace pset {
namespace {

bool is_awaited(const Directory& directory, const LayoutSet& set) {
  return directory.view().last_version(set.name) == Version();
}

std::set<Family> families_among(const Directory& directory, const Slots& slots) {
  std::set<Family> families;
  for (const Slot slot : slots) {
    if (directory.process(owner(slot))) families.insert(directory.family_of(owner(slot)));
    if (families.size() > 1) break;
  }
  return families;
}

// No other process can meet with those, so a set of them has no part for another program.
bool is_of_slots(std::optional<Family> family) { return family && is_launched(*family); }

std::optional<Family> only_one(const std::set<Family>& families) {
  return families.size() == 1 ? std::optional(*families.begin()) : std::nullopt;
}

std::optional<Family> launchers_family(const Directory& directory) {
  static const std::array families{family_named(kLaunchersFamily), family_named(kBlocksFamily)};
  for (const Family family : families) {
    if (!directory.has_died_out(family)) return family;
  }
  return std::nullopt;
}

// The one named family that holds no rank, and for which the layout has no set.
template <class Counts>
std::optional<Family> idle_program(const Directory& directory, const Counts& spares) {
  std::set<Family> idle;
  for (const auto& [family, count] : spares) {
    if (family != Family() && count == directory.live_count_of(family)) idle.insert(family);
  }
  for (const auto& [set, family] : directory.layout_families()) idle.erase(family);
  return only_one(idle);
}

}  // namespace

Kind kind_of(const Directory& directory, ProcessId process) {
  return {directory.process(process).value_or(ProcessRecord()).label.launch,
          directory.family_of(process)};
}

Slots first_list(const Directory& directory, const LayoutSet& set) {
  Slots slots = expand(set.ranks);
  for (Slot& slot : slots) {
    const ProcessId first = id_of_rank(slot);
    slot = (set.repair == PSET_REPAIR_SHRINK ? first : directory.heir(first)).value;
  }
  return slots;
}

std::optional<Family> common_family(const Directory& directory, const Slots& slots) {
  return only_one(families_among(directory, slots));
}

Needs::Needs(const Directory& directory) : directory_(directory) {}

void Needs::note(ProcessId member, std::string_view set, pset_repair repair) {
  if (repair == PSET_REPAIR_REPLACE_LAUNCH) bound_.insert(member);
  if (directory_.process(member)) return;
  if (const std::optional<Family> declared = declared_family(set)) {
    declared_[member] = *declared;
    return;
  }
  const auto& late = strangers().by_rank;
  const auto itself = late.find(member);
  const bool overruled = itself != late.end() && !is_of_slots(kinship_within(set).family);
  const Kinship own = kinship_within(set);
  const std::optional<Family> family = overruled ? itself->second : own.family;
  if (family) adopted_.try_emplace(member, *family);
  if (family.value_or(Family()) != Family() || !is_late(set)) return;
  if (const std::optional<Family> slots = family ? std::nullopt : launchers_family(directory_)) {
    guessed_.try_emplace(member, *slots);
  } else if (const auto named =
                 family ? std::nullopt : idle_program(directory_, strangers().spares)) {
    guessed_.try_emplace(member, *named);
  } else {
    awaited_.insert(member);
  }
}

Need Needs::in_place_of(ProcessId member) {
  if (!std::exchange(knows_awaited_, true)) {
    for (const LayoutSet& set : directory_.layout().sets) {
      if (set.repair != PSET_REPAIR_REPLACE_LAUNCH || !is_awaited(directory_, set)) continue;
      for (const Slot slot : first_list(directory_, set)) bound_.insert(owner(slot));
    }
  }
  const Kind kind = kind_of(directory_, member);
  const auto launch = bound_.contains(member) ? std::optional(kind.launch) : std::nullopt;
  if (directory_.process(member)) return need(kind.family, launch);
  if (awaited_.contains(member) && !declared_.contains(member)) return {.own_process = true};
  for (const auto* families : {&declared_, &adopted_, &guessed_}) {
    if (families->contains(member)) return need(families->at(member), launch);
  }
  return need(std::nullopt, launch);
}

Need Needs::beside(ProcessId member, std::string_view set, pset_repair repair) {
  const Kind kind = kind_of(directory_, member);
  return need(directory_.process(member) ? kind.family : family_in(set),
              repair == PSET_REPAIR_REPLACE_LAUNCH ? std::optional(kind.launch) : std::nullopt);
}

Need Needs::of_newcomer(std::string_view set) { return need(family_in(set), std::nullopt); }

ProcessId Needs::latecomer(ProcessId member) {
  const auto found = strangers().latecomers.find(member);
  return found == strangers().latecomers.end() ? ProcessId() : found->second;
}

Need Needs::need(std::optional<Family> family, std::optional<uint32_t> launch) const {
  const bool died_out = family && !is_of_slots(family) && directory_.has_died_out(*family) &&
                        std::ranges::none_of(directory_.layout_families(),
                                             [&](const auto& set) { return set.second == family; });
  return {launch, died_out ? std::nullopt : family, died_out};
}

std::map<std::string_view, Needs::Relations>& Needs::relations() {
  if (relations_) return *relations_;
  auto& all = relations_.emplace();
  directory_.view().for_each([&](const SetPointer& set) {
    for (const std::string& parent : set->parents) all[parent].followers.push_back(set->id.name);
  });
  for (const LayoutSet& set : directory_.layout().sets) {
    if (!is_awaited(directory_, set)) continue;
    all[set.name].awaited = &set;
    for (const std::string& parent : set.parents) all[parent].followers.push_back(set.name);
  }
  return all;
}

// It recurses no deeper than kMaxUnions, and only into unions that have yet to be made.
Needs::Kinship Needs::kinship_within(std::string_view set) {
  if (const auto known = kinships_.find(set); known != kinships_.end()) return known->second;
  std::set<Family> families;
  bool mixed = false;
  if (const std::optional<Family> declared = declared_family(set)) {
    families.insert(*declared);
  } else if (const Emptied* last = directory_.emptied(std::string(set));
             last != nullptr && last->family) {
    families.insert(*last->family);
  } else if (const SetPointer current = directory_.view().find(set)) {
    families = families_among(directory_, current->members.slots());
  } else if (const auto found = relations().find(set);
             found != relations().end() && found->second.awaited != nullptr) {
    families = families_among(directory_, first_list(directory_, *found->second.awaited));
    for (const std::string& parent : found->second.awaited->parents) {
      const Kinship part = kinship_within(parent);
      if (part.family) families.insert(*part.family);
      mixed = mixed || (part.known && !part.family);
    }
  }
  return kinships_[std::string(set)] = {mixed || !families.empty(),
                                        mixed ? std::nullopt : only_one(families)};
}

const Needs::Strangers& Needs::strangers() {
  if (strangers_) return *strangers_;
  Strangers& found = strangers_.emplace();
  const std::vector<ProcessId> spares = directory_.processes().spares();
  for (const ProcessId spare : spares) ++found.spares[directory_.family_of(spare)];
  for (const ProcessId spare : spares) {
    const Family family = directory_.family_of(spare);
    const Label label = directory_.process(spare).value_or(ProcessRecord()).label;
    if (directory_.is_latecomer(spare)) found.latecomers.try_emplace(id_of_rank(label.rank), spare);
    if (found.spares[family] != directory_.live_count_of(family)) continue;
    found.first = found.first.value_or(family);
    if (label.launch == 0) found.by_rank.try_emplace(id_of_rank(label.rank), family);
  }
  return found;
}

std::optional<Family> Needs::declared_family(std::string_view set) const {
  const auto found = directory_.layout_families().find(std::string(set));
  return found == directory_.layout_families().end() ? std::nullopt : std::optional(found->second);
}

bool Needs::is_late(std::string_view set) {
  if (const auto known = late_.find(set); known != late_.end()) return known->second;
  const SetPointer current = directory_.view().find(set);
  const auto found = relations().find(set);
  const LayoutSet* awaited = found == relations().end() ? nullptr : found->second.awaited;
  if (!current && awaited == nullptr) return false;
  const Slots slots = current ? current->members.slots() : first_list(directory_, *awaited);
  return late_[std::string(set)] = std::ranges::all_of(slots, [&](Slot slot) {
           return !directory_.process(owner(slot)) || directory_.is_latecomer(owner(slot));
         });
}

// A union may couple different programs, so what it tells is only a guess.
std::optional<Family> Needs::family_in(std::string_view set) {
  if (const Kinship own = kinship_within(set); own.known) return own.family;
  const std::optional<Family> guess = family_around(set);
  if (!guess || is_of_slots(guess) || strangers().spares.contains(*guess)) return guess;
  return strangers().first.value_or(*guess);
}

std::optional<Family> Needs::family_around(std::string_view set) {
  std::set<std::string_view> seen{set};
  for (std::vector nearest{set}; !nearest.empty();) {
    bool known = false;
    for (const std::string_view name : nearest) {
      const Kinship kinship = kinship_within(name);
      if (kinship.family) return kinship.family;
      known = known || kinship.known;
    }
    if (known) break;
    for (const std::string_view name : std::exchange(nearest, {})) {
      const auto found = relations().find(name);
      if (found == relations().end()) continue;
      std::ranges::copy_if(found->second.followers, std::back_inserter(nearest),
                           [&](std::string_view follower) { return seen.insert(follower).second; });
    }
  }
  return std::nullopt;
}

}  // namespace pset
