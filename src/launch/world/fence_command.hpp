// Runs --fence-command whenever the daemon says that it is this launcher's turn, and logs its
// success. New ranks on every node wait until the log has no unfenced node left.
//
// A lost node is fenced at once. Any other gets some time to report its ranks gone, as a sound one
// does within moments: see fence_waiver.hpp. The log hears of a command before it starts, or a node
// that reported meanwhile could get new ranks, and then be fenced.
#pragma once

#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "local/supervision_client.hpp"
#include "os/background_call.hpp"
#include "os/shell_command.hpp"

namespace pset::launch {

class FenceCommand {
 public:
  // All must outlive it.
  FenceCommand(const Plan& plan, Output& output, SupervisorLink& daemon);

  // Gives the job's end if the command has kept failing for --stall.
  [[nodiscard]] std::optional<End> serve(Time now);
  [[nodiscard]] int descriptor() const { return command_ ? command_->descriptor() : -1; }
  [[nodiscard]] bool holds_up_ranks(const Lease& lease) const {
    return lease.has_unfenced && !plan_.watch.fence_command.empty();
  }

 private:
  struct Due {
    NodesFenced nodes;
    std::string hosts;         // their names
    bool is_announced = true;  // the log has them all as being fenced
  };

  [[nodiscard]] Due find_due(Time now);
  void announce(Time now, NodesFenced nodes);
  void start(Due due);
  [[nodiscard]] std::optional<End> note_failure(Time now, const std::string& how);
  void log_success(Time now);

  const Plan& plan_;
  Output& output_;
  SupervisorLink& daemon_;
  std::optional<Hook> command_;
  // For how long each node has owed its report of an ousting, in time in which we could hear it.
  std::map<std::pair<NodeId, Index>, Duration> waited_;
  Time served_ = kNever;
  Due covered_;  // by the last command that was started
  bool has_succeeded_ = false;
  bool owes_entry_ = false;
  Errand<Result<>> announcement_;
  Time announce_at_;
  Errand<Result<>> request_;
  Time paused_until_;
  Time failing_since_ = kNever;
  std::string last_failure_;  // that was told
};

}  // namespace pset::launch
