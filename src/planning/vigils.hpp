// Who has lately said that it waits in vain: see make_vigil(). If all but the spares do, or are at
// meetings that can't hold, the job is at a standstill.
#pragma once

#include "directory/directory.hpp"
#include "directory/id_set.hpp"
#include "directory/offer.hpp"
#include "planning/lately.hpp"

namespace pset {

class Vigils {
 public:
  void note(const Arrival& vigil, const View& view, Time now);
  [[nodiscard]] IdSet waiting(const View& view, Time now);
  // The StuckMeeting that tells of a standstill. Its number is 1 if a wait has a timeout, or else
  // 0.
  [[nodiscard]] StuckMeeting standstill(Time now) const;

 private:
  void follow(const View& view);

  static constexpr Duration kTurn = 3 * kVigilInterval;

  Lately<IdSet> waiting_{kTurn};
  Epoch epoch_;
  Time may_wake_until_;
};

[[nodiscard]] IdSet ids_in(const Arrival& arrival);
// Whether those are all of the live processes, spares aside.
[[nodiscard]] bool are_all_workers(const IdSet& processes, const Directory& directory);

}  // namespace pset
