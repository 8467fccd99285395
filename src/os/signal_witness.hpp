// Tells whether a signal to a launcher, or to a task's supervisor, went to all of its processes, as
// some schedulers send it. The ranks then have it already.
//
// The bystander is a shell that reports the signals which it gets. A process of pset's own would
// not do, since `pkill pset` reaches those and no rank.
#pragma once

#include <map>
#include <memory>

#include "os/helper_process.hpp"

namespace pset::launch {

// A wrapper may pass on the signal that a scheduler has sent to us both.
constexpr Duration kEchoTime = std::chrono::milliseconds(500);

class Bystander {
 public:
  // If the shell can't start, every signal counts as the launcher's alone.
  Bystander();

  // The launcher has had this signal. take() tells of it within about kTickInterval.
  void note(int signal, Time now) { open_.try_emplace(signal, now); }
  [[nodiscard]] bool is_open(int signal) const { return open_.contains(signal); }
  [[nodiscard]] bool is_idle() const { return open_.empty(); }
  // Such signals, each with the time at which it went to all, or else Time().
  [[nodiscard]] std::map<int, Time> take(Time now);
  // Call take() whenever it has news, which count from then.
  void watch(Poller& poller);
  [[nodiscard]] int descriptor() const { return shell_ ? shell_->connection().descriptor() : -1; }

 private:
  std::unique_ptr<Helper> shell_;
  std::map<int, Time> open_;
  std::map<int, Time> reported_;  // last
  Time asked_ = kNever;           // for a sign that it has reported all
  Time reported_until_;
};

}  // namespace pset::launch
