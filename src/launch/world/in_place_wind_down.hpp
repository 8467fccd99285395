// What a launcher that stays does for its ranks of the MPI library, while another launcher leaves.
//
// The world is about to lose a node, so its ranks get the chance to commit first. These ranks hold
// the job's memory, and SIGTERM must not kill them. So each rank looks at the board, and sends
// itself that signal only if the program has a handler. Such a rank lives until the leaver has
// gone, even if it exits, and is then replaced.
#pragma once

#include "base/running_timer.hpp"
#include "launch/policy/grace.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

// Whether some rank of this node works, and has yet to answer a SIGTERM.
[[nodiscard]] bool may_ranks_be_saving(const Plan& plan);

class InPlaceWindDown {
 public:
  struct Facts {
    Version world;  // the running one, if the log has asked it to wind down; or else 0
    bool has_job_ended = false;
    uint64_t commits = 0;  // it grows with each
    GraceFacts grace;
  };

  explicit InPlaceWindDown(const Plan& plan);

  // True while the leaver need not wait for this node's ranks any more.
  [[nodiscard]] bool serve(Time now, const Facts& facts);

  [[nodiscard]] bool is_overdue() const { return grace_.is_overdue(); }

 private:
  const Plan& plan_;
  Grace grace_;
  RunningTimer timer_;
  uint64_t commits_ = 0;
};

}  // namespace pset::launch
