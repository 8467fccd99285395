// When a daemon goes, once the job has ended or its seat is retired. Every other entry is repeated
// until it has arrived, but after this one nobody is left to repeat it. So the daemon stays while
// another seat, or a process of its own, has yet to hear, within a limit.
#pragma once

#include "base/ids.hpp"

namespace pset {

class Parting {
 public:
  // It always relays for so long, so that the last decision reaches every disk.
  static constexpr Duration kShortest = std::chrono::milliseconds(1500);
  // For a node that is back within 10 s, with the time to mend its links and catch up.
  static constexpr Duration kLongest = std::chrono::seconds(15);

  // Call one of these at each flush.
  void stay() { *this = {}; }
  void part(Time now, bool awaits_seats);

  // The coordinator says that every seat has heard of the end.
  void all_told(Time now);
  // A peer has asked for entries that it lacks.
  void pulled(Time now);

  [[nodiscard]] bool has_begun() const { return since_ != kNever; }
  // Whether the other daemons no longer need this one.
  [[nodiscard]] bool is_due(Time now) const { return now >= due(); }
  [[nodiscard]] bool is_overdue(Time now) const { return now >= limit(); }
  [[nodiscard]] Time deadline(Time now) const;

 private:
  [[nodiscard]] Time due() const;
  [[nodiscard]] Time limit() const { return since_ == kNever ? kNever : since_ + kLongest; }

  Time since_ = kNever;
  bool awaits_seats_ = false;
  bool told_ = false;
  Time needed_until_;
};

}  // namespace pset
