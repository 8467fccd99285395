#include "planning/publish.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

// For one publish. It bounds the coordinator's time and memory.
constexpr Effort kMaxEffort = 4 * kMaxTotalRanks;

IdSet owners_of(const Slots& slots) {
  IdSet owners;
  for (const Slot slot : slots) owners.insert(owner(slot));
  return owners;
}

struct Totals {
  size_t names = 0;
  size_t sets = 0;
  size_t ranks = 0;

  void add(int64_t more_sets, int64_t more_ranks) {
    sets += more_sets;
    ranks += more_ranks;
  }
};

class Publisher {
 public:
  Publisher(const Directory& directory, const Startup& startup, SparePicker& spares, Effort& spent)
      : directory_(directory),
        startup_(startup),
        spares_(spares),
        needs_(directory),
        draft_(directory.view(), spent, kMaxEffort) {}

  Result<Change> run(const std::vector<Edit>& edits) && {
    // Conditions come first, so that a stale caller hears of a conflict and not of its effects; and
    // spares that are named are set aside before any is picked.
    for (const auto step :
         {&Publisher::check_condition, &Publisher::check_members, &Publisher::apply}) {
      for (const Edit& edit : edits) {
        Result<> done = (this->*step)(edit).and_then([&] { return check_effort(); });
        if (!done) return tl::unexpected(done.error());
      }
    }
    draft_.follow_unions();
    return check_effort()
        .and_then([&] { return check_repeats(); })
        .and_then([&] { return check_worlds(); })
        .and_then([&] { return check_totals(); })
        .and_then([&] { return check_unions(); })
        .and_then([&] { return finish(); });
  }

 private:
  static bool creates(const Edit& edit) {
    return edit.kind == EditKind::kCreate || edit.kind >= EditKind::kUnion;
  }

  Result<> check_condition(const Edit& edit) {
    if (edit.kind > EditKind::kDifference) return fail(PSET_BAD_ARGUMENT, "unknown kind of edit");
    if (Result<> name = check_name(edit.set.name); !name) return name;
    if (Result<> allowed = check_world(edit); !allowed) return allowed;
    if (!creates(edit)) return check_version(edit.set);
    if (edit.set.version != Version()) {
      return fail(PSET_BAD_ARGUMENT, "creating {} takes no version", edit.set.name);
    }
    if (Result<> repair = check_repair(edit.repair); !repair) return repair;
    if (edit.kind != EditKind::kCreate) {
      draft_.spend(edit.parents.size() * 2 * kNameEffort);
      if (Result<> names = check_parents(parent_names(edit)); !names) return names;
      for (const SetName& parent : edit.parents) {
        if (Result<> version = check_version(parent); !version) return version;
      }
    }
    to_create_.insert(edit.set.name);
    return {};
  }

  [[nodiscard]] const WorldRecord* declared_world(const std::string& name) const {
    return directory_.declares_worlds() ? directory_.world(name) : nullptr;
  }

  [[nodiscard]] Result<> check_world(const Edit& edit) const {
    const WorldRecord* world = declared_world(edit.set.name);
    if (world == nullptr) return {};
    if (world->end) {
      return fail(PSET_BAD_ARGUMENT, "{} is a world that has ended, and its name is not used again",
                  edit.set.name);
    }
    if (edit.kind != EditKind::kDelete) return {};
    return fail(PSET_BAD_ARGUMENT, "{0} is a world; end it with `pset end --world {0}`",
                edit.set.name);
  }

  // At the end, so that a change can move a slot from one world to another.
  [[nodiscard]] Result<> check_worlds() {
    std::map<ProcessId, std::string_view> homes;
    for (const auto& [name, set] : draft_.working()) {
      const WorldRecord* world = declared_world(name);
      if (world == nullptr || world->end) continue;
      if (set.size() == 0) {
        return fail(PSET_BAD_ARGUMENT,
                    "the world {0} would have no rank; end it with `pset end --world {0}`", name);
      }
      for (const Slot slot : set.mended ? set.mended->list.slots() : set.slots) {
        const WorldRecord* old = directory_.world_of(owner(slot));
        const bool stays_there = old != nullptr && !draft_.working().contains(old->name());
        const std::string_view home =
            homes.try_emplace(owner(slot), stays_there ? old->name() : name).first->second;
        if (home == name) continue;
        return fail(PSET_BAD_ARGUMENT, "process {} would be in two worlds, {} and {}",
                    owner(slot).value, home, name);
      }
    }
    return {};
  }

  [[nodiscard]] Result<> check_version(const SetName& set) const {
    const View& view = directory_.view();
    const Version last = view.last_version(set.name);
    if (to_create_.contains(set.name)) {
      const Version next = view.next_version(set.name);
      if (set.version == Version() || set.version == next) return {};
      return fail(PSET_CONFLICT, "this change creates {}, not {}",
                  to_string(SetName{set.name, next}), to_string(set));
    }
    if (last == Version()) return fail(PSET_NOT_FOUND, "there is no set named {}", set.name);
    if (set.version == Version()) {
      return fail(PSET_BAD_ARGUMENT, "{}: versions count from 1", to_string(set));
    }
    return view.check_current(set);
  }

  Result<> check_members(const Edit& edit) {
    const uint64_t count = length(edit.members);
    if (count > kMaxProcesses) {
      return fail(PSET_BAD_ARGUMENT, "an edit names {} members at most", kMaxProcesses);
    }
    if (count > 0 && (edit.kind == EditKind::kDelete || edit.kind >= EditKind::kUnion)) {
      return fail(PSET_BAD_ARGUMENT, "deleting or combining {} takes no members", edit.set.name);
    }
    draft_.spend(count * kProcessEffort);
    const ProcessTable& processes = directory_.processes();
    IdSet named;
    for (const uint32_t member : expand(edit.members)) {
      if (member == PSET_ANY_SPARE && edit.kind != EditKind::kRemove) continue;
      const ProcessId id(member);
      if (processes.is_live(id) && !processes.is_spare(id) && named.insert(id)) continue;
      const std::optional<ProcessRecord> record = directory_.process(id);
      if (member == PSET_VACANT) return fail(PSET_BAD_ARGUMENT, "process ids count from 1, not 0");
      if (!record) return fail(PSET_NOT_FOUND, "there is no process {}", member);
      if (!record->live) return fail(PSET_CONFLICT, "process {} is no longer in the job", member);
      if (!named.insert(id)) return fail(PSET_BAD_ARGUMENT, "process {} is listed twice", member);
      if (directory_.drained().test(record->node)) {
        return fail(PSET_CONFLICT, "the spare {} is on a drained node", member);
      }
      if (spares_.reserve(id)) change_.enlisted.push_back({id});
    }
    return {};
  }

  Result<> apply(const Edit& edit) {
    const std::string& name = edit.set.name;
    if (creates(edit)) return create(edit);
    if (!draft_.exists(name)) return fail(PSET_BAD_ARGUMENT, "this change has deleted {}", name);
    if (edit.kind == EditKind::kDelete) return erase(name);
    if (!draft_.parents(name).empty()) {
      return fail(PSET_BAD_ARGUMENT, "{} is a union; edit one of its parents instead", name);
    }
    if (edit.kind == EditKind::kRemove) return remove(edit);
    return edit.kind == EditKind::kAdd ? add(edit) : replace(edit);
  }

  Result<> create(const Edit& edit) {
    const std::string& name = edit.set.name;
    if (draft_.exists(name)) return fail(PSET_CONFLICT, "{} exists already", name);
    if (startup_.awaits(name)) {
      return fail(PSET_CONFLICT, "{} is in the layout, and waits for its ranks", name);
    }
    if (edit.kind == EditKind::kCreate) {
      draft_.create(name, {}, edit.repair);
      return add(edit);
    }
    for (const SetName& parent : edit.parents) {
      if (draft_.exists(parent.name)) continue;
      return fail(PSET_BAD_ARGUMENT, "this change has deleted {}", parent.name);
    }
    if (edit.kind != EditKind::kUnion) {
      const pset_repair repair =
          edit.inherits_repair ? repair_of(edit.parents.front().name) : edit.repair;
      draft_.create(name, combine(edit, repair), repair);
      return {};
    }
    if (draft_.unions().size() >= kMaxUnions) {
      return fail(PSET_BAD_ARGUMENT, "a job has {} unions at most", kMaxUnions);
    }
    draft_.create(name, {}, PSET_REPAIR_REPLACE, parent_names(edit));
    return {};
  }

  [[nodiscard]] pset_repair repair_of(const std::string& name) const {
    const auto changed = draft_.working().find(name);
    return changed != draft_.working().end() ? changed->second.repair
                                             : draft_.view().find(name)->repair;
  }

  // An intersection or a difference.
  Slots combine(const Edit& edit, pset_repair repair) {
    draft_.follow_unions();
    Slots slots = draft_.read(edit.parents.front().name);
    const bool keep_shared = edit.kind == EditKind::kIntersection;
    for (size_t parent = 1; parent < edit.parents.size() && !draft_.exhausted(); ++parent) {
      const IdSet other = owners_of(draft_.read(edit.parents[parent].name));
      draft_.spend(slots.size());
      std::erase_if(slots, [&](Slot slot) { return other.contains(owner(slot)) != keep_shared; });
    }
    if (repair == PSET_REPAIR_SHRINK) std::erase_if(slots, is_vacant);
    return slots;
  }

  Result<> erase(const std::string& name) {
    const auto refuse = [&](std::string_view child) {
      return fail(PSET_CONFLICT, "{} can't be deleted while the union {} follows it", name, child);
    };
    if (const std::string* child = startup_.union_awaiting(name)) return refuse(*child);
    if (const auto child = draft_.follower(name)) return refuse(*child);
    draft_.erase(name);
    change_.values_stay.emplace();
    return {};
  }

  Result<> add(const Edit& edit) {
    Draft::Working& set = draft_.edit(edit.set.name);
    const size_t first = set.slots.size();
    for_each_number(edit.members, [&](uint32_t member) { set.slots.push_back(member); });
    return pick_spares(edit, std::span(set.slots).subspan(first), need_in(edit.set.name, set));
  }

  Result<> replace(const Edit& edit) {
    Draft::Working& set = draft_.edit(edit.set.name);
    if (length(edit.members) != 1) {
      return fail(PSET_BAD_ARGUMENT, "a rank is given to one process, not {}",
                  length(edit.members));
    }
    if (edit.rank >= set.slots.size()) {
      return fail(PSET_BAD_ARGUMENT, "{} has no rank {}: its size is {}", edit.set.name, edit.rank,
                  set.slots.size());
    }
    const Need need = needs_.beside(owner(set.slots[edit.rank]), edit.set.name, set.repair);
    set.slots[edit.rank] = edit.members.front().first;
    return pick_spares(edit, std::span(set.slots).subspan(edit.rank, 1), need);
  }

  Result<> remove(const Edit& edit) {
    Slots& slots = draft_.edit(edit.set.name).slots;
    draft_.spend(2 * slots.size());
    const Slots leaving = expand(edit.members);
    const IdSet present = owners_of(slots);
    for (const Slot member : leaving) {
      if (present.contains(ProcessId(member))) continue;
      return fail(PSET_CONFLICT, "process {} is not in {}", member, edit.set.name);
    }
    const IdSet removed = owners_of(leaving);
    std::erase_if(slots, [&](Slot slot) { return removed.contains(owner(slot)); });
    return {};
  }

  // A set's spares must go with its first known member, if it has one.
  [[nodiscard]] std::optional<Need> need_in(const std::string& name, const Draft::Working& set) {
    const auto known =
        std::ranges::find_if(set.slots, [](Slot slot) { return slot != PSET_ANY_SPARE; });
    if (known == set.slots.end()) return std::nullopt;
    return needs_.beside(owner(*known), name, set.repair);
  }

  Result<> pick_spares(const Edit& edit, std::span<Slot> slots, std::optional<Need> need) {
    const bool is_new = draft_.was_created(edit.set.name);
    const Need first_need = need || is_new ? Need() : needs_.of_newcomer(edit.set.name);
    auto next = slots.begin();
    for (size_t wanted = std::ranges::count(slots, PSET_ANY_SPARE); wanted > 0;) {
      const std::vector<ProcessId> spares =
          spares_.take({need.value_or(first_need), need ? wanted : 1});
      if (spares.empty()) {
        return fail(PSET_CONFLICT, "too few spares are left for {}{}", edit.set.name,
                    directory_.spare_count() < change_.enlisted.size() + wanted
                        ? ""
                        : "; some are on drained nodes, or of another launch or family");
      }
      for (const ProcessId spare : spares) {
        next = std::find(next, slots.end(), PSET_ANY_SPARE);
        *next = spare.value;
        change_.enlisted.push_back({spare});
      }
      wanted -= spares.size();
      if (!need) need = need_in(edit.set.name, draft_.edit(edit.set.name));
    }
    return {};
  }

  [[nodiscard]] Result<> check_effort() const {
    if (!draft_.exhausted()) return {};
    return fail(PSET_BAD_ARGUMENT,
                "the change is as much work as going through over {} ranks; split it", kMaxEffort);
  }

  // At the end, so that two edits can swap ranks.
  [[nodiscard]] Result<> check_repeats() const {
    for (const auto& [name, set] : draft_.working()) {
      if (!set.parents.empty()) continue;
      IdSet seen;
      for (const Slot slot : set.slots) {
        if (seen.insert(owner(slot))) continue;
        return fail(PSET_BAD_ARGUMENT, "process {} would be in {} twice", slot, name);
      }
    }
    return {};
  }

  // The layout's sets are made whatever the totals, so a change that lowers one always passes.
  Result<> check_totals() {
    const View& view = directory_.view();
    const Totals before{view.name_count(), view.totals().sets, view.totals().ranks};
    Totals after = before;
    for (const auto& [name, set] : draft_.working()) {
      if (const SetPointer old = view.find(name)) after.add(-1, -int64_t{old->members.size()});
      if (set.deleted) continue;
      after.add(1, set.slots.size());
      if (view.last_version(name) == Version()) ++after.names;
    }
    if (after.sets > std::max(before.sets, kMaxSets)) {
      return fail(PSET_BAD_ARGUMENT, "a job has {} sets at most", kMaxSets);
    }
    if (after.names > std::max(before.names, kMaxNames)) {
      return fail(PSET_BAD_ARGUMENT, "a job uses {} names at most; reuse some", kMaxNames);
    }
    if (after.ranks <= std::max(before.ranks, kMaxTotalRanks)) return {};
    return fail(PSET_BAD_ARGUMENT, "all sets together have {} ranks at most", kMaxTotalRanks);
  }

  // One death may have to merge every union again, and a repair can't be refused.
  Result<> check_unions() {
    const auto is_union = [](const auto& named) { return !named.second.parents.empty(); };
    if (std::ranges::none_of(draft_.working(), is_union)) return {};
    const UnionLoad after = draft_.union_load();
    draft_.spend(after.parents * kNameEffort);
    if (after.check()) return {};
    Effort spent = 0;
    const UnionLoad before = Draft(directory_.view(), spent).union_load();
    return after.parents <= before.parents && after.ranks <= before.ranks ? Result<>()
                                                                          : after.check();
  }

  // A launcher's slot runs nothing outside a set, so one that has left its last is a spare again.
  // Any other process may have work of its own.
  void release_idle_slots() {
    const Family slots = family_named(kLaunchersFamily);
    if (directory_.live_count_of(slots) == 0) return;
    const View& view = directory_.view();
    IdSet busy;
    for (const auto& [name, set] : draft_.working()) {
      if (!set.deleted) busy.merge(owners_of(set.slots));
    }
    std::vector<uint32_t> idle;
    for (const auto& [name, set] : draft_.working()) {
      const SetPointer old = view.find(name);
      for (const Slot slot : old ? old->members.slots() : Slots()) {
        const ProcessId id = holder(slot);
        if (directory_.processes().is_live(id) && directory_.family_of(id) == slots &&
            busy.insert(id)) {
          idle.push_back(id.value);
        }
      }
    }
    if (idle.empty()) return;
    IdSet elsewhere = startup_.awaited_members();
    view.for_each([&](const SetPointer& set) {
      if (set->parents.empty() && !draft_.working().contains(set->id.name)) {
        elsewhere.merge(owners_of(draft_.read(set->id.name)));
      }
    });
    std::erase_if(idle, [&](uint32_t id) { return elsewhere.contains(ProcessId(id)); });
    std::ranges::sort(idle);
    change_.released = to_runs(idle);
  }

  Result<Change> finish() {
    release_idle_slots();
    change_.sets = draft_.finish();
    if (Result<> effort = check_effort(); !effort) return tl::unexpected(effort.error());
    if (const size_t bytes = encode(change_).size(); bytes > kMaxPublishBytes) {
      return fail(PSET_BAD_ARGUMENT, "the change takes {} bytes, and the limit is {}; split it",
                  bytes, kMaxPublishBytes);
    }
    return std::move(change_);
  }

  static std::vector<std::string> parent_names(const Edit& edit) {
    std::vector<std::string> names;
    names.reserve(edit.parents.size());
    for (const SetName& parent : edit.parents) names.push_back(parent.name);
    return names;
  }

  const Directory& directory_;
  const Startup& startup_;
  SparePicker& spares_;
  Needs needs_;
  Draft draft_;
  std::unordered_set<std::string_view> to_create_;
  Change change_;
};

}  // namespace

Result<Change> plan_publish(const Publish& publish, const Directory& directory,
                            const Startup& startup, SparePicker& spares, Effort& spent) {
  if (publish.edits.empty() || publish.edits.size() > kMaxEdits) {
    return fail(PSET_BAD_ARGUMENT, "a change has 1 to {} edits, not {}", kMaxEdits,
                publish.edits.size());
  }
  return Publisher(directory, startup, spares, spent).run(publish.edits);
}

}  // namespace pset
