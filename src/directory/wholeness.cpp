#include "directory/wholeness.hpp"

#include <algorithm>

#include "directory/needs.hpp"

namespace pset {
namespace {

bool is_lost(Slot slot, const Directory& directory) {
  return directory.processes().departure(owner(slot)).value_or(Cause::kLeft) != Cause::kLeft;
}

// Those of the version before, or for a layout's set those that it was to begin with.
Slots members_before(const std::string& name, const Directory& before) {
  if (const SetPointer set = before.view().find(name)) {
    return set->parents.empty() ? set->members.slots() : Slots();
  }
  const std::vector<LayoutSet>& sets = before.layout().sets;
  const auto awaited = std::ranges::find(sets, name, &LayoutSet::name);
  const bool is_first = awaited != sets.end() && before.view().last_version(name) == Version();
  return is_first ? first_list(before, *awaited) : Slots();
}

bool has_had_members(const Set& set, const Directory& directory) {
  return set.members.size() != 0 || is_emptied(set, directory);
}

bool is_empty(const SetChange& change, const Directory& before) {
  const SetPointer set = change.whole ? nullptr : before.view().find(change.set.name);
  uint64_t size = set ? set->members.size() : 0;
  for (const Splice& splice : change.splices) size += length(splice.inserted) - splice.removed;
  return size == 0;
}

// A union only follows its parents, even when they are deleted.
bool shows_work(const SetChange& change, const Directory& before) {
  if (change.deleted || !change.parents.empty()) return false;
  const SetPointer set = before.view().find(change.set.name);
  if (set && !set->parents.empty()) return false;
  return !is_empty(change, before) || (set && set->members.size() != 0);
}

// Where the sets no longer show who their members were.
Hindrance hindrance_after_deletions(const Directory& directory) {
  const std::optional<Disbanded>& last = directory.disbanded();
  if (last && last->lost) return Hindrance::kOnlySpares;
  // Older logs tell only of the last deletion, or of none. To finish, some must leave.
  const ProcessTable& processes = directory.processes();
  Hindrance found = Hindrance::kNone;
  for (ProcessId id(1); id <= processes.highest(); id = id.next()) {
    const std::optional<Cause> cause = processes.departure(id);
    if (cause == Cause::kLeft) return Hindrance::kFinished;
    if (cause) found = Hindrance::kOnlySpares;
  }
  return found;
}

}  // namespace

std::optional<Emptied> emptied_by(const SetChange& change, const Directory& before) {
  if (change.deleted || !is_empty(change, before)) return std::nullopt;
  const std::string& name = change.set.name;
  if (const Emptied* already = before.emptied(name)) return *already;
  const Slots last = members_before(name, before);
  if (last.empty()) {
    const SetPointer set = before.view().find(name);
    if (change.set.version == Version(1) || (set && is_emptied(*set, before))) return std::nullopt;
    return Emptied{.name = name, .unused = true};
  }
  return Emptied{name, common_family(before, last),
                 std::ranges::any_of(last, [&](Slot slot) { return is_lost(slot, before); })};
}

std::optional<Disbanded> disbanded_by(const Change& change, const Directory& before) {
  const Disbanded last = before.disbanded().value_or(Disbanded{.summed = true});
  bool disbands = false;
  bool lost = last.lost;
  for (const SetChange& changed : change.sets) {
    const SetPointer set = changed.deleted ? before.view().find(changed.set.name) : nullptr;
    if (!set || !has_had_members(*set, before)) continue;
    disbands = true;
    lost = lost || is_damaged(*set, before);
  }
  lost = lost && change.met.empty() && !change.kept &&
         std::ranges::none_of(
             change.sets, [&](const SetChange& changed) { return shows_work(changed, before); });
  return disbands || lost != last.lost ? std::optional(Disbanded{lost, last.summed}) : std::nullopt;
}

bool is_emptied(const Set& set, const Directory& directory) {
  if (!set.parents.empty() || set.members.size() > 0) return false;
  const Emptied* emptied = directory.emptied(set.id.name);
  return emptied != nullptr ? !emptied->unused : set.id.version > Version(1);  // as in older logs
}

bool is_damaged(const Set& set, const Directory& directory) {
  if (is_emptied(set, directory)) {
    const Emptied* emptied = directory.emptied(set.id.name);
    return emptied == nullptr || emptied->lost;
  }
  if (set.members.vacancies() == 0) return false;
  bool damaged = false;
  set.members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
    damaged = damaged || (is_vacant(slot) && is_lost(slot, directory));
  });
  return damaged;
}

std::set<std::string> sets_within(const std::string& name, const View& view) {
  std::set<std::string> within{name};
  for (std::vector unread{name}; !unread.empty();) {
    const SetPointer set = view.find(unread.back());
    unread.pop_back();
    if (!set) continue;
    for (const std::string& parent : set->parents) {
      if (within.insert(parent).second) unread.push_back(parent);
    }
  }
  return within;
}

std::vector<std::string> unformed_sets(const Directory& directory) {
  std::vector<std::string> names;
  for (const LayoutSet& set : directory.layout().sets) {
    if (directory.view().last_version(set.name) == Version()) names.push_back(set.name);
  }
  return names;
}

bool has_members_on(const Directory& directory, NodeId node) {
  return std::ranges::any_of(directory.live_processes_on(node),
                             [&](ProcessId id) { return !directory.processes().is_spare(id); });
}

bool may_hold_results(const Directory& directory, NodeId node) {
  if (directory.job_status().flushing().test(node)) return false;
  return directory.job_status().stake_of(node) == Stake::kResults ||
         (directory.ended() && has_members_on(directory, node));
}

End loss_of_supervisor() {
  return {kResultsLost, "results may be lost: nothing has reported how the processes exited"};
}

std::optional<End> loss_of_a_program(const Directory& directory, const WorldRecord& world) {
  if (world.state.in_place) return std::nullopt;
  for (const std::string& name : sets_within(world.state.set.name, directory.view())) {
    if (const Emptied* emptied = directory.emptied(name); emptied != nullptr && emptied->lost)
      return End{kResultsLost, fmt::format("results are lost: faults took all ranks of {}", name)};
  }
  return std::nullopt;
}

std::optional<End> loss_of_world(const Directory& directory, const End& end) {
  if (!end.by_program || end.status != 0) return std::nullopt;
  for (const auto& [name, world] : directory.worlds()) {
    const WorldState& state = world.state;
    if (world.end || world.terms.service || state.in_place || state.current || state.has_finished)
      continue;
    if (state.set.name.empty()) {
      if (!directory.declares_worlds()) continue;
      return End{kResultsLost,
                 fmt::format("the world {} had not run when the program ended the job", name)};
    }
    return End{
        kResultsLost,
        fmt::format("results may be lost: the world of {} was over when the program ended the job",
                    to_string(state.set))};
  }
  return std::nullopt;
}

bool has_world_ended(const View& view, std::string_view name) {
  const SetPointer set = view.find(name);
  return set ? set->members.size() == 0 : view.last_version(name) != Version();
}

bool is_short(const WorldRecord& world, const Directory& directory) {
  if (world.end || world.state.lacks_nodes) return false;
  const SetPointer set = directory.view().find(world.name());
  return set && (set->members.vacancies() != 0 || set->members.size() == 0);
}

bool are_all_worlds_short(const Directory& directory) {
  bool is_any_short = false;
  for (const auto& [name, world] : directory.worlds()) {
    if (world.end || world.terms.service) continue;
    if (!is_short(world, directory)) return false;
    is_any_short = true;
  }
  return is_any_short;
}

bool has_members(const View& view) {
  bool any = false;
  view.for_each(
      [&](const SetPointer& set) { any |= set->members.size() != set->members.vacancies(); });
  return any;
}

Hindrance hindrance_of(const Directory& directory, const std::vector<StuckMeeting>& stuck,
                       bool deserted) {
  if (directory.declares_worlds())
    return are_all_worlds_short(directory) ? Hindrance::kVacancy : Hindrance::kNone;
  // The world's other ranks are finishing.
  if (directory.only_world().state.lacks_nodes) return Hindrance::kNone;
  const View& view = directory.view();
  bool vacancy = std::ranges::any_of(stuck, [&](const StuckMeeting& meeting) {
    const SetPointer set = view.find(meeting.set.name);
    return set && set->members.vacancies() != 0;
  });
  bool emptied = false;
  bool had_members = false;
  size_t deleted = view.name_count();
  view.for_each([&](const SetPointer& set) {
    --deleted;
    had_members = had_members || has_had_members(*set, directory);
    if (vacancy || !is_damaged(*set, directory)) return;
    (set->members.size() == 0 ? emptied : vacancy) = true;
  });
  if (vacancy) return Hindrance::kVacancy;
  const bool only_spares = deserted || directory.live_count() == directory.spare_count();
  if (!only_spares || !unformed_sets(directory).empty()) return Hindrance::kNone;
  if (!had_members) {
    return deleted != 0 ? hindrance_after_deletions(directory) : Hindrance::kNone;
  }
  const std::optional<Disbanded>& gone = directory.disbanded();
  const bool lost = emptied || (gone && gone->summed && gone->lost);
  return lost ? Hindrance::kOnlySpares : Hindrance::kFinished;
}

}  // namespace pset
