// Whether a world that has failed is tried again, and after what pause. What a fault leaves behind,
// such as a lost node's file lock, can make a sound program fail for a while.
#pragma once

#include <optional>
#include <set>

#include "launch/policy/exit_cause.hpp"

namespace pset::launch {

struct RetryPolicy {
  Duration limit{};        // from the first failure after a fault
  std::set<int> statuses;  // that count as crashes, whenever they come
};

class Retries {
 public:
  explicit Retries(RetryPolicy policy) : policy_(std::move(policy)) {}

  // The next world is a restart, and not after a failure of the program's own.
  void note_fault();
  // The last world has committed a checkpoint.
  void note_progress();
  // It has failed, after `lifetime`. True if the fault before it may still be the cause.
  [[nodiscard]] bool excuses(const Ending& failure, Duration lifetime, Time now);

  [[nodiscard]] bool counts_as_crash(const Ending& ending) const;
  // Before the next world's ranks start.
  [[nodiscard]] Duration pause() const { return pause_; }

 private:
  RetryPolicy policy_;
  bool follows_fault_ = false;
  uint32_t renewals_ = 0;  // of the limit, by faults since the last progress
  std::optional<Time> first_failure_;
  Duration pause_{};
};

}  // namespace pset::launch
