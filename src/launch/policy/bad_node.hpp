// Whether crashes and hangs point to this launcher's own node.
#pragma once

#include <algorithm>
#include <string>

#include "base/result.hpp"
#include "launch/policy/crash_count.hpp"

namespace pset::launch {

class Suspicion {
 public:
  // Halfway to the job's end, so that the node's successor has the other half to prove itself in.
  explicit Suspicion(uint32_t max_crashes) : limit_(std::max((max_crashes + 1) / 2, 2U)) {}

  // A crash, or a failure that is tried again, has ended a world after `lifetime`.
  void note(bool here, Duration lifetime) {
    if (here) ++crashes_;
    if (!here && lifetime >= Crashes::kLongLife) clear();
  }
  void clear() { crashes_ = 0; }

  // Why the node should be swapped; empty if it should not.
  [[nodiscard]] std::string reason() const {
    if (crashes_ < limit_) return "";
    return fmt::format("{} crashes or hangs began there with no checkpoint between", crashes_);
  }

 private:
  uint32_t limit_;
  uint32_t crashes_ = 0;
};

}  // namespace pset::launch
