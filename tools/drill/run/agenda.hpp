// The drill's event loop: work at set times, and signals from children.
#pragma once

#include <csignal>
#include <functional>
#include <map>

#include "history/history.hpp"

namespace pset::drill {

// Thrown when the drill is told to stop.
struct Interrupted {};

class Agenda {
 public:
  using Work = std::function<void()>;

  // `on_signal` is called when a child has ended or has rung the doorbell.
  explicit Agenda(Work on_signal);

  // Work for one time is done in the order in which it was added.
  void at(Nanos time, Work work) { work_.emplace(time, std::move(work)); }
  void run_until(Nanos time);
  // Looks every few milliseconds. False if the deadline came first.
  bool run_until(const std::function<bool()>& done, Nanos deadline);

 private:
  void wait(Nanos deadline);

  Work on_signal_;
  sigset_t signals_;
  std::multimap<Nanos, Work> work_;
};

}  // namespace pset::drill
