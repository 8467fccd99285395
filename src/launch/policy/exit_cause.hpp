// Why a world ended, as one launcher saw it. Each launcher brings its ending to the next meeting as
// its value, and a meeting returns the first in order, so all learn the same cause: the one that
// explains the others.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/ids.hpp"

namespace pset::launch {

struct Ending {
  // Logs hold these numbers.
  enum class Kind : uint8_t {
    kOutOfTouch,    // the node had stopped its ranks
    kSignalled,     // a signal killed the rank
    kFrozen,        // the rank stayed stopped
    kServerLost,    // the node's PMIx server died
    kAborted,       // the rank called MPI_Abort, or MPI did so for it
    kExited,        // with a status other than 0
    kUnfinalized,   // with 0, between MPI_Init and MPI_Finalize
    kNoInit,        // with 0 and before MPI_Init, in which other ranks wait for it
    kSingleton,     // the rank has an MPI library that never called the launcher
    kOtherMpi,      // the ranks' MPI libraries speak different protocols
    kTooMuchData,   // for a fence
    kSuperseded,    // nothing was wrong here, but another launcher asked for a version
    kFinished,      // all of the node's ranks exited with 0; a status puts their results in doubt
    kAbsent,        // the node had no part in the world
    kVanished,      // the MPI program died, and its wrapper did not tell how
    kOvertaken,     // by a version that no launcher had asked for
    kDisconnected,  // MPI aborted the rank, since a connection of its had broken
    kStoppedFirst,  // the world hung, and this rank's last pset_progress() is the oldest
    kHung,          // the world hung, and no rank had called that
    kRestarted,     // on request; its status is 1 + the RestartCause
    kNoInput,       // rank 0 can't be given what earlier worlds have read
    kStuck,         // in place, the rank did not come to rebuild
    kPortTaken      // another program had PSET_ROOT_PORT
  };

  // The status of a job that keeps hanging, as timeout(1) gives it.
  static constexpr int kHungStatus = 124;

  Kind kind = Kind::kAbsent;
  uint32_t rank = 0;
  int32_t status = 0;    // as a shell gives it: 128 + the signal, if one killed the rank
  Duration wall_time{};  // by the coordinator's clock; only for order()
  // An exit since the program can't start where it has run before. Only for order().
  bool program_gone = false;

  // It might not happen again, so the world is restarted.
  [[nodiscard]] bool is_crash() const;
  [[nodiscard]] bool is_hang() const {
    return kind == Kind::kStoppedFirst || kind == Kind::kHung || kind == Kind::kStuck;
  }
  // The program's own, unless a process was lost beside it.
  [[nodiscard]] bool is_failure() const;
  [[nodiscard]] bool lacks_program() const;
  [[nodiscard]] bool names_a_rank() const {
    return is_crash() || is_failure() || kind == Kind::kPortTaken;
  }
  // Follows a rank's name: "was killed by SIGSEGV".
  [[nodiscard]] std::string describe() const;
  // The same with that name, if a rank is to blame.
  [[nodiscard]] std::string explain(std::string_view culprit) const;
  // Of an abort's code mpiexec gives the low byte. But neither 256 nor 0 is a success.
  [[nodiscard]] int exit_status() const;

  // Lower for one that explains the other, or else that came first.
  [[nodiscard]] int64_t order() const;
  [[nodiscard]] int64_t pack() const;
  [[nodiscard]] static Ending unpack(int64_t value);
};

// The reason with which a launcher asks for a restart in place.
constexpr const char* kRestartAfterHang = "pset launch found a hang";

// In a set other than the world's.
struct Place {
  std::string set;
  uint32_t rank = 0;
};

// "rank 5 (atmosphere/1, on node 2)".
[[nodiscard]] std::string name_rank(uint32_t rank, std::span<const Place> places, uint32_t node);

}  // namespace pset::launch
