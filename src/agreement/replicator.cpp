#include "agreement/replicator.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

using namespace std::chrono_literals;

// A beat wakes every daemon, so under steady asks the beats take at most one part of the time in
// this many. A few may come back to back, and so may those for a crowd.
constexpr int kRestFactor = 5;
constexpr Duration kRestCredit = 100ms;
// A gathering of asks ends early after a lull of one part in this many of its longest time.
constexpr int kQuietsInAGathering = 12;
constexpr int kSlowestSeatInTimeouts = 10;  // five of TCP's retries

}  // namespace

Replicator::Replicator(Log& log, Patience& patience, Time now, Duration wall_time,
                       std::string batch)
    : log_(log),
      patience_(patience),
      term_(log.term()),
      first_(log.last().next()),
      quorum_at_(now),
      whole_at_(now) {
  propose({.time = wall_time, .batch = std::move(batch)});
}

void Replicator::propose(Entry entry, std::optional<Bitmap> audience) {
  PSET_ASSERT(log_.term() == term_ && !unsent_);
  audience_ = std::move(audience);
  entry.term = term_;
  entry.committed = log_.commit();
  unsent_ = std::make_shared<const Entry>(std::move(entry));
  log_.append(unsent_);
}

void Replicator::sound(Alarm alarm, const std::optional<Bitmap>& audience) {
  unsounded_ = std::make_shared<const Alarm>(std::move(alarm));
  must_tell(audience);
}

void Replicator::must_tell(const std::optional<Bitmap>& audience) {
  if (!audience) untold_.reset();
  if (audience && untold_) untold_->merge(*audience);
}

// While asks keep coming, as in a storm, one beat can serve them all.
void Replicator::ask(Time now, Ticket ticket, bool last, uint32_t readers) {
  asked_ = std::max(asked_, ticket);
  if (readers == 0) return;
  read_ = std::max(read_, ticket);
  if (readers_ == 0) first_ask_at_ = now;
  readers_ += readers;
  const Duration longest = longest_gathering();
  gathered_at_ =
      last ? now : std::min(now + longest / kQuietsInAGathering, first_ask_at_ + longest);
  // A crowd's own asks cost the job several times what their beat does. On overloaded machines
  // readers pile up by themselves, and more beats would only add to the load.
  const Settings& settings = patience_.settings();
  const bool prompt = std::max(now - first_ask_at_, beat_time_) < settings.doubt_delay() &&
                      patience_.for_path() == settings.beat_interval();
  crowd_waits_ |= prompt && now >= repair_until_ &&
                  2 * readers_ + settings.fanout >= log_.membership().audience().count();
}

void Replicator::carry_asks() {
  in_beat_ = asked_;
  readers_ = 0;
  crowd_in_beat_ = std::exchange(crowd_waits_, false);
}

// Also about how long a storm lasts after its beat has begun.
Duration Replicator::longest_gathering() const {
  return 3 * std::min(beat_time_, patience_.settings().beat_interval() / 10);
}

void Replicator::make_way(Time now) {
  const Duration interval = patience_.settings().beat_interval();
  const Time until = now + std::min(interval, 10 * beat_time_);
  if (now >= way_until_ + 2 * interval && until > routine_beat_due()) way_until_ = until;
  repair_until_ = now + interval;
  crowd_waits_ = false;
}

Time Replicator::routine_beat_due() const {
  return std::max(routine_beat_at_ + patience_.settings().beat_gap(beat_time_), way_until_);
}

std::optional<Confirmation> Replicator::count(Time now, const Wave& wave) {
  const Segment* sent = wave.segment();
  if (!sent || sent->term != term_ || log_.term() != term_) return std::nullopt;
  const auto* beat = std::get_if<Beat>(&wave.question);
  if (!beat) return count_round(now, *sent);
  if (wave.id.number > last_timed_beat_) {
    last_timed_beat_ = wave.id.number;
    beat_time_ = now - Time(wave.started);
    patience_.note_reply(beat_time_);
    quorum_at_ = now;
    // That beat has put elections off, but only the next can tell that the majority is back.
    const Settings& settings = patience_.settings();
    const bool doubted = beat->bulletin.unbacked > 2 * settings.beat_interval();
    if (doubted && beat_time_ < settings.doubt_delay() && log_.commit() >= first_) beat_after(now);
  }
  if (beat->ticket <= confirmed_) return std::nullopt;
  confirmed_ = beat->ticket;
  const Duration cost = kRestFactor * std::min(beat_time_, kRestCredit);
  // Rests that a crowd has skipped don't add up, or the next lone reader would wait for them all.
  rested_at_ = crowd_in_beat_ ? now + cost : std::max(rested_at_, now - kRestCredit) + cost;
  return Confirmation{beat->ticket, sent->commit};
}

// Every append ends in an entry of this term. Its quorum proves as much as a beat's, but it needs
// disks, so no beat is put off for it.
std::optional<Confirmation> Replicator::count_round(Time now, const Segment& sent) {
  if (sent.last() <= log_.commit()) return std::nullopt;
  quorum_at_ = now;
  log_.commit_through(sent.last());
  must_tell(audience_);
  if (in_round_ <= confirmed_) return std::nullopt;
  confirmed_ = in_round_;
  if (confirmed_ == asked_) carry_asks();
  return Confirmation{confirmed_, log_.commit()};
}

// After a total restart a wave needs every seat, and under loss few have that. A successor would do
// no better. So until it is admitted, a coordinator stays while a majority answers its beats and
// each seat answers one now and then. This commits and confirms nothing.
void Replicator::gather(Time now, Time started, const Tally& tally) {
  const Membership& membership = log_.membership();
  if (membership.good_standing()) return;
  if (is_majority(tally.yes, membership.committed().voters()))
    majority_at_ = std::max(majority_at_, started);
  if (started < whole_at_) return;
  gathered_.merge(tally);
  if (!membership.quorum(gathered_)) return;
  gathered_ = {};
  whole_at_ = now;
}

// A routine beat in mid-storm would compete with the storm and serve only part of it. So one that
// is due meanwhile comes a little late or early, and is the storm's own beat.
Time Replicator::beat_due() const {
  const Time routine = routine_beat_due();
  if (readers_ == 0 || in_beat_ > confirmed_ || log_.commit() < first_) return routine;
  return crowd_waits_ ? gathered_at_ : std::max(gathered_at_, std::min(routine, rested_at_));
}

void Replicator::tick(Time now, uint32_t standing, const std::function<Bulletin(bool)>& bulletin,
                      Questions& questions) {
  tick_round(now, questions);
  if (now < beat_due()) return;

  const bool routine = now + longest_gathering() >= routine_beat_due();
  if (routine) {
    routine_beat_at_ = now;
    announced_to_all_ = log_.commit();
  }
  if (log_.commit() >= first_ && asked_ > in_beat_) carry_asks();
  // With nearly all of a large roster in good standing, a part of it is enough for a quorum.
  const uint32_t voters = log_.membership().audience().count();
  const bool ample = voters > 4 * patience_.settings().fanout && 8 * standing >= 7 * voters;
  questions.push_back(
      {Beat{segment(), log_.membership().index(), in_beat_, bulletin(routine), routine},
       ample && !routine ? Reach::kMajority : Reach::kEveryone});
}

void Replicator::tick_round(Time now, Questions& questions) {
  // An answer to 'latest' names a commit, and its reader's daemon may be in no audience.
  if (read_ != Ticket() && log_.commit() > announced_to_all_) untold_.reset();
  if (read_ <= confirmed_) read_ = {};
  if (!idle() && (unsent_ || now >= repeat_round_at_)) {
    // A repeat has no entry: whoever lacks it pulls it.
    Segment round = segment();
    if (unsent_) {
      round_began_ = now;
      in_round_ = asked_;
      round.after = log_.position(log_.last().previous());
      round.entries.push_back(std::exchange(unsent_, nullptr));
    }
    questions.push_back({Append{std::move(round)}});
    repeat_round_at_ = now + 2 * patience_.for_reply();
    announced_to_all_ = log_.commit();
  } else if (log_.commit() > announced_ || unsounded_ || !untold_) {
    if (!untold_) announced_to_all_ = log_.commit();
    questions.push_back(
        {Decision{segment(), std::exchange(unsounded_, nullptr), std::move(untold_)}});
  }
  untold_ = Bitmap();
  announced_ = log_.commit();
}

// Followers that get no entries stop backing beats, and may depose it one election timeout later.
// They know nothing of its stalls, so then it goes by its last beat and not by its patience.
bool Replicator::was_working(Time now) const {
  const Duration usual = std::max(patience_.settings().beat_interval(), 2 * beat_time_);
  const Duration patient = patience_.for_reply();
  return now < quorum_at_ + 2 * (is_unheeded() ? std::min(usual, patient) : patient);
}

bool Replicator::is_unheeded() const {
  return !idle() && !unsent_ &&
         quorum_at_ - round_began_ >= 2 * patience_.settings().election_timeout;
}

// It outlasts TCP's second retry, so that a cut within the ride-through costs no election.
Time Replicator::step_down_due() const {
  const Duration least = 2 * patience_.settings().election_timeout;
  const Duration wait = std::max(least, 3 * patience_.for_election() / 2) + patience_.for_work();
  const Time whole_until =
      whole_at_ + kSlowestSeatInTimeouts * patience_.settings().election_timeout;
  return std::max(quorum_at_ + wait, std::min(majority_at_ + wait, whole_until));
}

// One that has retired itself first tells the others so.
bool Replicator::must_step_down(Time now) const {
  return log_.term() != term_ || log_.voteless() || now >= step_down_due() ||
         (!log_.membership().self() && announced_ == log_.commit());
}

Time Replicator::deadline() const {
  return std::min({beat_due(), step_down_due(), idle() ? kNever : repeat_round_at_});
}

}  // namespace pset
