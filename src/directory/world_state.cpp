#include "directory/world_state.hpp"

#include <algorithm>
#include <csignal>

#include "base/overloaded.hpp"

namespace pset {

namespace {

// A rank needs only the last request for each signal, so the list is bounded and loses none.
void add_signal(std::vector<SignalAsked>& signals, SignalAsked asked) {
  const std::vector<uint32_t> ranks = expand(asked.ranks);
  uint64_t dropped = 0;
  for (SignalAsked& earlier : std::exchange(signals, {})) {
    if (earlier.signal == asked.signal) {
      std::vector<uint32_t> rest;
      std::ranges::set_difference(expand(earlier.ranks), ranks, std::back_inserter(rest));
      earlier.ranks = to_runs(rest);
    }
    earlier.dropped += dropped;
    dropped = earlier.ranks.empty() ? earlier.dropped + 1 : 0;
    if (dropped == 0) signals.push_back(std::move(earlier));
  }
  asked.dropped = dropped;
  signals.push_back(std::move(asked));
}

}  // namespace

std::optional<Keep> checkpoint_in(const Change& change) {
  const std::optional<MemoryCheckpoint>& memory = change.in_memory;
  if (!memory || memory->fate != MemoryCheckpoint::Fate::kCommitted) return change.kept;
  return Keep{memory->world, memory->id.number};
}

bool WorldState::is_winding_down() const {
  return std::ranges::count(signals, SIGTERM, &SignalAsked::signal) > 0;
}

void WorldState::begin(const SetName& next, uint64_t worlds_before, Duration time) {
  *this = {.set = next,
           .restarts = worlds_before,
           .began_at = time,
           .current = true,
           .earlier_signal_count = signal_count,
           .earlier_signals = std::move(signals),
           .handed = std::move(handed),
           .signs = signs.passed_on(time)};
}

void WorldState::note_progress(Duration time, const ProgressSeen& seen) {
  // The two times may be of different coordinators' clocks.
  const Duration known = quiet + std::max(time - std::exchange(reported_at, time), Duration());
  const Duration age = seen.quiet + seen.paused;
  const bool is_first = reports++ == 0;
  quiet = is_first ? seen.quiet : std::min(seen.quiet, known);
  paused = (is_first ? age : std::min(age, known + paused)) - quiet;
}

void WorldState::apply(Duration time, const WorldNote& note) {
  const auto note_end = [&](const RanksEnded& ended) {
    if (ended.how == RanksEnded::How::kUnfinished) current = lacks_nodes = false;
    if (ended.how >= RanksEnded::How::kFinished) finished.set(note.node);
    if (ended.how == RanksEnded::How::kDispensable) dispensable.set(note.node);
  };
  std::visit(Overloaded{[&](const ProgressSeen& seen) { note_progress(time, seen); }, note_end,
                        [&](const InitAwaited&) { in_init.set(note.node); },
                        [&](const SpeedNote& seen) { speeds.apply(time, note.node, seen); },
                        [&](const HangSeen&) { hung = true; },
                        [&](const HangInspected&) { inspected.set(note.node); },
                        [&](const RestartAsked& asked) {
                          if (!std::exchange(restart_asked, true)) restart_cause = asked.cause;
                        },
                        [&](const SignalAsked& asked) {
                          add_signal(signals, asked);
                          ++signal_count;
                          if (asked.signal == SIGTERM) return;
                          add_signal(signs.unanswered.asked, asked);
                          signs.unanswered.time = time;
                          signs.was_warned = true;
                        },
                        [&](const EndSign& sign) {
                          note.world == set ? signs.apply(time, sign)
                                            : signs.apply_late(time, sign);
                        }},
             note.what);
}

void WorldState::note_version(bool is_harmless) {
  current = current && is_harmless;
  lacks_nodes = current;
}

void WorldState::hand_over(const std::vector<int64_t>& crashes) {
  handed = {restarts + 1, crashes};
}

}  // namespace pset
