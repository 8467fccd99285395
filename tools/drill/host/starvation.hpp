// For how long the machine has kept a host's thread from running. A refusal that lies ready
// meanwhile is late by the machine's fault, and not by the library's.
#pragma once

#include <deque>
#include <functional>

#include "history/history.hpp"

namespace pset::drill {

// For how long the main thread has waited for a core since it began; 0 if the kernel doesn't count.
Nanos main_thread_run_delay();

class Starvation {
 public:
  Starvation(Nanos time, std::function<Nanos()> run_delay);

  // The thread runs, `overslept` after its own alarm. A stolen or stopped core shows only in that,
  // since the kernel counts a wait from the moment at which it has woken the thread.
  void note_wake(Nanos time, Nanos overslept);
  // From `from`, which is at most 10 s before the last wake, until the present `time`.
  Nanos since(Nanos from, Nanos time);

 private:
  struct Reading {
    Nanos time{};
    Nanos starved{};  // since the reading before
  };

  void take_reading(Nanos time, Nanos overslept);

  std::function<Nanos()> run_delay_;
  Nanos last_run_delay_;
  std::deque<Reading> readings_;
};

}  // namespace pset::drill
