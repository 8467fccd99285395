// What a daemon does while it is the coordinator: joins the rounds, the detector and the planner.
#pragma once

#include <optional>

#include "agreement/coordinator.hpp"
#include "detector/burst.hpp"
#include "detector/launch_watch.hpp"
#include "detector/silence.hpp"
#include "directory/planner.hpp"
#include "node/applier.hpp"
#include "overlay/message.hpp"

namespace pset {

class Steward {
 public:
  // `unbroken`: the job had a coordinator until about one election ago.
  Steward(Log& log, const Applier& applier, Time now, Duration wall_offset, bool unbroken);

  // Goes on with the patience of the last coordinator, whose last beat came at `heard_at`.
  void inherit(Time now, const Bulletin& last, Time heard_at);

  void receive(Time now, Upward upward);
  // Takes only the replies that have just come: a straggler must not renew a wave's older ones.
  void heard(const Wave& wave, const Tally& fresh);
  // Takes the tally so far of one of this daemon's waves.
  [[nodiscard]] std::optional<Confirmation> count(Time now, const Wave& wave, const Tally& tally,
                                                  bool quorum);
  void tick(Time now, Questions& questions);
  [[nodiscard]] Time deadline(Time now) const;
  [[nodiscard]] bool must_step_down(Time now) const { return coordinator_.must_step_down(now); }

 private:
  [[nodiscard]] bool is_own(const Wave& wave) const;
  void hand_over(Time now);
  void propose(Time now);
  [[nodiscard]] std::shared_ptr<const RosterChange> plan_roster(Time now, const Batch& batch);
  void release_deaths(Time now);
  void evict_retired();
  [[nodiscard]] bool can_propose() const {
    return coordinator_.idle() && !applier_.behind() && log_.membership().self();
  }

  Log& log_;
  const Applier& applier_;
  Duration wall_offset_;
  Coordinator coordinator_;
  Silence silence_;
  Burst burst_;
  LaunchWatch launch_;
  std::optional<Planner> planner_;  // once the term's first entry is applied
  Upward inbox_;                    // waits for the planner
  RosterRequests roster_requests_;
  Rest roster_rest_;
  Time resizing_until_{};
  Index retired_seen_at_;
  Turnout turnout_;
  uint64_t turnout_wave_ = 0;
};

}  // namespace pset
