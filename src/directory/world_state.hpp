// What the log says of one attempt of a world. Daemons show it to their launchers, which
// so agree on its progress, its hang and what operators ask of it.
#pragma once

#include "directory/change.hpp"
#include "directory/end_signs.hpp"

namespace pset {

// From a launcher that was swapped out, for those that come in.
struct HandedCrashes {
  uint64_t restarts = 0;  // of the world that they are for
  std::vector<int64_t> crashes;
  PSET_FIELDS(restarts, crashes)
};

// Times are those of entries.
struct WorldState {
  SetName set;  // the last version of the launchers' set that has met; no name before the first
  uint64_t restarts = 0;
  Duration began_at{};
  bool current = false;  // its ranks may go on: the set has that version, or see `lacks_nodes`
  uint64_t reports = 0;  // of progress, commits included
  Duration reported_at{};
  Duration quiet{};  // the age of the newest progress at that time, as in ProgressSeen
  bool hung = false;
  Bitmap inspected;
  bool restart_asked = false;
  uint64_t signal_count = 0;
  std::vector<SignalAsked> signals;   // of those, each rank's last for each signal
  Duration paused{};                  // as in ProgressSeen
  bool in_place = false;              // its ranks are linked to the MPI library
  uint64_t earlier_signal_count = 0;  // of the world before, for a launcher that looks late
  std::vector<SignalAsked> earlier_signals;
  HandedCrashes handed;
  Bitmap in_init;      // the nodes that have said InitAwaited
  Bitmap finished;     // the nodes whose ranks have all exited with 0
  Bitmap dispensable;  // the finished nodes whose loss would cost nothing
  // The set has newer versions, which differ only in the ranks of dispensable nodes. No fence of
  // the world can succeed any more, and so no commit in memory, but its other ranks may finish.
  bool lacks_nodes = false;
  bool has_finished = false;  // its launchers have met again, which they do only to say so
  RestartCause restart_cause = RestartCause::kCommand;  // of the first RestartAsked
  NodeSpeeds speeds;
  uint32_t root_port = 0;  // as in its Met
  uint32_t size = 0;       // as in the last RanksEnded
  EndSigns signs;

  // A launcher is leaving at a signal, and has asked for SIGTERM for all of the world's ranks.
  [[nodiscard]] bool is_winding_down() const;
  // Launchers agree on a failure at the next version's meeting, which then starts no rank. So if
  // they have ended the world with a failure, this attempt was no restart.
  [[nodiscard]] bool may_have_only_met() const {
    return !has_finished && finished.empty() && restarts > 0;
  }
  // Another world has met.
  void begin(const SetName& next, uint64_t worlds_before, Duration time);
  void note_progress(Duration time, const ProgressSeen& seen);
  void apply(Duration time, const WorldNote& note);
  // The set has a new version, which `is_harmless` if it replaces only dispensable nodes' ranks.
  void note_version(bool is_harmless);
  // Keeps a swapped-out launcher's crashes for the next attempt.
  void hand_over(const std::vector<int64_t>& crashes);
  PSET_FIELDS(set, restarts, began_at, current, reports, reported_at, quiet, hung, inspected,
              restart_asked, signal_count, signals, paused, in_place, earlier_signal_count,
              earlier_signals, handed, in_init, finished, dispensable, lacks_nodes, has_finished,
              restart_cause, speeds, root_port, size, signs)
};

// The checkpoint that the change commits, on disk or in memory.
[[nodiscard]] std::optional<Keep> checkpoint_in(const Change& change);

// The last checkpoint that any attempt of a world has committed.
struct WorldCheckpoint {
  int64_t value = 0;
  Duration time{};
  Index index;
  PSET_FIELDS(value, time, index)
};

}  // namespace pset
