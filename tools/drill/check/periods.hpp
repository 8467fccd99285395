// Stretches of time.
#pragma once

#include <optional>
#include <vector>

#include "history/history.hpp"

namespace pset::drill {

struct Period {
  Nanos from{};
  Nanos until{};

  // Its part that lies within `other`. If there is none, the result ends before it begins.
  [[nodiscard]] Period within(Period other) const {
    return {std::max(from, other.from), std::min(until, other.until)};
  }
};

// Keeps `since` at the start of the unbroken time for which something has held, or at kForever.
inline void track(Nanos& since, bool holds, Period period) {
  since = holds ? std::min(since, period.from) : kForever;
}

// Periods in order of time, apart from each other.
class Periods {
 public:
  // It must begin no earlier than those added before.
  void add(Period period);

  [[nodiscard]] bool touches(Nanos from, Nanos until) const;
  [[nodiscard]] bool covers(Nanos from, Nanos until) const;
  // The last that began by `time`.
  [[nodiscard]] std::optional<Period> last_by(Nanos time) const;
  [[nodiscard]] const std::vector<Period>& all() const { return periods_; }

 private:
  std::vector<Period> periods_;
};

}  // namespace pset::drill
