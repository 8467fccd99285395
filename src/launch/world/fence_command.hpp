// Runs --fence-command whenever the daemon says that it is this launcher's turn, and logs its
// success. New ranks on every node wait until the log has no unfenced node left.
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
  void start();
  [[nodiscard]] std::optional<End> note_failure(Time now, const std::string& how);
  void log_success(Time now);

  const Plan& plan_;
  Output& output_;
  SupervisorLink& daemon_;
  std::optional<Hook> command_;
  NodesFenced covered_;  // by the last command that was started
  std::string hosts_;    // the names of those nodes
  bool has_succeeded_ = false;
  bool owes_entry_ = false;
  Errand<Result<>> request_;
  Time paused_until_;
  Time failing_since_ = kNever;
  std::string last_failure_;  // that was told
};

}  // namespace pset::launch
