#include "directory/inheritance.hpp"

#include <algorithm>
#include <set>

#include "directory/layout_worlds.hpp"

namespace pset {
namespace {

using Names = std::set<std::string_view>;
using Ranks = std::set<uint32_t>;

void insert_all(Ranks& ranks, const Runs& more) {
  for_each_number(more, [&](uint32_t rank) { ranks.insert(rank); });
}

// A set that is left with nothing goes too. Parents come before their unions.
void take_out_of_sets(Layout& layout, const Ranks& freed) {
  std::set<std::string> gone;
  for (LayoutSet& set : layout.sets) {
    std::vector<uint32_t> ranks = expand(set.ranks);
    if (std::erase_if(ranks, [&](uint32_t rank) { return freed.contains(rank); }) > 0)
      set.ranks = to_runs(ranks);
    std::erase_if(set.parents, [&](const std::string& name) { return gone.contains(name); });
    if (set.ranks.empty() && set.parents.empty()) gone.insert(set.name);
  }
  std::erase_if(layout.sets, [&](const LayoutSet& set) { return gone.contains(set.name); });
}

// Returns the ranks that those worlds had.
Ranks leave_out_finished(Layout& layout, const Layout& whole) {
  Names finished;
  for (const InheritedWorld& world : whole.inherited) {
    if (!world.has_finished) continue;
    finished.insert(world.terms.set);
    layout.finished.push_back({world.terms, world.ranks});
  }
  const auto has_finished = [&](const WorldTerms& terms) { return finished.contains(terms.set); };
  const LayoutSets sets(whole);
  Ranks freed;
  for (const WorldTerms& terms : whole.worlds) {
    if (!has_finished(terms)) continue;
    for (const LayoutSet* set : sets.plain_within(terms.set)) insert_all(freed, set->ranks);
  }
  std::erase_if(layout.worlds, has_finished);
  take_out_of_sets(layout, freed);
  return freed;
}

// A world for which the launchers have no such ranks becomes short, like any other.
void declare_started(Layout& layout, const Layout& whole, Ranks& spares) {
  Ranks taken;
  for (const LayoutSet& set : layout.sets) insert_all(taken, set.ranks);
  uint32_t next = 0;
  for (const InheritedWorld& world : whole.inherited) {
    if (world.has_finished || !world.was_started) continue;
    LayoutSet& set = layout.sets.emplace_back(LayoutSet{.name = world.terms.set});
    for (uint32_t count = 0; count < world.ranks; ++count, ++next) {
      while (taken.contains(next)) ++next;
      append(set.ranks, next);
      spares.erase(next);
    }
    layout.worlds.push_back(world.terms);
  }
}

}  // namespace

const InheritedWorld* find_inherited(const Layout& layout, std::string_view name) {
  const auto found = std::ranges::find_if(
      layout.inherited, [&](const InheritedWorld& world) { return world.terms.set == name; });
  return found == layout.inherited.end() ? nullptr : &*found;
}

Layout remaining_layout(const Layout& whole) {
  Layout layout = whole;
  layout.inherited.clear();
  if (whole.inherited.empty() || !whole.declares_worlds()) return layout;
  Ranks spares = leave_out_finished(layout, whole);
  insert_all(spares, whole.spares);
  declare_started(layout, whole, spares);
  layout.spares = to_runs(std::vector(spares.begin(), spares.end()));
  // The services would have nobody to serve.
  if (layout.end == JobEnd::kAfterWorlds &&
      std::ranges::all_of(layout.worlds, &WorldTerms::service)) {
    layout.worlds.clear();
  }
  return layout;
}

}  // namespace pset
