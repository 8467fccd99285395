// Directory's part in worlds. Each step looks up only the worlds that a change names, so its cost
// does not grow with the others.
#include <algorithm>

#include "directory/directory.hpp"
#include "directory/family.hpp"
#include "directory/world_outcome.hpp"

namespace pset {
namespace {

Bitmap nodes_in(const Directory& directory, const SetPointer& set) {
  Bitmap nodes;
  for (const Slot slot : set->members.slots()) {
    const auto record = is_vacant(slot) ? std::nullopt : directory.process(holder(slot));
    if (record) nodes.set(record->node);
  }
  return nodes;
}

// Whether the two versions differ, and only in the ranks of dispensable nodes. An attempt begins
// without a vacancy, so any that it has is of a dispensable node.
bool has_lost_only_finished(const Directory& directory, const WorldState& state,
                            const SetPointer& before, const SetPointer& after) {
  if (!state.current || state.dispensable.empty() || !before || !after) return false;
  const Slots old_list = before->members.slots();
  const Slots new_list = after->members.slots();
  const auto is_dispensable = [&](Slot slot) {
    if (is_vacant(slot)) return true;
    const std::optional<ProcessRecord> record = directory.process(holder(slot));
    return record && state.dispensable.test(record->node);
  };
  if (new_list.size() < old_list.size() && state.size != 0) {
    const auto stays = [&](Slot slot) { return after->members.rank_of(holder(slot)).has_value(); };
    return std::ranges::all_of(old_list,
                               [&](Slot slot) { return is_dispensable(slot) || stays(slot); });
  }
  const auto is_harmless = [&](Slot old_slot, Slot new_slot) {
    return old_slot == new_slot || is_dispensable(old_slot);
  };
  return old_list != new_list && std::ranges::equal(old_list, new_list, is_harmless);
}

void apply_commit(WorldTable& worlds, Index index, Duration time, const Change& change) {
  const std::optional<Keep> kept = checkpoint_in(change);
  if (!kept || worlds.meant_by(kept->set.name).state.set.name != kept->set.name) return;
  WorldRecord* world = worlds.edit(index, kept->set.name);
  if (world == nullptr) return;
  if (kept->set == world->state.set) world->state.note_progress(time, {});
  world->state.signs.note_commit(world->checkpoint.value_or(WorldCheckpoint()).time);
  world->checkpoint = {kept->value, time, index};
  if (change.kept) world->on_disk = world->checkpoint;
}

void apply_in_memory(WorldRecord& world, const MemoryCheckpoint& checkpoint) {
  if (!checkpoint.follows(world.in_memory)) return;
  world.in_memory = checkpoint;
  if (checkpoint.fate == MemoryCheckpoint::Fate::kLost) world.checkpoint = world.on_disk;
  if (checkpoint.fate == MemoryCheckpoint::Fate::kCommitted)
    world.flush.note_commit({checkpoint.id, checkpoint.ranks});
}

}  // namespace

std::vector<const WorldRecord*> Directory::worlds_on(NodeId node) const {
  std::vector<const WorldRecord*> found;
  if (!declares_worlds()) {
    if (!worlds().empty()) found.push_back(&only_world());
    return found;
  }
  for (const ProcessId slot : live_processes_on(node)) {
    const WorldRecord* world = world_of(slot);
    if (world != nullptr && (found.empty() || found.back() != world)) found.push_back(world);
  }
  std::ranges::sort(found, {}, &WorldRecord::name);
  found.erase(std::unique(found.begin(), found.end()), found.end());
  return found;
}

bool Directory::owes_flush() const {
  return std::ranges::any_of(worlds(), [](const auto& world) { return world.second.flush.owes(); });
}

void Directory::upgrade() {
  WorldRecord old{.state = std::exchange(world_, {}),
                  .checkpoint = std::exchange(checkpoint_, {}),
                  .on_disk = std::exchange(on_disk_, {}),
                  .in_memory = std::exchange(in_memory_, {}),
                  .input = std::exchange(input_, {}),
                  .flush = std::exchange(flush_, {})};
  if (!old.state.set.name.empty() || old.in_memory || old.input) worlds_.adopt(std::move(old));
  for (const auto& [name, world] : worlds()) worlds_.edit(world.changed_at, name)->flush.upgrade();
}

std::map<std::string, SetPointer> Directory::world_sets_in(const Change& change) const {
  std::map<std::string, SetPointer> sets;
  if (worlds().empty()) return sets;
  for (const SetChange& changed : change.sets) {
    if (world(changed.set.name) != nullptr) sets[changed.set.name] = view_.find(changed.set.name);
  }
  return sets;
}

void Directory::apply_world_version(WorldRecord& world, const SetPointer& before) {
  const SetPointer after = view_.find(world.name());
  const bool is_harmless = has_lost_only_finished(*this, world.state, before, after);
  world.state.note_version(is_harmless);
  // An attempt that loses members has had no chance to answer what it inherited.
  if (!is_harmless && before && after && before->members.runs() != after->members.runs())
    world.state.signs.inherited = {};
  // A node that has only just come into the set runs none of the world's ranks.
  if (is_harmless) world.state.dispensable.merge(nodes_in(*this, after) - nodes_in(*this, before));
  if (after && after->members.size() != 0 && declares_worlds()) world.ranks = after->members.size();
  worlds_.note_members(world.name(), before, after);
}

void Directory::apply_world_meeting(Index index, Duration time, const Met& met) {
  static const Family launchers = family_named(kLaunchersFamily);
  const std::string& name = met.set.name;
  if (worlds_.meant_by(name).end) return;
  if (WorldRecord* known = world(name) != nullptr ? worlds_.edit(index, name) : nullptr)
    known->state.has_finished = known->state.has_finished || met.set == known->state.set;
  const SetPointer set = met.meeting == 1 ? view_.find(name) : nullptr;
  if (!set || set->members.size() == 0) return;
  const ProcessId first = set->members.at(0);
  if (declares_worlds() || family_of(first) == launchers) {
    WorldRecord* world =
        declares_worlds() ? worlds_.edit(index, name) : &worlds_.infer(index, name);
    if (world == nullptr) return;
    world->state.begin(met.set, view_.all_meetings(name) - 1, time);
    world->state.root_port = met.root_port;
  } else if (const auto record = process(first); record && blocks_.runs(record->node, name)) {
    WorldState& state = worlds_.infer(index, name).state;
    state.begin(met.set, state.in_place ? state.restarts + 1 : 0, time);
    state.in_place = true;
  }
}

Result<> Directory::apply_worlds(Index index, Duration time, const Change& change,
                                 const std::map<std::string, SetPointer>& before) {
  const auto with_world = [&](const std::string& name, const auto& apply) {
    if (WorldRecord* world = worlds_.edit(index, name)) apply(*world);
  };
  for (const WorldTerms& terms : change.worlds_started) {
    if (Result<> started = worlds_.start(index, time, terms); !started) return started;
    with_world(terms.set, [&](WorldRecord& world) { apply_world_version(world, nullptr); });
  }
  apply_commit(worlds_, index, time, change);
  if (change.skip && change.skip->renews_runs) {
    for (const auto& [name, record] : worlds_.records()) {
      if (record.flush.run != 0 && !record.end)
        with_world(name, [](WorldRecord& world) { world.flush.has_skipped = true; });
    }
  }
  if (const auto& drain = change.drain; drain && !drain->crashes.empty())
    with_world(drain->crashes_of,
               [&](WorldRecord& world) { world.state.hand_over(drain->crashes); });
  // The commit for which a planned move has waited is the whole answer to that move's signal.
  if (const auto& drain = change.drain; drain && drain->after)
    with_world(drain->after->world.name,
               [](WorldRecord& world) { world.state.signs.unanswered.asked.clear(); });
  if (const auto& swapped = change.swapped) {
    with_world(swapped->world, [&](WorldRecord& world) {
      world.state.hand_over(swapped->crashes);
      world.suspects.set(swapped->node);
    });
  }
  if (const auto& note = change.note) {
    with_world(note->world.name, [&](WorldRecord& world) {
      world.state.apply(time, *note);
      if (const auto* ended = std::get_if<RanksEnded>(&note->what))
        world.state.size = ended->world_size;
    });
  }
  for (const auto& named : before)
    with_world(named.first, [&](WorldRecord& world) { apply_world_version(world, named.second); });
  for (const Met& met : change.met) apply_world_meeting(index, time, met);
  if (change.input)
    with_world(change.input_of, [&](WorldRecord& world) { world.input = change.input; });
  if (const auto& kept = change.in_memory)
    with_world(kept->world.name, [&](WorldRecord& world) { apply_in_memory(world, *kept); });
  if (const auto& note = change.flush) {
    with_world(note->world, [&](WorldRecord& world) {
      world.flush.apply(*note, world.state.set.version);
      if (const std::optional<End> outcome = outcome_of(world, false)) world.end = outcome;
    });
  }
  if (const auto& status = change.status) {
    for (const std::string& name : status->lost_outputs) worlds_.note_lost_output(index, name);
  }
  for (const EndWorld& ended : change.worlds_ended) {
    if (Result<> done = worlds_.end(index, time, ended); !done) return done;
  }
  return {};
}

}  // namespace pset
