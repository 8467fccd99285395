// A time in which a daemon lacks entries that the job has committed, and how it fares meanwhile.
#pragma once

#include <optional>

#include "agreement/entry.hpp"

namespace pset {

class Lag {
 public:
  // So many committed entries are lacking now. 0 ends the lag.
  void note(Time now, uint64_t entries);
  // Entries have been asked for. After a start, that is before the lag is known.
  void note_pull() { pulled_ = true; }
  // History has been asked for, which takes a share of the link. Gains count afresh.
  void note_setback(Time now);

  // The lag has lasted so long, and pulls have been needed.
  [[nodiscard]] bool has_outlasted(Time now, Duration span) const {
    return pulled_ && now - span >= since_;
  }
  // When it last fell to a new low since its peak, or else began or was set back.
  [[nodiscard]] std::optional<Time> gained_at() const { return gained_at_; }

 private:
  Time since_ = kNever;
  std::optional<Time> gained_at_;
  uint64_t most_ = 0;
  uint64_t least_ = 0;
  bool pulled_ = false;
};

}  // namespace pset
