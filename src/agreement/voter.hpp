// How one daemon answers waves, its own included.
#pragma once

#include <map>
#include <optional>

#include "agreement/log.hpp"
#include "agreement/quorum.hpp"
#include "base/arp.hpp"

namespace pset {

struct Reply {
  Tally tally;          // with this daemon's bit alone
  bool settled = true;  // if not, ask again once the log has changed or been synced
};

// The coordinator that was last heard.
struct Contact {
  NodeId coordinator;
  Time at;
  Time real_at;  // with this daemon's stalls
};

class Voter {
 public:
  Voter(Log& log, const Settings& settings)
      : log_(log), settings_(settings), voted_in_(log.term()) {}

  // Takes in what the wave brings, and answers it. It may be given one wave many times.
  Reply consider(Time now, const Wave& wave);
  // For a wave that has just come from the coordinator of the current term.
  void heard_coordinator(Contact contact) { contact_ = contact; }
  [[nodiscard]] const std::optional<Contact>& contact() const { return contact_; }

  // A wave of a past term, or a challenge to a working coordinator, need go no further.
  [[nodiscard]] bool worth_relaying(Time now, const Wave& wave) const;
  // The job whose census this daemon has lately said yes to, while it has no log.
  [[nodiscard]] std::optional<JobId> reserved_for(Time now) const;
  [[nodiscard]] bool is_vouched_for(Time now) const;
  // As the coordinator, it could send no entries. It counts as stuck until it has received one.
  void presume_stuck() { presumed_stuck_ = true; }
  // Part of a long message has come while this daemon lags, and its pulls wait behind that.
  void note_busy_link(Time now) { link_busy_until_ = now + settings_.election_timeout; }
  // From now on it answers beats with Tally::stopping.
  void ask_to_stop() { stopping_ = true; }
  // For Tally::arp_waits.
  void note_arp_wait(ArpWait wait) { arp_wait_ = wait; }
  // For Tally::cleared: no extension of this daemon's serves slots that these entries have ousted.
  void clear_through(Index entry) { cleared_ = entry; }
  // For Tally::barring: this daemon has lately extended no lease of these seats, and bars them.
  void bar(Bitmap seats) { barred_ = std::move(seats); }
  // Whether it has long had beats, but none of the entries that they tell of.
  [[nodiscard]] bool is_stuck() const {
    return progress_.stuck && progress_.term == log_.term() && log_.matched() < progress_.goal;
  }
  void note_diskless() { diskless_ = true; }

 private:
  // kAssent is a yes that the disk does not back, or not yet.
  enum class Answer { kYes, kAssent, kNo, kNotYet, kAbstain };

  // When this daemon last gained on the coordinator's log, put off by its time without beats.
  struct Progress {
    Term term;
    Index goal;  // the end of that log
    uint64_t lag = 0;
    Time at;
    bool stuck = false;
    bool first_beat = false;  // the last beat was the first that it had in this term
  };

  [[nodiscard]] Answer answer_pre_vote(Time now, const Wave& wave, const PreVote& asked);
  Answer answer_beat(Time now, const Beat& beat);
  Answer answer(Time now, const Wave& wave);
  Answer enlist(Time now, WaveId wave, const Census& census);
  void take_note(Time now, const Wave& wave, const Vouch& vouch);
  Answer vote(const Vote& vote, Incarnation candidate);
  // Long enough for a lost request or pull to have been repeated several times.
  [[nodiscard]] bool is_long_ago(Time now, Time then) const {
    return now >= then + 3 * settings_.election_timeout;
  }
  [[nodiscard]] bool loyal(Time now, const Wave& challenge) const;
  [[nodiscard]] bool counts_in(const Wave& wave) const;
  void note_answer(Tally& tally, const Wave& wave, Answer given, NodeId self, Time now) const;

  Log& log_;
  const Settings& settings_;
  // The last vote. It is not stored: a restarted daemon gives none in its stored term.
  Term voted_in_;
  std::optional<Incarnation> voted_for_;
  std::optional<Contact> contact_;
  std::map<JobId, uint64_t> censuses_;  // the number of each founder's newest wave
  JobId reserved_for_;
  Time reserved_until_{};
  std::optional<Bitmap>
      vouched_;  // while an operator vouches for it: all who answered the operator
  Time vouched_at_{};
  LogPosition vouched_from_;  // the worst log for which that word counts
  Progress progress_;
  bool presumed_stuck_ = false;
  bool diskless_ = false;
  bool stopping_ = false;
  ArpWait arp_wait_ = ArpWait::kFewNeighbours;
  Index cleared_;
  Bitmap barred_;
  Index backlog_;  // what was committed by its first beat
  std::optional<Time> awaits_admission_since_;
  Time link_busy_until_{};
  Time beat_at_{};
  NodeId deposed_;  // by a candidate that this daemon has agreed to
  Time deposed_until_{};
};

}  // namespace pset
