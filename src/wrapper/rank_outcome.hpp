// How a rank has ended, as a pure function of all that was seen of it.
//
// The first failure of any of its programs is the rank's, whatever runs or succeeds afterwards. It
// has finished only if each of them, and then its first process, is known to have ended cleanly.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "launch/policy/group_lifecycle.hpp"
#include "os/spawn.hpp"

namespace pset::launch {

struct Death {
  std::optional<Exit> exit;  // none if neither the process nor its parent told how
  Time time;

  [[nodiscard]] bool has_failed() const { return exit && exit->status != 0; }
};

// A process that is one of its rank's programs, or may be.
struct ProcessRecord {
  // It only rises.
  enum class Role : uint8_t {
    kSuspect,  // a missing command, or a failed script that had loaded MPI
    kLoading,  // its file has MPI, and it has said nothing itself
    kLinked,   // its own code has MPI calls
    kCaller    // of MPI_Init
  };

  pid_t pid = 0;
  Role role = Role::kLoading;
  std::optional<Death> end;
  bool has_wrong_size = false;  // of its world
  bool is_wrappers = false;     // it is known that no program has started it
  bool has_finalized = false;   // as it has said, or since all callers had
  bool stands_aside = false;    // it ran beside a caller of MPI_Init, and is none
  bool overlaps = false;        // it called that while another caller ran
  bool is_cut_short = false;    // by the launcher, so its end tells nothing
  bool is_dismissed = false;    // a rank's process has sent it SIGKILL
  pid_t group = 0;              // when we first heard of it, unless it was gone

  // It runs, and the rank has not finished while it does.
  [[nodiscard]] bool is_awaited() const {
    return !end && role >= Role::kLinked && !stands_aside && !is_cut_short;
  }
};

// What the PMI and PMIx servers know of a rank.
struct MpiProgress {
  Stage stage = Stage::kUnknown;
  uint32_t finalizations = 0;

  [[nodiscard]] uint32_t starts() const {
    return finalizations + (stage == Stage::kInitialized ? 1 : 0);
  }
};

struct RankHistory {
  std::vector<ProcessRecord> processes;  // in the order of their starts
  pid_t first = 0;                       // its first process
  std::optional<Death> first_end;
  bool is_cut_short = false;    // the launcher has killed that one
  bool has_static_mpi = false;  // that has started since the last call of MPI_Init
  bool has_unknown_caller = false;
  std::set<int> fatal;  // the statuses of all its processes that signals have killed
  MpiProgress mpi;
};

struct VerdictRules {
  bool in_place = false;  // programs of the MPI library end without MPI_Finalize
  bool is_alone = false;  // in its world, so its MPI need not call the launcher
  // Of the processes behind a wrapper, only one that called MPI_Init and was seen to fail counts.
  bool trusts_wrapper = false;
  bool was_warned = false;  // some rank of the node has been owed a warning
};

struct Verdict {
  // kSuperseded if it was cut short before anything had failed.
  Ending::Kind kind = Ending::Kind::kFinished;
  int status = 0;
  Time time;
  bool may_be_tolerated = false;  // a failure that --trust-wrapper would leave to the wrapper
  bool is_blind = false;          // kFinished, but nothing shows how a program exited

  bool operator==(const Verdict&) const = default;
};

constexpr std::string_view kUnseenExit =
    "nothing shows how a rank's program exited behind its wrapper; if that passes on its status, "
    "give --trust-wrapper";

// Nothing until it is settled.
[[nodiscard]] std::optional<Verdict> judge(const RankHistory& rank, const VerdictRules& rules);

}  // namespace pset::launch
