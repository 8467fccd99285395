// Keeps a round or a meeting from ending until a fault has struck in it. A gate lives in shared
// memory; all zeros is an open one.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <csignal>

#include "rig/system.hpp"

namespace pset::drill {

// Tells a drill that someone is at a gate, and a host that there are new orders.
constexpr int kDoorbell = SIGUSR1;

class Gate {
 public:
  // ---- For the drill ----
  void close() {
    if (!is_closed()) state_ = kClosed;
  }
  void open() { release(kOpen); }
  // Lets those through who are waiting, and stays closed for the next.
  void let_through() { release(kClosed); }
  [[nodiscard]] bool is_reached() const { return state_ >= kReached; }
  [[nodiscard]] std::chrono::nanoseconds reached_at() const { return reached_at_; }

  // ---- For the drill's children ----
  [[nodiscard]] bool is_closed() const { return state_ != kOpen; }
  // Rings the drill's doorbell, if this is the first to come to the closed gate.
  bool announce() {
    uint32_t expected = kClosed;
    if (state_ != kClosed) return false;
    reached_at_ = now();
    if (!state_.compare_exchange_strong(expected, kReached)) return false;
    kill(getppid(), kDoorbell);
    return true;
  }
  // True for one caller after the announcement.
  bool volunteer() {
    uint32_t expected = kReached;
    return state_ == kReached && state_.compare_exchange_strong(expected, kManned);
  }
  // For one who may be ahead of the announcer. Returns at a release, or after `limit`.
  void linger(std::chrono::nanoseconds limit) {
    const timespec left = time_until(now() + limit);
    if (state_ == kClosed) syscall(SYS_futex, &state_, FUTEX_WAIT, kClosed, &left, nullptr, 0);
  }
  // Returns when the drill has struck, or `limit` after the announcement.
  void wait(std::chrono::nanoseconds limit) {
    for (uint32_t state = state_; state >= kReached && now() < reached_at() + limit;
         state = state_) {
      const timespec left = time_until(reached_at() + limit);
      syscall(SYS_futex, &state_, FUTEX_WAIT, state, &left, nullptr, 0);
    }
  }

 private:
  enum State : uint32_t { kOpen, kClosed, kReached, kManned };

  void release(State next) {
    state_ = next;
    syscall(SYS_futex, &state_, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
  }

  std::atomic<uint32_t> state_;
  std::atomic<std::chrono::nanoseconds> reached_at_;
};

}  // namespace pset::drill
