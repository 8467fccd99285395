// What ranks of the MPI library and their launcher tell each other.
#pragma once

#include "local/progress_marks.hpp"
#include "pset.h"

namespace pset {

// Holds the memory's path.
constexpr const char* kBoardVariable = "PSET_WORLD_BOARD";
// Is 1 if the launcher has a --fence-command, for which a rebuild must wait.
constexpr const char* kFenceVariable = "PSET_AWAITS_FENCE";

// A handle's claim to a place in the set that it meets on, from a meeting until the next rebuild.
struct HeldPlace {
  std::atomic<uint64_t> epoch;  // of that meeting's view; 0 while it holds none
  std::array<char, PSET_MAX_NAME + 1> set;
};

struct RankEntry {
  // It has been given communicators, and has not come to rebuild since.
  std::atomic<bool> at_work;
  // Odd while the rank owes no rebuild: it is in one, its last has succeeded, or it has closed its
  // handle. A failed call changes it, as does data for a revoked call. 0 if it can't reach this.
  std::atomic<uint64_t> rebuilds;
  // It would have died of SIGTERM, or has called exit() since, and waits for `may_go`. While a
  // world winds down, one without a handler is done from the start.
  std::atomic<bool> is_done;
  std::atomic<bool> asks_for_requeue;  // that call of exit() had the status 75
  std::array<HeldPlace, 64> places;    // one for each open handle
};

struct RankBoard {
  // For how long a connection to a member may go unanswered. There is no limit while it is 0.
  std::atomic<int64_t> silence_limit_ms;
  std::atomic<bool> is_held;  // by `pset hold`
  // For how long a rank that has had SIGTERM waits for its launcher to get that signal too.
  std::atomic<int64_t> signal_spread_ms;
  // The launcher has had SIGTERM. A death would end the world, in which others may be saving.
  std::atomic<bool> is_leaving;
  // No rank is saving any more, so those that are done may die.
  std::atomic<bool> may_go;
  // The version of the world that another node's launcher is leaving, or else 0. Meanwhile ranks
  // with a handler take SIGTERM once, and those that exit wait.
  std::atomic<uint64_t> winding_down;
  // The last such world that is over while the job goes on. Ranks that took its signal then die.
  std::atomic<uint64_t> wound_down;
  std::array<RankEntry, std::tuple_size_v<ProgressMarks>> ranks;  // by PSET_LOCAL_RANK
};

}  // namespace pset
