// What a daemon does while it is the coordinator: joins the rounds, the detector and the planner.
#pragma once

#include <optional>

#include "agreement/expiry.hpp"
#include "agreement/replicator.hpp"
#include "detector/judge.hpp"
#include "node/applier.hpp"
#include "node/arp_survey.hpp"
#include "node/lease_grantor.hpp"
#include "node/lost_supervisors.hpp"
#include "node/next_entry.hpp"
#include "node/pace.hpp"
#include "node/repair_timer.hpp"
#include "node/scheduler.hpp"
#include "overlay/message.hpp"
#include "planning/planner.hpp"

namespace pset {

class Coordinator {
 public:
  // `wall_time` is the time since the Unix epoch. One that `may_lack_commits` skips versions.
  Coordinator(Log& log, const Applier& applier, Patience& patience, LeaseGrantor grantor,
              size_t quiet_work, Time now, Duration wall_time, bool may_lack_commits);
  [[nodiscard]] Term term() const { return replicator_.term(); }
  [[nodiscard]] Judge& judge() { return judge_; }
  void shorten(OustedLeases& waits);

  // Goes on from the last coordinator's beat, which is `age` old.
  void inherit(const Bulletin& last, Duration age);

  // For bulk, in bytes.
  [[nodiscard]] size_t room() const { return planner_ ? planner_->room() : 0; }
  void receive(Time now, Upward upward);
  // The job has ended, and the daemon at this address can't be told so.
  void give_up_on(Address peer);
  // Takes only the replies that have just come: a straggler must not renew a wave's older ones.
  void heard(const Wave& wave, const Tally& fresh);
  // Takes the tally so far of one of this daemon's waves.
  [[nodiscard]] std::optional<Confirmation> count(Time now, const Wave& wave, const Tally& tally,
                                                  bool quorum);
  void tick(Time now, Duration wall_time, Questions& questions);
  // See Expiry::take_call().
  [[nodiscard]] std::optional<Address> take_call(Time now) {
    return expiry_.take_call(now, log_.membership().latest());
  }
  [[nodiscard]] Time deadline(Time now) const;
  [[nodiscard]] bool was_working(Time now) const { return replicator_.was_working(now); }
  [[nodiscard]] bool is_unheeded() const { return replicator_.is_unheeded(); }
  [[nodiscard]] bool must_step_down(Time now) const { return replicator_.must_step_down(now); }

 private:
  [[nodiscard]] bool is_own(const Wave& wave) const;
  void weigh_stops(const Tally& tally);
  void note_turnout(Time now, Time started, const Tally& tally);
  void hand_over(Time now);
  void propose(Time now, Duration wall_time);
  [[nodiscard]] Batch take_entry(Index index);
  [[nodiscard]] std::optional<Bitmap> audience(const Batch& batch) const;
  [[nodiscard]] bool has_riding_commits(Time now) const {
    return planner_->has_only_commits() && pace_.is_busy(now);
  }
  // These two leave out the commits that wait for a Beat.
  [[nodiscard]] bool has_requests(Time now) const {
    return planner_->has_bulk() && !has_riding_commits(now);
  }
  [[nodiscard]] bool has_bulk(Time now) const {
    return has_requests(now) || !roster_queue_.empty();
  }
  [[nodiscard]] bool take_routine_turn(Time now);
  [[nodiscard]] Duration longest_wait_for_arrivals() const;
  void hold_bulk(Time now);
  [[nodiscard]] Time bulk_after() const;
  [[nodiscard]] bool has_many_applicants() const;
  void release_deaths(Time now);
  void evict_retired();
  void give_up_on_supervisors(Time now);
  void note_end();
  [[nodiscard]] std::shared_ptr<const RosterChange> plan_roster(Duration wall_time);
  void keep_drained(const RosterChange& change);
  [[nodiscard]] Bitmap unready() const;
  [[nodiscard]] Bulletin bulletin(Time now, Duration wall_time, bool routine);
  [[nodiscard]] bool can_propose() const {
    return replicator_.idle() && !applier_.behind() && log_.membership().self();
  }

  Log& log_;
  const Applier& applier_;
  const Patience& patience_;
  Replicator replicator_;
  LeaseGrantor grantor_;
  Judge judge_;
  ArpSurvey arp_survey_;
  std::optional<Planner> planner_;  // once the term's first entry is applied
  Upward inbox_;                    // waits for the planner
  NextEntry next_entry_;
  Time bulk_by_ = kNever;  // when bulk that is waiting stops giving way
  Time bulk_from_{};       // kNever until members are told of the newest entry, by alarm or commit
  RepairTimer repair_timer_;
  RosterQueue roster_queue_;
  Expiry expiry_;
  LostSupervisors lost_supervisors_;
  Scheduler scheduler_;
  Pace pace_;
  Duration startup_spent_{};  // under earlier coordinators
  Index retired_seen_at_;
  Index ousted_at_;  // the last entry that waits for leases, until their end is logged; otherwise 0
  Index leases_over_at_;       // no entry up to this one waits any more
  Bitmap may_stop_;            // for the next routine beat
  Index ended_by_;             // an applied entry, from the job's end on; 0 before that
  Bitmap untold_;              // seats that have yet to say that they have it
  Time backed_at_ = kNever;    // by the running clock, when a majority last answered
  Duration backed_at_wall_{};  // and by the wall clock, which counts stalls too
  Turnout turnout_;
  Bitmap voteless_;    // of that turnout
  Bitmap current_;     // likewise
  Time turnout_at_{};  // when its beat began
};

}  // namespace pset
