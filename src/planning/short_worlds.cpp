#include "planning/short_worlds.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "directory/wholeness.hpp"

namespace pset {
namespace {

struct ShortWorld {
  size_t lack = 0;
  std::vector<ProcessId> slots;  // that another world could use
  bool can_be_whole = true;
};

ShortWorld survey(const Set& set, const Directory& directory, const Bitmap& unusable) {
  static const Family launchers = family_named(kLaunchersFamily);
  ShortWorld world{.lack = set.members.vacancies(), .can_be_whole = set.members.size() != 0};
  for (const Slot slot : set.members.slots()) {
    // The ranks of a process that has left are given up for good.
    if (directory.processes().departure(owner(slot)) == Cause::kLeft) world.can_be_whole = false;
    const auto record = is_vacant(slot) ? std::nullopt : directory.process(holder(slot));
    if (record && directory.family_of(holder(slot)) == launchers && !unusable.test(record->node))
      world.slots.push_back(holder(slot));
  }
  return world;
}

}  // namespace

std::vector<ProcessId> slots_to_pool(const Directory& directory, const Bitmap& late,
                                     SparePicker spares) {
  Bitmap unusable = directory.drained();
  unusable.merge(late);
  std::vector<ShortWorld> worlds;
  for (const auto& [name, world] : directory.worlds()) {
    if (!world.terms.service && is_short(world, directory))
      worlds.push_back(survey(*directory.view().find(name), directory, unusable));
  }
  if (worlds.size() < 2) return {};
  // Repair fills in this order, so no giver gets its own slots back.
  std::ranges::stable_sort(worlds, {}, [](const ShortWorld& world) {
    return std::pair(!world.can_be_whole, world.lack);
  });
  size_t at_hand = spares.count({.family = family_named(kLaunchersFamily)});
  std::vector<ProcessId> given;
  size_t enough = 0;  // so many of those make some world whole
  auto giver = std::prev(worlds.end());
  for (auto taker = worlds.begin(); taker < giver && taker->can_be_whole; ++taker) {
    while (at_hand < taker->lack && taker < giver) {
      if (giver->slots.empty()) {
        --giver;
        continue;
      }
      given.push_back(giver->slots.back());
      giver->slots.pop_back();
      ++at_hand;
    }
    if (at_hand < taker->lack) break;
    at_hand -= taker->lack;
    enough = given.size();
  }
  given.resize(enough);
  return given;
}

}  // namespace pset
