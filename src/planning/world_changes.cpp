#include "planning/world_changes.hpp"

#include <algorithm>

#include "directory/family.hpp"
#include "directory/layout_worlds.hpp"
#include "directory/limits.hpp"
#include "directory/wholeness.hpp"
#include "planning/publish.hpp"

namespace pset {
namespace {

// For each slot that leaves a world, the spare that takes its ranks, or 0 if the ranks go too.
using Successors = std::map<ProcessId, ProcessId>;

Result<> check_declares_worlds(const Directory& directory) {
  if (directory.declares_worlds()) return {};
  return fail(PSET_BAD_ARGUMENT,
              "this job's layout has no [[world]] and no end = \"on-request\", so its one world "
              "starts and ends with the job");
}

// The script that started the world in an earlier run may not know that this one has it already.
bool is_inherited(const StartWorld& start, const Directory& directory) {
  const WorldRecord* world = directory.world(start.terms.set);
  if (world == nullptr || !world->is_inherited) return false;
  WorldTerms asked = start.terms;
  if (world->terms.model.empty()) asked.model.clear();  // logs of format 8 lack it
  return asked == world->terms && start.ranks == world->ranks;
}

Result<> check_start(const StartWorld& start, const Directory& directory, const Startup& startup) {
  if (Result<> declares = check_declares_worlds(directory); !declares) return declares;
  if (const std::optional<LayoutFault> fault = find_fault(start.terms))
    return fail(PSET_BAD_ARGUMENT, "{}: {}", fault->key, fault->message);
  if (start.ranks == 0 || start.ranks > kMaxProcesses)
    return fail(PSET_BAD_ARGUMENT, "a world has 1 to {} ranks, not {}", kMaxProcesses, start.ranks);
  const std::string& name = start.terms.set;
  if (const WorldRecord* world = directory.world(name); world != nullptr && world->is_inherited) {
    return fail(PSET_BAD_ARGUMENT,
                "{} goes on from an earlier run, with the parameter {:?} and {} ranks; it can't be "
                "started on other terms",
                name, world->terms.parameter, world->ranks);
  }
  if (directory.world(name) != nullptr) {
    return fail(PSET_BAD_ARGUMENT, "the job has had a world named {}, and no name is used twice",
                name);
  }
  if (directory.view().last_version(name) != Version() || startup.awaits(name))
    return fail(PSET_BAD_ARGUMENT, "the name {} is taken by a set", name);
  return {};
}

// Edits each set that has one of those slots, but for the unions, which follow.
void succeed(const Successors& successors, const Directory& directory, Draft& draft) {
  const auto is_leaving = [&](Slot slot) { return successors.contains(owner(slot)); };
  const auto mend = [&](const SetPointer& set) {
    const std::string& name = set->id.name;
    if (!set->parents.empty() || !draft.exists(name) ||
        std::ranges::none_of(draft.read(name), is_leaving)) {
      return;
    }
    Slots& slots = draft.edit(name).slots;
    for (Slot& slot : slots) {
      if (is_leaving(slot)) slot = successors.at(owner(slot)).value;
    }
    std::erase(slots, 0);
  };
  if (directory.has_only_worlds()) {
    std::set<std::string_view> worlds;
    for (const auto& [slot, successor] : successors) {
      if (const WorldRecord* world = directory.world_of(slot)) worlds.insert(world->name());
    }
    for (const std::string_view world : worlds) mend(directory.view().find(world));
  } else {
    directory.view().for_each(mend);
  }
  draft.follow_unions();
}

// Any process other than a slot may have work of its own, and so does not become a spare.
Runs released_of(const Successors& successors, const Directory& directory, const Startup& startup) {
  const Family slots = family_named(kLaunchersFamily);
  const IdSet awaited = startup.awaited_members();
  Runs released;
  for (const auto& [id, successor] : successors) {
    if (directory.processes().is_live(id) && directory.family_of(id) == slots &&
        !awaited.contains(id)) {
      append(released, id.value);
    }
  }
  return released;
}

// A union must go before its parents can.
void erase_unfollowed(std::set<std::string> names, const Startup& startup, Draft& draft) {
  const auto try_to_erase = [&](const std::string& name) {
    if (draft.follower(name) || startup.union_awaiting(name) != nullptr) return false;
    draft.erase(name);
    return true;
  };
  while (std::erase_if(names, try_to_erase) != 0) {
  }
}

Result<> check_end(const EndWorld& ending, const Directory& directory) {
  if (Result<> declares = check_declares_worlds(directory); !declares) return declares;
  const auto& [name, version] = ending.world;
  if (Result<> checked = check_name(name); !checked) return checked;
  const WorldRecord* world = directory.world(name);
  if (world == nullptr) return fail(PSET_NOT_FOUND, "there is no world named {}", name);
  if (world->end) {
    if (version != Version()) return {};
    return fail(PSET_CONFLICT, "{} has already ended, with status {}", name, world->end->status);
  }
  if (version != Version() && version != world->state.set.version)
    return fail(PSET_SUPERSEDED, "{} is not the last attempt", to_string(ending.world));
  if (directory.view().find(name)) return {};
  return fail(PSET_CONFLICT,
              "{} still waits for its ranks, and can be ended once it has them or "
              "the layout's startup_limit has passed",
              name);
}

}  // namespace

Result<Change> plan_start(const StartWorld& start, const Directory& directory,
                          const Startup& startup, SparePicker spares, Effort& spent) {
  if (is_inherited(start, directory)) return Change();
  if (Result<> checked = check_start(start, directory, startup); !checked)
    return tl::unexpected(checked.error());
  spares.bar_late_nodes();
  SparePicker named = spares;
  const Need need{.family = family_named(kLaunchersFamily)};
  if (const size_t usable = spares.count(need); usable < size_t{start.ranks} + start.leave_spares) {
    return fail(
        PSET_CONFLICT, "too few slots are spare: {} needs {}{}, and the job has {}",
        start.terms.set, start.ranks,
        start.leave_spares == 0 ? "" : fmt::format(" and must leave {}", start.leave_spares),
        usable);
  }
  Edit create{.set = {start.terms.set}};
  for (const ProcessId slot : spares.take({need, start.ranks})) append(create.members, slot.value);
  return plan_publish({{std::move(create)}}, directory, startup, named, spent)
      .map([&](Change change) {
        change.worlds_started = {start.terms};
        return change;
      });
}

Result<Change> plan_world_end(const EndWorld& ending, const Directory& directory,
                              const Startup& startup, Effort& spent) {
  return check_end(ending, directory).map([&] {
    if (directory.world(ending.world.name)->end) return Change();
    return plan_world_ends({&ending, 1}, directory, startup, spent);
  });
}

Change plan_world_ends(std::span<const EndWorld> endings, const Directory& directory,
                       const Startup& startup, Effort& spent) {
  Change change{.values_stay = ValuesStay()};
  Successors leaving;
  std::set<std::string> own_sets;
  for (const auto& [world, asked] : endings) {
    End end{asked.status, asked.reason};
    if (end.status == 0 && world.version != Version())
      end = loss_of_a_program(directory, *directory.world(world.name)).value_or(end);
    change.worlds_ended.push_back({world, std::move(end)});
    for (const Slot slot : directory.view().find(world.name)->members.slots())
      leaving[owner(slot)] = {};
    own_sets.merge(sets_within(world.name, directory.view()));
  }
  Draft draft(directory.view(), spent);
  erase_unfollowed(std::move(own_sets), startup, draft);
  succeed(leaving, directory, draft);
  change.sets = draft.finish();
  change.released = released_of(leaving, directory, startup);
  return change;
}

Result<Change> plan_swap(const Swap& swap, NodeId node, const Directory& directory,
                         const Startup& startup, SparePicker spares, Effort& spent) {
  const WorldRecord& world = *directory.world(swap.world.name);
  std::vector<ProcessId> leaving = directory.live_processes_on(node);
  std::erase_if(leaving, [&](ProcessId slot) { return directory.world_of(slot) != &world; });
  if (leaving.empty())
    return fail(PSET_SUPERSEDED, "{} has no rank on node {}", world.name(), node.value);
  Bitmap shunned = world.suspects;
  shunned.set(node);
  spares.bar(shunned);
  spares.bar_late_nodes();
  const Need need{.family = directory.family_of(leaving.front())};
  const std::vector<ProcessId> taken = spares.take({need, leaving.size(), node});
  if (taken.size() < leaving.size())
    return fail(PSET_CONFLICT, "too few usable spares are left on other nodes");
  Change change{.swapped = WorldSwapped{world.name(), node, swap.reason, swap.crashes}};
  Successors successors;
  for (size_t place = 0; place < leaving.size(); ++place) {
    successors[leaving[place]] = taken[place];
    change.enlisted.push_back({taken[place]});
  }
  Draft draft(directory.view(), spent);
  succeed(successors, directory, draft);
  change.sets = draft.finish();
  change.released = released_of(successors, directory, startup);
  return change;
}

bool is_suspected_by_another(NodeId node, const std::string& world, const Directory& directory) {
  return std::ranges::any_of(directory.worlds(), [&](const auto& named) {
    return named.first != world && named.second.suspects.test(node);
  });
}

}  // namespace pset
