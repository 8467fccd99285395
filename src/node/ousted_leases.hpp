// By when the ranks of ousted slots have stopped. Every daemon follows that from the log, on its
// own clock, so no later change or election loses a wait or begins it again.
#pragma once

#include <vector>

#include "node/node.hpp"

namespace pset {

class OustedLeases {
 public:
  // `settings` must outlive it. All times are real ones.
  explicit OustedLeases(const Settings& settings) : settings_(settings) {}

  // Takes what has been applied so far in a flush. It may be given the same effects again.
  void absorb(Time real, const Effects& effects);
  // The coordinator says how much is left for the entries up to `through`. A daemon that has
  // applied them late, as a joiner does, would otherwise wait for leases that ended long ago.
  void shorten(Time real, Index through, Duration left);
  // For the coordinator, which has found that the leases of one entry are over sooner.
  void end_by(Index entry, Time until);

  [[nodiscard]] Time clear_at() const;

 private:
  struct Wait {
    Index entry;
    Time until;
    std::optional<Bitmap> nodes;  // that have yet to surrender; unknown for a snapshot's entries
  };

  void surrender(const Surrender& surrendered);

  const Settings& settings_;
  std::vector<Wait> waits_;
  Index absorbed_;
};

}  // namespace pset
