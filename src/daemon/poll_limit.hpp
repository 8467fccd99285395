// Ends the event loop's polls by a deadline.
//
// A poll's own timeout would enter the kernel's tree of timers and leave it again at every wake-up,
// through other sleepers' cold memory. Most deadlines only recede, so this timer is seldom set.
#pragma once

#include "base/timer.hpp"
#include "wire/stream.hpp"

namespace pset {

class PollLimit {
 public:
  explicit PollLimit(uv_loop_t* loop);

  // The next poll ends by then, and perhaps earlier. Call it before each.
  void set(Time now, Time deadline);

 private:
  Timer timer_;
  Time timer_at_ = kNever;
  Handle watch_;
  Handle hurry_;  // while it is active, polls don't wait
};

}  // namespace pset
