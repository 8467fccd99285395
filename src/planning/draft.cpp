#include "planning/draft.hpp"

#include <algorithm>
#include <utility>

#include "directory/history.hpp"
#include "directory/id_table.hpp"
#include "planning/diff.hpp"

namespace pset {
namespace {

// Fewer are short enough in any case.
constexpr size_t kManySplices = 256;

Members after_splices(const Members& list, std::span<const Splice> splices) {
  Result<Members> after = list.spliced(splices);
  PSET_ASSERT(after.has_value());
  return *std::move(after);
}

std::vector<Splice> whole_list(const Members& list) {
  if (list.size() == 0) return {};
  return {{0, 0, list.tree().slice(0, list.size())}};
}

}  // namespace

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

// The effort covers the view's making a new one, too.
Lineage& Draft::own_lineage() {
  if (lineage_) return *lineage_;
  Lineage& copy = lineage_.emplace(view_.lineage());
  spend(view_.name_count() * kVisitEffort);
  for (const auto& [parent, followers] : copy.followers) spend(followers.size() * kNameEffort);
  return copy;
}

std::optional<std::string_view> Draft::follower(const std::string& parent) const {
  const auto found = lineage().followers.find(parent);
  if (found == lineage().followers.end() || found->second.empty()) return std::nullopt;
  return found->second.front();
}

UnionLoad Draft::union_load() const {
  UnionLoad load;
  for (const auto& [parent, followers] : lineage().followers) {
    if (followers.empty()) continue;
    const Working* set = find(parent);
    load.parents += followers.size();
    load.ranks += followers.size() * (set ? set->size() : view_.find(parent)->members.size());
  }
  return load;
}

Slots Draft::read(std::string_view name) {
  const Working* set = find(name);
  Slots slots = set ? set->slots : view_.find(name)->members.slots();
  spend(slots.size());
  return slots;
}

void Draft::create(const std::string& name, Slots slots, pset_repair repair,
                   std::vector<std::string> parents) {
  spend(slots.size() + kNameEffort);
  const auto& [key, set] =
      *working_.insert_or_assign(name, Working{std::move(slots), repair, std::move(parents), true})
           .first;
  changed_.insert(key);
  if (!set.parents.empty()) own_lineage().add_union(key, set.parents);
  spend(set.parents.size() * kNameEffort);
}

Draft::Working& Draft::edit(std::string_view name) {
  auto found = working_.find(name);
  if (found == working_.end()) {
    const SetPointer set = view_.find(name);
    spend(set->members.size() * kEditEffort);
    found = working_.emplace(name, Working{set->members.slots(), set->repair, set->parents}).first;
  }
  spend(kNameEffort);
  changed_.insert(found->first);
  return found->second;
}

void Draft::mend(std::string_view name, Holes holes) {
  const auto created = working_.find(name);
  if (created == working_.end()) {
    changed_.insert(add_mended(name, std::move(holes))->first);
    return;
  }
  Slots& slots = created->second.slots;
  for (const Hole& hole : holes) slots[hole.rank] = hole.filling;
  std::erase(slots, 0);
}

Draft::WorkingSets::iterator Draft::add_mended(std::string_view name, Holes holes) {
  const SetPointer set = view_.find(name);
  std::vector<Splice> splices = splices_for(holes);
  Members list = after_splices(set->members, splices);
  spend(holes.size() * kEditEffort + kNameEffort);
  Working made{.repair = set->repair,
               .parents = set->parents,
               .mended = Mended{std::move(holes), std::move(splices), std::move(list)}};
  return working_.emplace(name, std::move(made)).first;
}

void Draft::erase(std::string_view name) {
  if (!parents(name).empty()) own_lineage().unions.erase(name);
  for (const std::string& parent : parents(name)) {
    std::vector<std::string_view>& followers = own_lineage().followers[parent];
    spend(followers.size() + kNameEffort);
    std::erase(followers, name);
  }
  changed_.erase(name);
  working_[std::string(name)] = {.deleted = true};
}

void Draft::follow_unions() {
  Names stale;
  for (const std::string_view name : std::exchange(changed_, {})) {
    if (was_created(name) && !parents(name).empty()) stale.insert(name);
    mark_followers(name, stale);
  }
  while (!stale.empty()) follow(*stale.begin(), stale);
}

// These two recurse no deeper than kMaxUnions: a parent is older than its union, and outlives it.
void Draft::mark_followers(std::string_view name, Names& stale) {
  const auto& followers = lineage().followers;
  const auto found = followers.find(std::string(name));
  if (found == followers.end()) return;
  for (const std::string_view follower : found->second) {
    if (stale.insert(follower).second) mark_followers(follower, stale);
  }
}

void Draft::follow(std::string_view name, Names& stale) {
  if (stale.erase(name) == 0) return;
  const std::vector<std::string>& sources = parents(name);
  spend(sources.size() * kNameEffort);
  for (const std::string& parent : sources) follow(parent, stale);
  if (exhausted()) return;
  const SetPointer before = view_.find(name);
  if (std::optional<Holes> holes = find(name) ? std::nullopt : inherit_holes(*before)) {
    add_mended(name, *std::move(holes));
    return;
  }
  Slots merged = merge(sources, before ? before->members.size() : 0);
  spend(merged.size() * (kEditEffort - 1));
  Working& set = working_[std::string(name)];
  set.slots = std::move(merged);
  if (set.parents.empty()) set.parents = sources;
}

// A member has its place in a union from the first parent that has it, and shares its fate there.
// Nothing if the union must be merged anew: a parent was edited, or that first one drops a member
// whose place a later one may keep.
std::optional<Holes> Draft::inherit_holes(const Set& set) {
  IdSet mended;
  IdTable<Slot> fillings;
  for (const std::string& name : set.parents) {
    const Working* parent = find(name);
    if (parent == nullptr) continue;
    if (!parent->mended) return std::nullopt;
    spend(parent->mended->holes.size());
    for (const auto& [rank, slot, filling] : parent->mended->holes) {
      if (mended.insert(owner(slot))) fillings[owner(slot)] = filling;
      if (fillings.get(owner(slot)) == 0 && (filling != 0 || is_vacant(slot))) return std::nullopt;
    }
  }
  if (mended.empty()) return Holes();
  spend(set.members.tree().run_count());
  Holes holes = HoleFinder(mended).in(set.members);
  std::erase_if(holes, [&](const Hole& hole) { return !mended.contains(owner(hole.slot)); });
  for (Hole& hole : holes) hole.filling = fillings.get(owner(hole.slot));
  return holes;
}

Slots Draft::merge(const std::vector<std::string>& parents, size_t expected_size) {
  Slots merged;
  merged.reserve(expected_size);
  IdSet seen;
  const auto add = [&](Slot slot) {
    if (seen.insert(owner(slot))) merged.push_back(slot);
  };
  for (const std::string& parent : parents) {
    if (exhausted()) break;
    const Working* set = find(parent);
    if (set != nullptr && !set->mended) {
      std::ranges::for_each(set->slots, add);
      spend(set->slots.size());
    } else {
      const RunTree& tree =
          (set != nullptr ? set->mended->list : view_.find(parent)->members).tree();
      tree.for_each_slot([&](uint32_t /*rank*/, Slot slot) { add(slot); });
      spend(tree.size());
    }
  }
  return merged;
}

SetChange Draft::describe(const std::string& name, Working set) {
  SetChange change{.set = {name, view_.last_version(name)},
                   .deleted = set.deleted,
                   .previous = view_.last_index(name),
                   .repair = set.repair,
                   .epoch = view_.epoch().next()};
  if (set.deleted) return change;
  change.set.version = view_.next_version(name);
  const SetPointer before = view_.find(name);
  if (set.created) {
    change.whole = true;
    change.splices = diff({}, set.slots);
    change.parents = std::move(set.parents);
    const bool same = before && before->members.slots() == set.slots;
    change.digest = same ? before->digest : digest_of(std::move(set.slots));
    spend(change.splices.size() * kSpliceEffort);
    return change;
  }
  change.splices =
      set.mended ? std::move(set.mended->splices) : diff(before->members.slots(), set.slots);
  // Kept out of the change until its form is chosen, which the digest's length must not sway.
  const uint64_t digest = digest_after(before->digest, change.splices);
  spend(change.splices.size() * kSpliceEffort);
  const Members after =
      set.mended ? set.mended->list : after_splices(before->members, change.splices);
  change.whole = is_due_whole(change.set.version, before->members.tree().run_count());
  // So no repair takes more of an entry than the lists themselves, which kMaxTotalRanks bounds.
  if (change.whole || change.splices.size() >= kManySplices) {
    SetChange list{.splices = whole_list(after)};
    change.whole = change.whole || encode(list).size() < encode(change).size();
    if (change.whole) change.splices = std::move(list.splices);
  }
  change.digest = digest;
  if (!change.whole) change.excerpt = excerpt_for(change, before->members, after);
  if (change.whole || (change.excerpt && change.excerpt->rank == 0)) {
    change.parents = std::move(set.parents);
  }
  return change;
}

std::vector<SetChange> Draft::finish() {
  std::vector<SetChange> changes;
  for (auto& [name, set] : working_) {
    if (exhausted()) break;
    if (set.deleted && !view_.find(name)) continue;
    changes.push_back(describe(name, std::move(set)));
  }
  return changes;
}

}  // namespace pset
