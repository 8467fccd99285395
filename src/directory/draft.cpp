#include "directory/draft.hpp"

#include <algorithm>

#include "directory/diff.hpp"
#include "directory/history.hpp"
#include "directory/id_set.hpp"

namespace pset {

const Draft::Working* Draft::find(std::string_view name) const {
  const auto found = working_.find(name);
  return found == working_.end() ? nullptr : &found->second;
}

bool Draft::exists(std::string_view name) const {
  const Working* set = find(name);
  return set ? !set->deleted : view_.find(name) != nullptr;
}

bool Draft::was_created(std::string_view name) const {
  const Working* set = find(name);
  return set != nullptr && set->created;
}

const std::vector<std::string>& Draft::parents(std::string_view name) const {
  const Working* set = find(name);
  return set ? set->parents : view_.find(name)->parents;
}

std::vector<std::string_view> Draft::unions() const {
  std::vector<std::string_view> names;
  view_.for_each([&](const SetPointer& set) {
    if (!set->parents.empty() && find(set->id.name) == nullptr) names.emplace_back(set->id.name);
  });
  for (const auto& [name, set] : working_) {
    if (!set.parents.empty()) names.emplace_back(name);
  }
  return names;
}

Slots Draft::read(std::string_view name) {
  const Working* set = find(name);
  Slots slots = set ? set->slots : view_.find(name)->members.slots();
  spend(slots.size());
  return slots;
}

void Draft::create(const std::string& name, Slots slots, pset_repair repair,
                   std::vector<std::string> parents) {
  spend(slots.size());
  working_[name] = {std::move(slots), repair, std::move(parents), true};
}

Draft::Working& Draft::edit(std::string_view name) {
  if (const auto found = working_.find(name); found != working_.end()) return found->second;
  const SetPointer set = view_.find(name);
  return working_.emplace(name, Working{read(name), set->repair, set->parents}).first->second;
}

void Draft::erase(std::string_view name) { working_[std::string(name)] = {.deleted = true}; }

void Draft::follow_unions() {
  if (working_.empty()) return;
  std::unordered_set<std::string_view> followed;
  for (const std::string_view name : unions()) follow(name, followed);
}

// Recurses no deeper than kMaxUnions: a parent is older than its union, and outlives it.
void Draft::follow(std::string_view name, std::unordered_set<std::string_view>& followed) {
  const std::vector<std::string>& sources = parents(name);
  if (sources.empty() || exhausted() || !followed.insert(name).second) return;
  bool stale = was_created(name);
  for (const std::string& parent : sources) {
    follow(parent, followed);
    stale = stale || find(parent) != nullptr;
  }
  spend(sources.size());
  if (!stale) return;
  const SetPointer before = view_.find(name);
  Slots merged = merge(sources, before ? before->members.size() : 0);
  Working& set = working_[std::string(name)];
  set.slots = std::move(merged);
  if (set.parents.empty()) set.parents = sources;
}

Slots Draft::merge(const std::vector<std::string>& parents, size_t expected_size) {
  Slots merged;
  merged.reserve(expected_size);
  IdSet seen;
  const auto add = [&](Slot slot) {
    if (seen.insert(owner(slot))) merged.push_back(slot);
  };
  for (const std::string& parent : parents) {
    if (const Working* set = find(parent)) {
      std::ranges::for_each(set->slots, add);
      spend(set->slots.size());
    } else {
      const RunTree& tree = view_.find(parent)->members.tree();
      tree.for_each_slot([&](uint32_t /*rank*/, Slot slot) { add(slot); });
      spend(tree.size());
    }
  }
  return merged;
}

SetChange Draft::describe(const std::string& name, Working set) const {
  SetChange change{.set = {name, view_.last_version(name)},
                   .deleted = set.deleted,
                   .previous = view_.last_index(name),
                   .repair = set.repair,
                   .epoch = view_.epoch().next()};
  if (set.deleted) return change;
  change.set.version = change.set.version.next();
  const SetPointer before = view_.find(name);
  change.whole =
      set.created || is_due_whole(change.set.version, before->members.tree().run_count());
  change.splices = diff(change.whole ? Slots() : before->members.slots(), set.slots);
  if (!change.whole) change.excerpt = excerpt_for(change, before->members, set.slots);
  if (change.whole || (change.excerpt && change.excerpt->rank == 0)) {
    change.parents = std::move(set.parents);
  }
  change.digest = digest_of(std::move(set.slots));
  return change;
}

std::vector<SetChange> Draft::finish() && {
  std::vector<SetChange> changes;
  for (auto& [name, set] : working_) {
    if (!set.deleted || view_.find(name)) changes.push_back(describe(name, std::move(set)));
  }
  return changes;
}

}  // namespace pset
