// Common time for several machines: the timekeeper's wall clock, as the others measure it.
#pragma once

#include <functional>
#include <thread>

#include "base/descriptor.hpp"
#include "history/history.hpp"

namespace pset::drill {

// At `local` on the monotonic clock, common time was `local + offset`, give or take `error`.
struct Fix {
  Nanos local{};
  Nanos offset{};
  Nanos error{};
};

// From this machine's wall clock, which is taken to be within 100 ms of the timekeeper's.
[[nodiscard]] Fix fix_by_wall_clock();

// Converts between a machine's monotonic clock and common time.
class Clock {
 public:
  // At least one fix, in order of time.
  explicit Clock(const std::vector<Fix>& fixes);

  // Keeps the order of times.
  [[nodiscard]] Nanos to_common(Nanos local) const;
  [[nodiscard]] Nanos to_local(Nanos common) const { return common - fixes_.back().offset; }
  // How far off to_common() can be for a time in that range.
  [[nodiscard]] Nanos error(Nanos from, Nanos until) const;

 private:
  std::vector<Fix> fixes_;
};

// For as long as it lives, measures this machine's clock by UDP pings to the timekeeper, and
// answers them if this machine is that. A ping holds two times and nothing else.
class Timekeeping {
 public:
  // `note` is called on another thread.
  Timekeeping(const Site& site, std::function<void(const Fix&)> note);

 private:
  Descriptor asking_;
  Descriptor answering_;
  std::jthread asker_;
  std::jthread answerer_;
};

}  // namespace pset::drill
