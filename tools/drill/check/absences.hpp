// Which seats the log records as absent. Processes can't see that, so it is bounded from both
// sides.
#pragma once

#include "check/periods.hpp"
#include "check/situation.hpp"

namespace pset::drill {

// A daemon that has been connected for this long is taken to be in good standing, and not absent.
constexpr Nanos kAdmissionTime = std::chrono::seconds(1);

// At most so many seats are absent at a time, and a restart can do without no more.
constexpr uint32_t most_absent(uint32_t roster) { return roster / 10; }

class Absences {
 public:
  // `silences`: for each node, when no coordinator could possibly hear it.
  Absences(Nanos node_timeout, std::vector<Periods> silences);

  // Lets a period go by. Periods must come in order, with no gaps.
  void pass(const Situation& situation, Period period, const std::vector<bool>& connected,
            uint32_t roster);

  // Both are as of the end of the last period.
  [[nodiscard]] bool is_sure(uint32_t node) const { return seats_[node].sure_until > time_; }
  [[nodiscard]] bool is_possible(uint32_t node) const { return seats_[node].possible; }

 private:
  struct Seat {
    Nanos troubled_since = kForever;  // from when it may have seemed silent
    Nanos serving_since = kForever;   // from when it was connected, and not troubled
    Nanos sure_until{};
    bool possible = false;
  };

  void note_possible();
  void note_sure(const Situation& situation, uint32_t roster);

  Nanos timeout_;
  std::vector<Periods> silences_;
  std::vector<Seat> seats_;  // by node
  Nanos time_{};
  Nanos steady_since_{};  // the same daemons have been serving
};

}  // namespace pset::drill
