// The warden: a fresh process that is the parent and subreaper of one world's ranks on one node. So
// all that is below it is the world's, and nothing else is. The launcher can't be that process: it
// may have inherited children, and it may be killed or frozen.
//
// When its socket closes, the warden kills all that is below it, and exits once that is gone.
//
// Its parent is the backstop, a subreaper too, which is the launcher's Helper and passes on its
// wake-ups. If either is killed, the other kills all below itself. The socket closes with the last.
// If the launcher has died, the backstop then removes its files. The backstop also runs the
// LeaseGuard, since the warden may be waiting for a program's file.
#pragma once

#include <variant>

#include "base/codec.hpp"
#include "base/ids.hpp"
#include "os/helper_process.hpp"
#include "proctrack/lease_enforcer.hpp"

namespace pset::launch {

// The answer to each order to start a rank.
struct RankStarted {
  int32_t pid = 0;  // 0 if it could not be
  bool has_static_mpi = false;
  std::string error;
  bool is_commands_fault = false;  // or else the node's
  PSET_FIELDS(pid, has_static_mpi, error, is_commands_fault)
};

// Of a rank's first process or of an orphan, before it is reaped.
struct ProcessEnded {
  int32_t pid = 0;
  int32_t status = 0;  // as in Exit
  bool killed = false;
  bool has_reaped = false;  // a child; only of one that has exited with 0
  PSET_FIELDS(pid, status, killed, has_reaped)
};

// The warden has reaped its last child. A launcher that is out of descriptors can't see that.
struct NoneLeft {
  PSET_FIELDS()
};

using FromWarden = std::variant<RankStarted, ProcessEnded, NoneLeft>;

// Removes the files of a launcher that has died. It is given start_warden()'s `remains`.
using RemoveRemains = void (*)(const std::vector<std::string>& remains);

[[nodiscard]] Result<std::unique_ptr<Helper>> start_warden(const std::vector<std::string>& remains,
                                                           const Permit& permit);
// The answers come in the order of the orders. It blocks if many are unanswered.
[[nodiscard]] Result<> order_start(Helper& warden, const Command& command);
// The warden is to exit, and leave alone all that is below it.
void order_release(Helper& warden);

// The warden is this same program, which must call this first. Returns if this is no warden.
void serve_if_warden(int argc, char** argv, RemoveRemains remove_remains);

}  // namespace pset::launch
