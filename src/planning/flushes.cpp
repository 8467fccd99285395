#include "planning/flushes.hpp"

#include <algorithm>

#include "directory/limits.hpp"

namespace pset {
namespace {

Result<> check_running(Version world, const WorldRecord& record, const Directory& directory) {
  const WorldState& logged = record.state;
  if (logged.current && logged.set.version == world && !directory.ended()) return {};
  return fail(PSET_SUPERSEDED, "that world is not running");
}

// Any number of ranks may reject, and some may be so late that the world has already gone back.
bool is_repeat(const Rejection& rejection, const FlushState& state) {
  return state.rejection && state.rejection->world == rejection.world &&
         (!rejection.from || state.rejection->from <= rejection.from);
}

bool would_undo_a_pack(const Rejection& rejection, const FlushState& state) {
  return rejection.by_program && rejection.from && state.current >= rejection.from &&
         std::ranges::any_of(state.list, &Flushed::is_packed) &&
         !has_one_before(*rejection.from, state.list);
}

Change change_for(const FlushNote& note, const Rejection& rejection, const WorldRecord& record) {
  const SetName& world = record.state.set;
  std::string why = fmt::format("checkpoints from {} on are rejected", rejection.from.value_or(0));
  if (!rejection.reason.empty()) why += ": " + rejection.reason;
  why.resize(std::min(why.size(), kMaxReasonBytes));
  Change change{.note = WorldNote{world, RestartAsked{why, RestartCause::kRejection}},
                .flush = note};
  if (const std::optional<MemoryCheckpoint>& last = record.in_memory;
      last && last->fate == MemoryCheckpoint::Fate::kCommitted &&
      last->id.number >= rejection.from) {
    change.in_memory = {world, last->id, last->ranks, MemoryCheckpoint::Fate::kLost,
                        "it is rejected"};
  }
  return change;
}

}  // namespace

Result<Change> plan_flush_note(FlushNote note, const Directory& directory) {
  const WorldRecord& record = directory.world_table().meant_by(note.world);
  const FlushState& state = record.flush;
  if (note.node.value >= kMaxNodes)
    return fail(PSET_BAD_ARGUMENT, "there is no node {}", note.node.value);
  auto* rejection = std::get_if<Rejection>(&note.what);
  const auto* chosen = std::get_if<ResumeChosen>(&note.what);
  Result<> fit;
  if (chosen) fit = check_running(chosen->world, record, directory);
  if (state.resume && std::holds_alternative<Resumed>(note.what))
    fit = check_running(state.resume->chosen.world, record, directory);
  if (rejection) {
    if (is_repeat(*rejection, state)) return Change();
    fit = check_running(rejection->world, record, directory);
    if (!rejection->from) rejection->from = state.current;
    if (state.is_rejecting && state.rejection)
      rejection->from = std::min(rejection->from, state.rejection->from);
    rejection->is_flushed = true;
    if (fit && would_undo_a_pack(*rejection, state)) {
      fit = fail(PSET_NOT_FOUND,
                 "a program can't go back beyond a packed checkpoint, so nothing was rejected");
    }
    if (rejection->reason.size() > kMaxReasonBytes)
      fit = fail(PSET_BAD_ARGUMENT, "a reason has {} bytes at most", kMaxReasonBytes);
  }
  return fit.and_then([&] { return state.check(note); }).map([&] {
    return rejection ? change_for(note, *rejection, record) : Change{.flush = note};
  });
}

}  // namespace pset
