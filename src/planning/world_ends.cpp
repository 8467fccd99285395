#include "planning/world_ends.hpp"

#include <sysexits.h>

#include <algorithm>

#include "planning/job_end.hpp"
#include "planning/world_changes.hpp"

namespace pset {
namespace {

// Spares that have come in a finished node's place count as dispensable, and run no ranks.
bool have_all_finished(const WorldState& state, const Set& set, const Directory& directory) {
  return std::ranges::all_of(set.members.slots(), [&](Slot slot) {
    const auto record = is_vacant(slot) ? std::nullopt : directory.process(holder(slot));
    return !record || state.finished.test(record->node) || state.dispensable.test(record->node);
  });
}

std::optional<EndWorld> due_end_of(const std::string& name, const Directory& directory) {
  const WorldRecord* world = directory.world(name);
  const SetPointer set = world != nullptr && !world->end ? directory.view().find(name) : nullptr;
  if (!set) return std::nullopt;
  if (world->state.lacks_nodes && have_all_finished(world->state, *set, directory))
    return EndWorld{world->state.set, {0, "every rank has exited"}};
  if (!directory.declares_worlds() || set->members.size() != 0) return std::nullopt;
  // It has not failed by itself, and a requeue would give it ranks again.
  return EndWorld{{name}, {EX_TEMPFAIL, "its set has shrunk, and has no rank left"}};
}

std::vector<EndWorld> due_ends(std::span<const Change> changes, const Directory& directory) {
  std::set<std::string> names;
  for (const Change& change : changes) {
    for (const SetChange& changed : change.sets) names.insert(changed.set.name);
    if (change.note && std::holds_alternative<RanksEnded>(change.note->what))
      names.insert(change.note->world.name);
  }
  std::vector<EndWorld> due;
  for (const std::string& name : names) {
    if (std::optional<EndWorld> end = due_end_of(name, directory)) due.push_back(*std::move(end));
  }
  return due;
}

std::optional<End> end_after_all(const std::vector<EndWorld>& ended, const Directory& directory) {
  for (const EndWorld& one : ended) {
    if (std::optional<End> end = end_after(one.world.name, directory)) return end;
  }
  return std::nullopt;
}

}  // namespace

bool is_finishing(const std::string& name, const Directory& directory) {
  const WorldRecord* world = directory.world(name);
  return world != nullptr && world->state.lacks_nodes;
}

void end_due_worlds(const PlannerState& state, OpenBatch& batch) {
  const Directory& directory = state.ahead;
  while (!directory.worlds().empty() && !directory.ended()) {
    const std::vector<EndWorld> due = due_ends(batch.writer().changes(), directory);
    if (due.empty()) return;
    batch.writer().close();
    // A job's only world ends with the job, as if its launchers had called pset_end.
    std::optional<End> end = End{due[0].end.status, due[0].end.reason, /*by_program=*/true};
    if (directory.declares_worlds()) {
      batch.add_epoch(plan_world_ends(due, directory, state.startup, batch.spent()));
      end = end_after_all(due, directory);
    }
    if (end) {
      Result<Change> change = plan_end(*end, {.seen = directory.view().epoch()}, directory);
      PSET_ASSERT(change.has_value());
      batch.writer().add(*std::move(change));
    }
    batch.writer().close();
    batch.unsettle();  // other worlds may be waiting for those slots
    batch.settle();
  }
}

}  // namespace pset
