#include "agreement/voter.hpp"

#include <algorithm>

#include "base/overloaded.hpp"

namespace pset {
namespace {

// The candidate's log may have replaced this incarnation, or given a seat that is not yet committed
// to another daemon. Only the candidate can tell, so what depends on that goes in a ballot.
void leave_to_candidate(Tally& tally, const Membership& membership, NodeId self) {
  const Ballot ballot{self,
                      membership.latest().incarnation(self),
                      !tally.yes.empty(),
                      !tally.standing.empty(),
                      !tally.readable.empty(),
                      !tally.no.empty(),
                      !tally.vouched.empty(),
                      !tally.assent.empty()};
  if (membership.seat_is_new()) {
    tally = {.term = tally.term, .named = tally.named, .ballots = {ballot}, .torn = tally.torn};
  } else if (ballot.standing) {
    tally.standing = {};
    tally.ballots = {ballot};
  }
}

std::optional<LogPosition> last_of_candidate(const Wave& wave) {
  if (const auto* vote = std::get_if<Vote>(&wave.question)) return vote->last;
  const auto* pre_vote = std::get_if<PreVote>(&wave.question);
  return pre_vote ? std::optional(pre_vote->last) : std::nullopt;
}

}  // namespace

Reply Voter::consider(Time now, const Wave& wave) {
  Answer given = answer(now, wave);
  if (log_.voteless() && given == Answer::kYes) given = Answer::kAssent;
  Reply reply{.settled = log_.voteless() || (given != Answer::kNotYet && given != Answer::kAssent)};
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  if (!wave.wants_reply()) return reply;
  reply.tally.term = log_.term();
  if (!self || !counts_in(wave)) return reply;

  note_answer(reply.tally, wave, given, *self, now);
  const auto* vote = std::get_if<Vote>(&wave.question);
  if (vote && vote->roster != membership.latest().digest()) {
    leave_to_candidate(reply.tally, membership, *self);
  }
  // Until its first beat, it can't tell when an earlier daemon on this node answered one.
  if (vote) reply.tally.quiet = beat_at_ != Time() ? now - beat_at_ : Duration();
  return reply;
}

void Voter::note_answer(Tally& tally, const Wave& wave, Answer given, NodeId self, Time now) const {
  const Membership& membership = log_.membership();
  tally.alive.set(self);
  // Once its admission is in the log, it is the job's round that keeps it out of good standing.
  const bool listed = membership.latest().incarnation(self) == membership.incarnation();
  const bool unadmitted = !listed && !log_.voteless() && awaits_admission_since_ &&
                          is_long_ago(now, *awaits_admission_since_);
  const auto* beat = std::get_if<Beat>(&wave.question);
  const bool untold = beat && log_.commit() < beat->bulletin.ended_by;
  // An entry that is not committed may have reached nobody, by the coordinator's fault. So a
  // presumption serves only for a term's first beat, which can't yet tell of a commit.
  const bool lags = (presumed_stuck_ && progress_.first_beat) ||
                    (wave.segment() && log_.matched() < wave.segment()->commit);
  if ((progress_.stuck && lags) || unadmitted || untold) tally.ailing = tally.alive;
  if (beat && stopping_) tally.stopping = tally.alive;
  if (beat && beat->bulletin.asks_for_arp_waits && arp_wait_ != ArpWait::kWaived) {
    ArpWaits& waits = tally.arp_waits.emplace();
    (arp_wait_ == ArpWait::kNoLinkLocal ? waits.no_link_local : waits.few_neighbours).set(self);
  }
  if (beat && beat->bulletin.lease_left > Duration() && beat->bulletin.upheaval <= cleared_)
    tally.cleared = tally.alive;
  if (beat && !beat->bulletin.barred.empty() && (beat->bulletin.barred - barred_).empty())
    tally.barring = tally.alive;
  const bool polled = std::holds_alternative<Vouch>(wave.question);
  if (polled) (log_.voteless() ? tally.best_voteless : tally.best) = log_.end();
  if (log_.voteless() && (!wave.segment() || (beat && !log_.lacks_history())))
    tally.voteless = tally.alive;
  if (beat && log_.lacks_history() && log_.commit() >= beat->log.commit &&
      !log_.borrowed().has_wants()) {
    tally.current = tally.alive;
  }
  const auto* pre_vote = std::get_if<PreVote>(&wave.question);
  if (pre_vote && log_.contradicts(pre_vote->commit, pre_vote->term_starts))
    tally.diverged = tally.alive;
  if (given == Answer::kNo) tally.no = tally.alive;
  if (given == Answer::kAssent) tally.assent = tally.alive;
  // A daemon that has restarted on a full disk is never admitted, but its ranks need a lease.
  if (given == Answer::kAssent && beat && !listed)
    tally.incarnations.push_back({self, membership.incarnation()});
  if (given != Answer::kYes && given != Answer::kAssent) return;

  if (log_.readable()) tally.readable = tally.alive;
  if (log_.torn() && std::holds_alternative<Vote>(wave.question)) tally.torn = tally.alive;
  if (std::holds_alternative<Census>(wave.question) && !log_.voteless()) {
    if (diskless_) tally.diskless = tally.alive;
    tally.incarnations.push_back({self, membership.incarnation()});
  }
  if (given != Answer::kYes) return;

  tally.yes = tally.alive;
  if (membership.good_standing()) tally.standing = tally.alive;
  // A worse log may have an older roster, in which some who answered the operator have no seat.
  const std::optional<LogPosition> last = last_of_candidate(wave);
  if (is_vouched_for(now) && (!last || *last >= vouched_from_)) {
    tally.vouched = tally.alive;
    tally.named = *vouched_;
  }
  if (polled) tally.incarnations.push_back({self, membership.incarnation()});
}

// Whether the origin means this daemon by this seat. The host list is only a guess at the seats,
// and an uncommitted seat may be another's in the origin's log.
bool Voter::counts_in(const Wave& wave) const {
  if (std::holds_alternative<Census>(wave.question)) return true;
  if (wave.job != log_.genesis().job) return false;
  const Membership& membership = log_.membership();
  return !membership.seat_is_new() || !wave.segment() || log_.matched() >= membership.index();
}

Voter::Answer Voter::answer(Time now, const Wave& wave) {
  if (const auto* census = std::get_if<Census>(&wave.question))
    return enlist(now, wave.id, *census);
  if (log_.empty()) return Answer::kNotYet;
  if (wave.job != log_.genesis().job) return Answer::kAbstain;

  if (const Segment* segment = wave.segment()) {
    if (segment->term < log_.term()) return Answer::kNo;
    log_.accept(*segment);
  }
  return std::visit(Overloaded{
                        [&](const PreVote& asked) { return answer_pre_vote(now, wave, asked); },
                        [&](const Vote& asked) { return vote(asked, wave.id.origin); },
                        [&](const Append& asked) {
                          const bool synced = log_.durable() >= asked.log.last();
                          if (log_.matched() < asked.log.last()) return Answer::kNotYet;
                          return synced ? Answer::kYes : Answer::kAssent;
                        },
                        [&](const Vouch& vouch) {
                          take_note(now, wave, vouch);
                          return Answer::kYes;
                        },
                        [&](const Beat& asked) { return answer_beat(now, asked); },
                        [](const auto&) { return Answer::kAbstain; },
                    },
                    wave.question);
}

// A coordinator that finds itself deposed stands at once, and a gray one could win its office back
// before its successor has begun. One that is only suspected of being dead may.
Voter::Answer Voter::answer_pre_vote(Time now, const Wave& wave, const PreVote& asked) {
  const bool deposed = wave.origin == deposed_ && now < deposed_until_;
  if (deposed || loyal(now, wave) || asked.last < log_.end()) return Answer::kNo;
  if (asked.deposes && !asked.early) {
    deposed_ = *asked.deposes;
    deposed_until_ = now + settings_.election_timeout;
  }
  return Answer::kYes;
}

// One that gets beats but no entries is of no use to its processes. Nor is a coordinator whose
// entries reach no majority, and without these yeses it steps down.
Voter::Answer Voter::answer_beat(Time now, const Beat& beat) {
  const uint32_t voters = log_.membership().audience().count();
  if (beat.bulletin.turnout.standing >= majority_of(voters)) vouched_.reset();
  if (is_vouched_for(now)) vouched_at_ = now;

  // While no beats came, no pull or request could have been answered either.
  const Duration gap = now - std::exchange(beat_at_, now);
  const Duration away = std::max(gap - 2 * settings_.beat_interval(), Duration());
  progress_.at += away;
  if (!awaits_admission_since_) backlog_ = beat.log.commit;
  // A slow link is no fault of this daemon's. What it waits for, its admission too, is arriving or
  // is queued behind what does.
  const bool fetching = now < std::max(log_.expected_until(), link_busy_until_);
  // Its admission lies beyond the backlog. If it does not gain on that, it is stuck.
  const bool due = awaits_admission_since_ && log_.commit() >= backlog_ && !fetching;
  awaits_admission_since_ = due ? *awaits_admission_since_ + away : now;
  const Index end = beat.log.last();
  const uint64_t lag = end.value - std::min(end, log_.matched()).value;
  const bool same_term = progress_.term == beat.log.term;
  const bool gained = same_term && (log_.matched() >= progress_.goal || lag < progress_.lag);
  if (gained || !same_term) progress_ = {beat.log.term, end, lag, now};
  if (gained || lag == 0 || now < log_.expected_until()) presumed_stuck_ = false;
  if (fetching) progress_.at = now;
  progress_.first_beat = !same_term;
  progress_.stuck = presumed_stuck_ || is_long_ago(now, progress_.at);
  return log_.matched() >= beat.roster_index && !progress_.stuck ? Answer::kYes : Answer::kAbstain;
}

// Of two founders at once, the one with the lower id is refused and withdraws, and the other waits.
Voter::Answer Voter::enlist(Time now, WaveId wave, const Census& census) {
  // A wave is considered again until the disk has synced, which must renew no reservation.
  const bool fresh = wave.number > censuses_[census.job];
  if (fresh) censuses_[census.job] = wave.number;
  const std::optional<JobId> rival = reserved_for(now);
  if (census.withdrawn) {
    if (rival == census.job) reserved_until_ = now;
    return Answer::kAbstain;
  }
  if (!log_.empty() || rival > census.job) return Answer::kNo;
  if (rival && *rival != census.job) return Answer::kAbstain;
  const Answer consent = log_.has_enlisted(census.job) ? Answer::kYes : Answer::kAssent;
  if (!fresh) return rival ? consent : Answer::kAbstain;
  reserved_for_ = census.job;
  reserved_until_ = now + Census::kReservation;
  log_.enlist(census.job);
  return consent;
}

std::optional<JobId> Voter::reserved_for(Time now) const {
  return log_.empty() && now < reserved_until_ ? std::optional(reserved_for_) : std::nullopt;
}

void Voter::take_note(Time now, const Wave& wave, const Vouch& vouch) {
  const bool listed = std::ranges::count(vouch.incarnations, log_.membership().incarnation()) != 0;
  if (!listed || loyal(now, wave)) return;
  vouched_ = vouch.seats;
  vouched_at_ = now;
  vouched_from_ = vouch.last;
}

// An operator who has given up may be waiting for the other daemons after all.
bool Voter::is_vouched_for(Time now) const { return vouched_ && now < vouched_at_ + Vouch::kLasts; }

Voter::Answer Voter::vote(const Vote& vote, Incarnation candidate) {
  log_.adopt(vote.term);
  // The term may have come first by another way. A refusal for that would sink a restart.
  if (vote.term == log_.term() && vote.term > voted_in_) {
    voted_in_ = vote.term;
    voted_for_ = candidate;
  }
  const bool promised =
      vote.term == log_.term() && vote.term == voted_in_ && candidate == voted_for_;
  if (!promised || vote.last < log_.end()) return Answer::kNo;
  return log_.durable_term() >= vote.term ? Answer::kYes : Answer::kAssent;
}

// A little under the election timeout, since the candidate may have had the last beat sooner.
bool Voter::loyal(Time now, const Wave& challenge) const {
  if (!contact_ || contact_->coordinator == challenge.origin) return false;
  const auto* pre_vote = std::get_if<PreVote>(&challenge.question);
  if (pre_vote && !pre_vote->early && pre_vote->deposes == contact_->coordinator) return false;
  const Duration missed_beat = settings_.beat_interval() + settings_.doubt_delay() / 4;
  // A long entry on its way makes beats late.
  const bool early = pre_vote && pre_vote->early && now >= log_.expected_until();
  // A term without an entry has a candidate already, whom this one may have failed to hear.
  const NodeId candidate(log_.term().value % kMaxNodes);
  if (early && log_.term() > log_.end().term && pre_vote->deposes != candidate) return true;
  return now < contact_->at + (early ? missed_beat : settings_.election_timeout * 3 / 4);
}

bool Voter::worth_relaying(Time now, const Wave& wave) const {
  if (const Segment* segment = wave.segment()) return segment->term >= log_.term();
  if (const auto* vote = std::get_if<Vote>(&wave.question)) return vote->term >= log_.term();
  if (std::holds_alternative<Census>(wave.question)) return log_.empty();
  return std::holds_alternative<Overrun>(wave.question) || !loyal(now, wave);
}

}  // namespace pset
