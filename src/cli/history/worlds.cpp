#include "cli/history/worlds.hpp"

#include <algorithm>

#include "base/duration.hpp"
#include "base/overloaded.hpp"
#include "client/options.hpp"
#include "launch/policy/options.hpp"

namespace pset::cli {
namespace {

using launch::Ending;

std::optional<WorldEnd> explain(const Set& world, const Ending& cause, const Directory& directory) {
  if (cause.kind == Ending::Kind::kOutOfTouch) {
    return WorldEnd{world.id, cause, std::nullopt, "a node was out of touch"};
  }
  if (cause.kind == Ending::Kind::kHung)
    return WorldEnd{world.id, cause, std::nullopt, cause.explain("")};
  if (!cause.names_a_rank()) return std::nullopt;
  if (cause.rank >= world.members.size()) return std::nullopt;
  const ProcessId slot = world.members.at(cause.rank);
  const NodeId node = directory.process(slot).value_or(ProcessRecord()).node;
  std::vector<launch::Place> places;
  for (const SetPointer& set : directory.view().sets()) {
    const std::optional<uint32_t> rank = set->members.rank_of(slot);
    if (rank && set->id.name != world.id.name) places.push_back({set->id.name, *rank});
  }
  return WorldEnd{world.id, cause, node,
                  cause.explain(launch::name_rank(cause.rank, places, node.value))};
}

std::string explain_sign(const EndSign& sign, const std::string& world) {
  const char* name = launch::name_of_signal(sign.signal);
  switch (sign.kind) {
    case EndSign::Kind::kWarned:
      return fmt::format("{} was warned with SIG{}", world, name ? name : "?");
    case EndSign::Kind::kRequeueAsked:
      return fmt::format("a rank of {} answered a signal with 75", world);
    case EndSign::Kind::kSealGivenUp:
      return fmt::format("{} gave up its last checkpoint, which some ranks did not seal", world);
    default:
      return {};
  }
}

}  // namespace

std::string explain_note(const WorldNote& note) {
  const std::string world = to_string(note.world);
  return std::visit(
      Overloaded{
          [&](const HangSeen& hang) {
            return fmt::format("{} made no progress for {}", world, format_duration(hang.limit));
          },
          [&](const RestartAsked& asked) {
            if (asked.reason == launch::kRestartAfterHang) return std::string();
            return fmt::format("{} was asked to restart{}{}", world,
                               asked.reason.empty() ? "" : ": ", asked.reason);
          },
          [&](const SignalAsked& asked) {
            const char* name = launch::name_of_signal(asked.signal);
            return fmt::format("SIG{} was sent to the ranks of {}", name ? name : "?", asked.set);
          },
          [&](const RanksEnded& ended) {
            const bool has_finished = ended.how == RanksEnded::How::kDispensable;
            return fmt::format("node {} has {} {}", note.node.value,
                               has_finished ? "finished its part of" : "no rank left in", world);
          },
          [&](const EndSign& sign) { return explain_sign(sign, world); },
          [](const auto&) { return std::string(); }},
      note.what);
}

std::string explain_worlds(const Change& change) {
  std::vector<std::string> clauses;
  for (const WorldTerms& terms : change.worlds_started) clauses.push_back(terms.set + " started");
  for (const auto& [world, end] : change.worlds_ended)
    clauses.push_back(
        fmt::format("{} ended with status {}: {}", world.name, end.status, end.reason));
  return fmt::format("{}", fmt::join(clauses, "; "));
}

// An operator names no version.
bool is_by_launchers(const Change& change) {
  return std::ranges::any_of(
      change.worlds_ended, [](const EndWorld& ended) { return ended.world.version != Version(); });
}

bool is_first_progress(const WorldNote& note) {
  const auto* seen = std::get_if<ProgressSeen>(&note.what);
  return seen != nullptr && seen->first;
}

bool is_launcher(const Directory& directory, ProcessId process) {
  return process != ProcessId() && directory.family_of(process) == family_named(kLaunchersFamily);
}

std::vector<WorldEnd> Worlds::advance(Duration time, const Change& change,
                                      const Directory& directory) {
  for (const SetChange& changed : change.sets) {
    const auto world = last_.find(changed.set.name);
    if (world != last_.end() && !world->second.superseded) world->second.superseded = time;
  }
  std::vector<WorldEnd> ends;
  if (const WorldState& state = directory.only_world().state; state.in_place) {
    last_.try_emplace(state.set.name);
    // Its other faults are told as its processes' departures.
    if (!state.hung || !change.note || !std::holds_alternative<RestartAsked>(change.note->what))
      return ends;
    const Ending hang{Ending::Kind::kHung};
    ends.push_back({state.set, hang, std::nullopt, hang.explain("")});
    ends.back().time = time;
    return ends;
  }
  for (const Met& met : change.met) {
    const SetPointer set = directory.view().find(met.set.name);
    if (!set || set->members.size() == 0 || !is_launcher(directory, set->members.at(0))) continue;
    const World old = std::exchange(last_[met.set.name], {set});
    if (!old.set || old.set->members.runs() != set->members.runs()) continue;
    if (std::optional<WorldEnd> end = explain(*old.set, Ending::unpack(met.value), directory)) {
      end->time = old.superseded.value_or(time);
      ends.push_back(std::move(*end));
    }
  }
  return ends;
}

}  // namespace pset::cli
