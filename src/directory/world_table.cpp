#include "directory/world_table.hpp"

#include "directory/id_set.hpp"
#include "directory/layout_worlds.hpp"
#include "directory/needs.hpp"
#include "directory/world_outcome.hpp"

namespace pset {
namespace {

const WorldRecord& no_world() {
  static const WorldRecord empty;
  return empty;
}

}  // namespace

const WorldRecord* WorldTable::find(const std::string& name) const {
  const auto found = records_.find(name);
  return found == records_.end() ? nullptr : &found->second;
}

const WorldRecord* WorldTable::of(ProcessId slot) const {
  const auto found = names_.empty() ? names_.end() : names_.find(homes_.get(slot));
  return found == names_.end() ? nullptr : find(found->second);
}

const WorldRecord* WorldTable::first_failed() const {
  return first_failed_.empty() ? nullptr : find(first_failed_);
}

const WorldRecord& WorldTable::only() const {
  return is_declared_ || records_.empty() ? no_world() : records_.begin()->second;
}

const WorldRecord& WorldTable::meant_by(const std::string& name) const {
  const WorldRecord* named = find(name);
  return named != nullptr ? *named : only();
}

void WorldTable::declare(Index index, Duration time, const Layout& layout) {
  is_declared_ = layout.declares_worlds();
  if (!is_declared_) return;
  for (const auto& [terms, ranks] : layout.finished) {
    if (!start(index, time, terms)) continue;
    records_[terms.set].ranks = ranks;
    std::ignore = end(index, time, {{terms.set}, {0, "it had finished in an earlier run"}});
  }
  const LayoutSets sets(layout);
  for (const WorldTerms& terms : layout.worlds) {
    if (!start(index, time, terms)) continue;
    const uint32_t number = numbers_.at(terms.set);
    for (const LayoutSet* set : sets.plain_within(terms.set)) {
      for_each_number(set->ranks,
                      [&](uint32_t rank) { homes_.assign(id_of_rank(rank), 1, number); });
    }
  }
}

void WorldTable::inherit(const std::vector<InheritedWorld>& worlds) {
  for (const InheritedWorld& world : worlds) {
    if (!numbers_.contains(world.terms.set)) continue;
    WorldRecord& record = records_.at(world.terms.set);
    record.has_lost_output = world.has_lost_output;
    record.is_inherited = world.was_started;
    if (world.was_started) record.ranks = world.ranks;
  }
}

Result<> WorldTable::start(Index index, Duration time, const WorldTerms& terms) {
  if (!is_declared_ || records_.contains(terms.set))
    return fail(PSET_BAD_ARGUMENT, "an entry starts the world {:?}, and may not", terms.set);
  records_[terms.set] = {.terms = terms, .started_at = time, .changed_at = index};
  const auto number = static_cast<uint32_t>(records_.size());
  numbers_[terms.set] = number;
  names_[number] = terms.set;
  ++unended_;
  if (!terms.service) ++awaited_;
  return {};
}

Result<> WorldTable::end(Index index, Duration time, const EndWorld& ended) {
  const std::string& name = ended.world.name;
  WorldRecord* world = numbers_.contains(name) ? edit(index, name) : nullptr;
  if (world == nullptr)
    return fail(PSET_BAD_ARGUMENT, "an entry ends the world {:?}, which does not run", name);
  const WorldState& last = world->state;
  const bool has_only_met =
      ended.world.version != Version() && ended.end.status != 0 && last.may_have_only_met();
  world->state = {.set = last.set,
                  .restarts = last.restarts - (has_only_met ? 1 : 0),
                  .began_at = last.began_at,
                  .has_finished = last.has_finished};
  world->input.reset();
  world->suspects = {};
  world->end = ended.end;
  const End end = outcome_of(*world, false).value_or(ended.end);
  world->end = end;
  world->ended_at = time;
  names_.erase(numbers_.extract(name).mapped());
  --unended_;
  if (!world->terms.service) --awaited_;
  if (end.status != 0 && first_failed_.empty()) first_failed_ = name;
  return {};
}

void WorldTable::note_lost_output(Index index, const std::string& name) {
  WorldRecord* world = is_declared_ ? edit(index, name) : nullptr;
  if (world == nullptr) return;
  world->has_lost_output = true;
  if (const std::optional<End> outcome = outcome_of(*world, false)) world->end = outcome;
}

WorldRecord* WorldTable::edit(Index index, const std::string& name) {
  if (!is_declared_ && records_.empty()) return &infer(index, name);
  const auto found = is_declared_ ? records_.find(name) : records_.begin();
  if (found == records_.end()) return nullptr;
  found->second.changed_at = index;
  return &found->second;
}

WorldRecord& WorldTable::infer(Index index, const std::string& name) {
  if (!records_.empty() && !records_.contains(name)) {
    auto renamed = records_.extract(records_.begin());
    renamed.key() = name;
    records_.insert(std::move(renamed));
  }
  WorldRecord& world = records_[name];
  world.terms.set = name;
  world.changed_at = index;
  return world;
}

void WorldTable::adopt(WorldRecord record) {
  record.terms.set = record.state.set.name;
  const std::string name = record.name();
  records_[name] = std::move(record);
}

void WorldTable::note_members(const std::string& name, const SetPointer& before,
                              const SetPointer& after) {
  const auto found = numbers_.find(name);
  if (found == numbers_.end()) return;
  const uint32_t number = found->second;
  IdSet staying;
  for (const Slot slot : after ? after->members.slots() : Slots()) {
    staying.insert(owner(slot));
    if (homes_.get(owner(slot)) != number) homes_.assign(owner(slot), 1, number);
  }
  // The same change may have given a slot that leaves to another world.
  for (const Slot slot : before ? before->members.slots() : Slots()) {
    if (!staying.contains(owner(slot)) && homes_.get(owner(slot)) == number)
      homes_.assign(owner(slot), 1, 0);
  }
}

void WorldTable::note_succession(ProcessId predecessor, ProcessId spare) {
  if (of(predecessor) != nullptr) homes_.assign(spare, 1, homes_.get(predecessor));
}

}  // namespace pset
