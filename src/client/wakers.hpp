// Wakes those who wait on one link: threads in blocking calls, and the program's own poll.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/timer.hpp"
#include "client/poller.hpp"

namespace pset {

// The two have an epoll each, so that neither uses up the other's wake-up. The link's mutex guards
// all of this.
class Wakers {
 public:
  // With `earlier`, the program polls that one's descriptor for both.
  [[nodiscard]] Result<> open(const Wakers* earlier = nullptr);

  // The daemon's bells.
  [[nodiscard]] Result<> listen_to(int bell);
  void forget_bells();
  // For what happened in this OS process. It costs nothing if nobody can be waiting.
  void nudge() const;

  // Releases the lock until a bell rings or the deadline passes. It may return early.
  void sleep(std::unique_lock<std::mutex>& lock, Time deadline);

  // For pset_descriptor. It starts out readable.
  [[nodiscard]] int expose();
  [[nodiscard]] bool exposed() const { return exposed_; }
  void acknowledge();
  // The kernel makes the descriptor readable at that time, so the program waits for no other thread
  // to be given a core. This takes back an earlier time, even one that has come.
  void set_timer(Time time);
  [[nodiscard]] Time timer_at() const { return timer_at_; }

 private:
  Descriptor own_bell_;
  std::optional<Timer> timer_;
  Time timer_at_ = kNever;
  std::vector<int> bells_;
  std::shared_ptr<Poller> callers_;
  std::shared_ptr<Poller> program_;
  bool exposed_ = false;
  bool polling_ = false;  // one sleeping thread is in callers_, and wakes the others
  std::condition_variable woken_;
};

}  // namespace pset
