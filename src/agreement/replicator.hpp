// One term's rounds, beats and answers to 'latest'.
#pragma once

#include <functional>
#include <optional>

#include "agreement/log.hpp"
#include "agreement/quorum.hpp"

namespace pset {

// No change above `index` was committed when the ask with this ticket, or an earlier one, was made.
struct Confirmation {
  Ticket ticket;
  Index index;
};

class Replicator {
 public:
  // Proposes the term's first entry, with this batch.
  Replicator(Log& log, Patience& patience, Time now, Duration wall_time, std::string batch = {});

  [[nodiscard]] Term term() const { return term_; }
  // No round is under way, so the whole log is committed, an entry of this term included.
  [[nodiscard]] bool idle() const { return log_.commit() == log_.last(); }
  [[nodiscard]] bool has_quorum(Time now) const {
    return now < quorum_at_ + patience_.for_election();
  }
  [[nodiscard]] bool was_working(Time now) const;
  // Its beats have long found a quorum while its entry has not, as when long packets are lost.
  [[nodiscard]] bool is_unheeded() const;
  [[nodiscard]] Duration beat_time() const { return beat_time_; }
  [[nodiscard]] Time last_routine_beat() const { return routine_beat_at_; }
  [[nodiscard]] Time routine_beat_due() const;
  // When a majority last answered.
  [[nodiscard]] Time quorum_at() const { return quorum_at_; }
  [[nodiscard]] bool must_step_down(Time now) const;

  // Only when idle. It fills in the entry's term and commit index. Only the seats of
  // `audience` need be told of its commit at once, and nothing there means all of them.
  void propose(Entry entry, std::optional<Bitmap> audience = {});
  // Only when idle. It goes to that audience with the next tick.
  void sound(Alarm alarm, const std::optional<Bitmap>& audience = {});
  // The ask stands for so many `readers`; with none, it waits for a wave that goes out anyway.
  // `last` says that no more asks are expected, so that the beat need not wait for any.
  void ask(Time now, Ticket ticket, bool last, uint32_t readers = 1);
  // Makes a routine beat due now, unless one has gone out since `time`.
  void beat_after(Time time) {
    if (routine_beat_at_ < time) routine_beat_at_ = Time::min();
  }
  // Keeps beats from competing with a repair: puts the next routine one off by up to an interval,
  // and for one interval has every beat for 'latest' wait out its rest.
  void make_way(Time now);
  // Takes the tally so far of one of this daemon's waves, which has a quorum.
  [[nodiscard]] std::optional<Confirmation> count(Time now, const Wave& wave);
  // Takes the tally so far of a routine beat, with or without a quorum.
  void gather(Time now, Time started, const Tally& tally);
  // `standing` daemons have been heard lately in good standing.
  void tick(Time now, uint32_t standing, const std::function<Bulletin(bool routine)>& bulletin,
            Questions& questions);
  [[nodiscard]] Time deadline() const;

 private:
  [[nodiscard]] Segment segment() const { return {term_, log_.end(), {}, log_.commit()}; }
  void tick_round(Time now, Questions& questions);
  [[nodiscard]] std::optional<Confirmation> count_round(Time now, const Segment& sent);
  void carry_asks();
  void must_tell(const std::optional<Bitmap>& audience);
  [[nodiscard]] Time beat_due() const;
  [[nodiscard]] Duration longest_gathering() const;
  [[nodiscard]] Time step_down_due() const;

  Log& log_;
  Patience& patience_;
  Term term_;
  Index first_;          // this term's first entry
  EntryPointer unsent_;  // proposed, and not yet in a wave
  std::shared_ptr<const Alarm> unsounded_;
  Time round_began_ = kNever;
  Time repeat_round_at_{};
  std::optional<Bitmap> audience_;           // of the round under way
  std::optional<Bitmap> untold_ = Bitmap();  // the audience of the next Decision
  Index announced_;                          // the commit index that its audience has been told
  Index announced_to_all_;                   // and the one that the whole roster has been told
  Time quorum_at_;
  Tally gathered_;                      // the yeses to all beats since whole_at_
  Time whole_at_;                       // when such yeses last added up to a quorum
  Time majority_at_ = Time::min();      // when a beat last had a majority's, in any standing
  Time routine_beat_at_ = Time::min();  // the last
  Time way_until_{};
  Duration beat_time_{};  // how long the last beat took to find its quorum
  uint64_t last_timed_beat_ = 0;

  Ticket asked_;
  Ticket in_beat_;   // the newest ticket that a beat carries
  Ticket in_round_;  // the newest when the last round began
  Ticket confirmed_;
  Ticket read_;  // the newest for which a reader waits; 0 once that is confirmed and announced
  uint64_t readers_ = 0;        // that no beat carries yet
  Time first_ask_at_{};         // of those
  Time gathered_at_{};          // when to stop waiting for more of them
  Time rested_at_{};            // when the roster has had its rest from earlier beats for 'latest'
  bool crowd_waits_ = false;    // those readers are so many that their beat needs no rest
  bool crowd_in_beat_ = false;  // so were the last beat's
  Time repair_until_{};
};

}  // namespace pset
