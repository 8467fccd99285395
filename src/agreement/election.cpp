#include "agreement/election.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"

namespace pset {
namespace {

constexpr int kLongestVoteInTimeouts = 25;
constexpr ptrdiff_t kTermsInAPreVote = 64;
constexpr uint32_t kHeirs = 7;  // the first three groups
constexpr int kCrowd = 12;      // candidates in one timeout
constexpr int kWidestSpacing = 16;
constexpr Duration kFoundersLeadForASeat = std::chrono::milliseconds(1);

// Candidates stand in this order, round and round. Steps of the golden ratio put neighbours in the
// host list, which share racks, far apart.
constexpr uint32_t turn_of(NodeId node) { return node.value * 2654435769U; }
constexpr uint32_t distance(NodeId from, NodeId to) { return turn_of(to) - turn_of(from) - 1; }

// A round is one term for each seat.
Term next_term_of(NodeId seat, Term current, uint64_t least_round) {
  return Term(std::max(current.value / kMaxNodes + 1, least_round) * kMaxNodes + seat.value);
}

// These rise faster than elections can follow each other. A wild clock leaves half of the rounds.
uint64_t round_at(Duration wall_time) {
  return std::clamp<int64_t>(wall_time / std::chrono::milliseconds(10), 0,
                             kMaxCounter / kMaxNodes / 2);
}

// The tally if all who still wait for their disks say yes, in good standing.
Tally at_best(Tally tally) {
  const Bitmap undecided = tally.alive - tally.yes - tally.no - tally.voteless;
  tally.yes.merge(undecided);
  tally.standing.merge(undecided);
  tally.readable.merge(undecided);
  if (!tally.vouched.empty()) tally.vouched.merge(undecided);
  return tally;
}

}  // namespace

Election::Election(const Log& log, const Patience& patience, Time now)
    : log_(log), patience_(patience), phase_(Waiting{now}) {
  postpone(now);
}

void Election::postpone(Time now) {
  lapsed_.reset();
  wait(now, after_);
  draw_patience(now);
}

void Election::give_way(Time now) {
  after_ = log_.membership().self().value_or(after_);
  postpone(now);
  // With entries that reach nobody it has the best log, and would win again and again.
  if (log_.commit() < log_.last()) wait(now + 2 * timeout(), after_);
  std::get<Waiting>(phase_).gave_way = true;
}

void Election::stand_aside(Time now) {
  give_way(now);
  wait(now + 3 * timeout(), after_);
}

void Election::wait(Time now, NodeId after) {
  phase_ = Waiting{now + timeout()};
  after_ = after;
}

// Spread so that the whole roster adds about two candidates to each timeout.
void Election::draw_patience(Time now) {
  const Membership& membership = log_.membership();
  const uint64_t spread = uint64_t{membership.audience().count() + 1} * timeout().count();
  const uint64_t draw = hash_number(now.time_since_epoch().count(), membership.incarnation().value);
  patient_until_ = now + 5 * timeout() + Duration(draw % spread);
}

void Election::heard(Time now, const Wave& wave) {
  const auto* vote = std::get_if<Vote>(&wave.question);
  const auto* pre_vote = std::get_if<PreVote>(&wave.question);
  const Segment* segment = wave.segment();
  if (pre_vote) note_candidate(now);
  if (pre_vote && deaf_.test(wave.origin)) return;
  if (segment && segment->term >= log_.term()) {
    crowd_ = {};
    const auto* beat = std::get_if<Beat>(&wave.question);
    if (beat && !note_unheard(beat->bulletin.late)) deaf_ = {};
  }
  if ((segment && segment->term >= log_.term()) ||
      (vote && vote->term >= log_.term() && vote->last >= log_.end())) {
    after_ = wave.origin;
    const Time from = segment ? now + patience_.for_work() : now;
    postpone(from);
    if (segment) phase_ = Waiting{from + patience_.for_coordinator()};
  } else if (pre_vote && pre_vote->last >= log_.end() && std::holds_alternative<Waiting>(phase_)) {
    wait(now, wave.origin);
  } else if (const auto* shortfall = std::get_if<Shortfall>(&wave.question)) {
    note_unheard(shortfall->awaited);
    come_forward(now, shortfall->refused);
  } else if (const auto* resignation = std::get_if<Resignation>(&wave.question)) {
    const bool current = resignation->term == log_.term() && after_ == wave.origin;
    if (current && !is_standing()) phase_ = Waiting{.until = now, .resigned = wave.origin};
  }
}

// Their waves starve the daemons that the election waits for, and so bring more candidates.
void Election::note_candidate(Time now) {
  if (now >= crowd_.since + timeout()) crowd_ = {now, 0, crowd_.spacing};
  if (++crowd_.candidates == kCrowd) crowd_.spacing = std::min(4 * crowd_.spacing, kWidestSpacing);
}

// A cut that works one way lets a minority's candidates be heard, one after another for ever.
bool Election::note_unheard(const Bitmap& unheard) {
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  const bool is_unheard = self && unheard.test(*self);
  if (!is_unheard && deaf_.empty()) return false;
  const Bitmap side = membership.audience() - membership.latest().absent() - unheard;
  const bool is_deaf = is_unheard && !is_majority(side, membership.audience());
  deaf_ = deaf_ - side;
  if (is_deaf) deaf_.merge(side);
  return is_deaf;
}

// A restart needs the very best log, and its turn in the whole roster may be many seconds away.
void Election::come_forward(Time now, const Bitmap& refused) {
  auto* waiting = std::get_if<Waiting>(&phase_);
  const auto self = log_.membership().self();
  if (!waiting || !(waiting->ranked || waiting->gave_way) || !self || !refused.test(*self)) return;
  const Bitmap others = log_.membership().audience() - refused;
  waiting->ranked = true;
  waiting->until = std::min(waiting->until, now + delay_for_rank(*self, others));
}

bool Election::begin_pre_vote(Time now) {
  if (log_.empty() || log_.voteless() || !log_.membership().self()) {
    postpone(now);
    return false;
  }
  phase_ = PreVoting{now, now};
  lapsed_.reset();
  draw_patience(now);
  return true;
}

void Election::stand(Time now, Questions& questions, std::optional<NodeId> deposes) {
  if (begin_pre_vote(now)) questions.push_back({pre_vote(deposes, false)});
}

// The voters may have heard the coordinator up to a beat later than this daemon's last beat.
void Election::ask_early(Time now, PreVoting& pre_voting, Questions& questions) {
  const Duration beat = patience_.settings().beat_interval();
  pre_voting.repeat_at = now < pre_voting.since + beat ? now + beat / 2 : kNever;
  questions.push_back({pre_vote(after_, true)});
}

void Election::suspect(Time now, NodeId coordinator) {
  auto* waiting = std::get_if<Waiting>(&phase_);
  if (waiting && !waiting->ranked && after_ == coordinator) *waiting = {now, false, true};
}

bool Election::is_heir(NodeId coordinator, const Bitmap& late) const {
  const auto self = log_.membership().self();
  return self && rank(*self, coordinator, late, kHeirs) < kHeirs;
}

bool Election::is_candidates_heir(const Wave& wave, const Bitmap& late) const {
  const bool stands =
      std::holds_alternative<PreVote>(wave.question) || std::holds_alternative<Vote>(wave.question);
  return stands && after_ == wave.origin && is_heir(wave.origin, late);
}

std::vector<NodeId> Election::heirs(NodeId coordinator, const Bitmap& late) const {
  std::vector<NodeId> able;
  (log_.membership().audience() - late).for_each([&](NodeId node) { able.push_back(node); });
  std::vector<NodeId> first(std::min<size_t>(able.size(), kHeirs));
  const auto wait = [&](NodeId node) { return distance(coordinator, node); };
  std::ranges::partial_sort_copy(able, first, {}, wait, wait);
  return first;
}

uint32_t Election::rank(NodeId self, NodeId after, const Bitmap& late, uint32_t most) const {
  const Membership& membership = log_.membership();
  const Bitmap& skipped = passed_over(late);
  uint32_t ahead = 0;
  for (NodeId other; other.value < membership.latest().seats() && ahead < most;
       other = other.next()) {
    if (distance(after, other) < distance(after, self) && membership.audience().test(other) &&
        !skipped.test(other))
      ++ahead;
  }
  return ahead;
}

Duration Election::delay_for_rank(NodeId self, const Bitmap& late) const {
  const uint32_t rank = this->rank(self, after_, late, UINT32_MAX);
  // The job's first entry names every seat, and all must fetch it before they can answer its
  // founder. Each rival's waves would slow that further.
  const uint32_t fetching = log_.last() == Index(1) ? log_.membership().latest().seats() : 0;
  // The last term bounds the rate of new candidates: on a machine too busy to spread the first
  // one's wave in time, doubling alone would have every daemon send a wave to every other.
  return kFoundersLeadForASeat * fetching +
         timeout() / 8 * static_cast<int>(std::bit_width(rank + 1) - 1) +
         timeout() * (timeout() / patience_.settings().election_timeout) * crowd_.spacing * rank /
             64;
}

PreVote Election::pre_vote(std::optional<NodeId> deposes, bool early) const {
  const std::vector<LogPosition>& starts = log_.term_starts();
  const auto first = starts.end() - std::min(std::ssize(starts), kTermsInAPreVote);
  return {log_.end(), deposes, early, log_.commit(), {first, starts.end()}};
}

Vote Election::vote(const Voting& voting) const {
  return {voting.term, log_.end(), log_.membership().latest().digest(), voting.backed};
}

void Election::call_vote(Time now, Term term, const Wave& pre_vote, Questions& questions) {
  lapsed_.reset();
  phase_ = Voting{term, now, now, now, now + timeout() / 2, pre_vote.sent()};
  questions.push_back({vote(std::get<Voting>(phase_))});
}

void Election::tick(Time now, const Bitmap& late, Questions& questions) {
  if (now < deadline()) return;
  const auto self = log_.membership().self();
  if (!self || log_.empty()) return postpone(now);

  if (auto* waiting = std::get_if<Waiting>(&phase_)) {
    if (!std::exchange(waiting->ranked, true)) waiting->until += delay_for_rank(*self, late);
    if (now < deadline()) return;
    if (!waiting->early) return stand(now, questions, waiting->resigned);
    if (begin_pre_vote(now)) ask_early(now, std::get<PreVoting>(phase_), questions);
  } else if (auto* pre_voting = std::get_if<PreVoting>(&phase_)) {
    if (now >= pre_voting->repeat_at) return ask_early(now, *pre_voting, questions);
    questions.push_back({pre_voting->shortfall});
    lapsed_ = {pre_voting->since, now + 3 * timeout()};
    wait(now, *self);
  } else {
    auto& voting = std::get<Voting>(phase_);
    const bool young = now < voting.news_at + timeout();
    const bool old = now >= voting.since + kLongestVoteInTimeouts * timeout();
    if (voting.term != log_.term() || old || !(young || voting.hopeful)) return wait(now, *self);
    voting.hopeful = false;
    voting.asked_at = now;
    voting.repeat_at = now + timeout() / 2;
    questions.push_back({vote(voting)});
  }
}

bool Election::count(Time now, Duration wall_time, const Wave& wave, const Tally& tally,
                     Questions& questions) {
  const Membership& membership = log_.membership();
  const auto self = membership.self();
  if (self != wave.origin) return false;

  auto* pre_voting = std::get_if<PreVoting>(&phase_);
  const bool counts_late = lapsed_ && now < lapsed_->until && !log_.voteless();
  const Time since = pre_voting ? pre_voting->since : counts_late ? lapsed_->since : kNever;
  if (std::holds_alternative<PreVote>(wave.question) && Time(wave.started) >= since) {
    if (pre_voting) {
      pre_voting->shortfall = membership.shortfall(tally);
      pre_voting->news_at = now;
    }
    if (!membership.quorum(tally)) return false;
    // After lost commits the higher term need not be the job's, but a majority's history is.
    if (!tally.diverged.empty() &&
        !is_majority(tally.yes - tally.diverged, membership.committed().voters())) {
      return false;
    }
    // Restarted disks may have forgotten terms. If those were used again, or stayed the higher
    // ones, a log that holds lost commits would pass for this one, or for a better one. Any higher
    // term is safe, so nothing else rests on the clock.
    const bool remembers = membership.quorum({.standing = tally.standing});
    call_vote(now, next_term_of(*self, log_.term(), remembers ? 0 : round_at(wall_time)), wave,
              questions);
    return false;
  }

  auto* voting = std::get_if<Voting>(&phase_);
  const auto* asked = std::get_if<Vote>(&wave.question);
  if (!voting || !asked || asked->term != voting->term || asked->term != log_.term()) return false;
  // The votes were for this log and its roster; a pull may have changed both since.
  if (asked->last != log_.end()) return false;
  const Tally votes = tally.with_ballots(membership.latest());
  if (votes.yes.count() > voting->most_votes) {
    voting->most_votes = votes.yes.count();
    voting->news_at = now;
  }
  if (membership.quorum(at_best(votes))) {
    voting->hopeful = true;
    // Until the disks have synced, only repeats tell the others that a majority is there.
    voting->backed = std::max(voting->backed, wave.sent());
    voting->repeat_at =
        std::min(voting->repeat_at, voting->asked_at + patience_.settings().election_timeout / 2);
  }
  voting->risky = !membership.quorum(votes.without_risks());
  return gate_.is_quorum(now, wave, votes, membership);
}

Time Election::deadline() const {
  if (const auto* waiting = std::get_if<Waiting>(&phase_)) {
    return std::min(waiting->until, patient_until_);
  }
  if (const auto* voting = std::get_if<Voting>(&phase_)) return voting->repeat_at;
  const auto& pre_voting = std::get<PreVoting>(phase_);
  return std::min(pre_voting.news_at + timeout(), pre_voting.repeat_at);
}

}  // namespace pset
