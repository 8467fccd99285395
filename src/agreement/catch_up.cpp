#include "agreement/catch_up.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "base/stride.hpp"

namespace pset {
namespace {

constexpr size_t kReplyBytes = size_t{256} * 1024;
constexpr size_t kReplyEntries = 4096;
constexpr size_t kMaxWaiters = 256;
// A seated daemon asks the same few peers over and over, so that a long cut opens few links.
constexpr uint32_t kUsualPeers = 12;
// Each pull of a daemon that waits for `pset init` opens a link, and may cost an ARP broadcast. So
// all of them together make only so many in an interval. A job that runs sends them its waves.
constexpr uint32_t kIdlePullsInAJob = 256;

Topic::Kind kind_of(const Pull& pull) {
  if (pull.loan) return Topic::Kind::kLoan;
  return pull.refill || pull.archive ? Topic::Kind::kRefill : Topic::Kind::kEntries;
}

}  // namespace

std::optional<Topic> Pulled::topic() const {
  using enum Topic::Kind;
  if (part) return Topic{kSnapshot, part->number};
  if (archive) return Topic{loan ? kLoan : kRefill, archive->after.value};
  if (refill) return Topic{kRefill, log.after.index.value};
  if (log.entries.empty() && !unmatched) return std::nullopt;
  return Topic{kEntries, log.after.index.next().value};
}

CatchUp::CatchUp(Log& log, const Settings& settings, Address self, Time now,
                 std::vector<Address> contacts)
    : log_(log), settings_(settings), self_(self), contacts_(std::move(contacts)), pull_at_(now) {}

bool CatchUp::behind() const {
  return more_ || log_.commit() < wanted_commit_ ||
         (wanted_term_ == log_.term() && log_.matched() < wanted_last_);
}

void CatchUp::want(Time now, Address source, Index last, Index commit) {
  const bool was_behind = behind();
  if (wanted_term_ != log_.term()) wanted_last_ = Index();
  wanted_term_ = log_.term();
  wanted_last_ = std::max(wanted_last_, last);
  wanted_commit_ = std::max(wanted_commit_, commit);
  if (!behind()) return;
  // A source that has failed us gets every other turn, no more.
  if (!was_behind || attempts_ % 2 == 0) source_ = source;
  if (!was_behind) {
    pull_at_ = now;
    attempts_ = 0;
  }
}

void CatchUp::hurry(Time now, Address peer) {
  if (more_) return;
  source_ = peer;
  pull_at_ = std::min(pull_at_, now);
  busy_until_ = {};
  pushes_.end_flow();
}

void CatchUp::receive(Time now, Address from, const Pulled& pulled) {
  if (pulled.part) return receive_part(now, from, pulled, *pulled.part);
  if (pulled.loan && pulled.archive) {
    const bool useful = log_.voteless() && log_.borrowed().add(*pulled.archive);
    if (useful) loan_ = {from, loan_.turn, now};
    return;
  }
  if (pulled.refill || pulled.archive) {
    if (!(pulled.archive ? log_.add_to_archive(*pulled.archive) : log_.refill(pulled.log))) return;
    refill_ = {from, refill_.turn, now};
    return;
  }
  if (!pulled.in_touch && log_.contradicts(pulled.log)) return;
  const auto before = std::pair(log_.matched(), log_.commit());
  // A term picked up for nothing would cost a sync, and might depose the coordinator.
  const bool idle =
      pulled.log.entries.empty() && pulled.log.commit <= log_.commit() && !pulled.unmatched;
  const bool joined = idle || log_.accept(pulled.log);
  if (joined && pulled.unmatched) log_.speculate(*pulled.unmatched);
  const bool useful = before != std::pair(log_.matched(), log_.commit());
  if (joined && !pulled.more) {
    caught_up_with_ = from;
    caught_up_until_ = now + 2 * settings_.election_timeout;
    more_ = false;
  }
  if (!useful) return;
  pushes_.hand_over();
  pushes_.end_flow();
  more_ = pulled.more;
  go_on_with(now, from);
}

// If each late answer brought a new pull, several peers would send the same entries for ever.
void CatchUp::go_on_with(Time now, Address from) {
  const bool awaits_another = from != asked_ && attempts_ > 0 && pulls_from(now) != Index();
  source_ = from;
  attempts_ = awaits_another ? 1 : 0;
  if (behind() && !awaits_another) pull_at_ = now;
}

void CatchUp::receive_part(Time now, Address from, const Pulled& pulled, const SnapshotPart& part) {
  if (!log_.needs_snapshot(part.index)) return;
  std::optional<SnapshotParts> parts = snapshot_.receive(now, from, part);
  if (!parts) return;
  if (!pulled.in_touch) {
    const Result<SnapshotPointer> whole = join(*parts);
    if (!whole || log_.contradicts((*whole)->index, (*whole)->term_starts)) return;
  }
  const auto before = std::pair(log_.commit(), log_.rebase().target());
  log_.install(pulled.log.term, *std::move(parts));
  if (before == std::pair(log_.commit(), log_.rebase().target())) return;
  pushes_.hand_over();
  pushes_.end_flow();
  refill_.server = loan_.server = from;
  refill_.due = std::max(now, busy_until_);
  more_ = true;
  go_on_with(now, from);
}

void CatchUp::pushed(Time now, const Segment& segment, Index before) {
  pushes_.keep(segment);
  if (segment.entries.empty() || log_.matched() <= before) return;
  // The waves have brought what a peer still had to give.
  if (wanted_term_ == log_.term() && log_.matched() >= wanted_last_) more_ = false;
  if (behind()) pushes_.note_flow(now, wanted_last_, settings_);
}

void CatchUp::arriving(Time now, Address from, Topic topic) {
  using enum Topic::Kind;
  const Time until = now + settings_.election_timeout;
  if (topic.kind != kParcel && pulls_from(now) != Index())
    busy_until_ = until + settings_.election_timeout;
  if (topic.kind == kEntries && Index(topic.number) == log_.matched().next()) {
    refill_.due = std::max(refill_.due, busy_until_);
    log_.expect_next(now);
    pushes_.note_flow(now, wanted_last_, settings_);
  }
  if (topic.kind == kRefill) refill_.due = until;
  if (topic.kind == kLoan) loan_.due = until;
  if (topic.kind == kSnapshot && snapshot_.awaits(from, topic.number)) {
    snapshot_.wait_until(until);
    refill_.due = until;
    if (log_.empty() || behind() || !disk_waits()) log_.expect_next(now);
  }
}

Index CatchUp::pulls_from(Time now) const {
  const bool lags =
      log_.matched() < wanted_commit_ && lag_.has_outlasted(now, 2 * settings_.beat_interval());
  return lags ? log_.matched().next() : Index();
}

std::optional<Address> CatchUp::caught_up_with(Time now) const {
  return now < caught_up_until_ ? std::optional(caught_up_with_) : std::nullopt;
}

std::optional<Address> CatchUp::next_peer(Rota& turn) const {
  const bool seat_is_next = std::exchange(turn.seat_is_next, !turn.seat_is_next);
  if (!contacts_.empty() && !seat_is_next) return contacts_[turn.contact++ % contacts_.size()];
  const Membership& membership = log_.membership();
  const Roster& roster = membership.latest();
  // Neighbours in the list share a rack, and fail together.
  const uint64_t stride = scattering_stride(roster.seats());
  for (uint32_t tried = 0; tried < roster.seats(); ++tried) {
    const NodeId peer((hash_number(self_.value) % roster.seats() + stride * turn.seat++) %
                      roster.seats());
    const Address address = roster.host(peer).address;
    if (address != self_ && membership.audience().test(peer)) return address;
  }
  return std::nullopt;
}

uint32_t CatchUp::longest_pause() const {
  // No wave comes to a daemon without a seat, so only its own pulls can find the job.
  if (behind() || !log_.membership().self()) return 1;
  return log_.empty() ? 16 : 4;
}

std::optional<std::pair<Address, Pull>> CatchUp::take_pull(Time now, bool in_touch) {
  lag_.note(now, wanted_commit_.value - std::min(wanted_commit_, log_.matched()).value);
  if (snapshot_.index() != Index() && !log_.needs_snapshot(snapshot_.index())) snapshot_ = {};
  if (const auto ask = snapshot_.take_ask(now, 2 * settings_.beat_interval())) {
    return std::pair(ask->first, Pull{.part = ask->second});
  }
  if (!snapshot_.is_under_way()) {
    if (const auto news = pull_news(now, in_touch)) return news;
    if (const auto refill = pull_refill(now)) return refill;
  }
  return pull_loan(now);
}

Time CatchUp::deadline() const {
  const Time loan = log_.borrowed().has_wants() ? history_due(loan_) : kNever;
  if (snapshot_.is_under_way()) return std::min(loan, snapshot_.deadline());
  return std::min({loan, news_due(), disk_waits() ? refill_due() : kNever});
}

// Each peer that sends history would take as much of the link as the new entries get. But a daemon
// may be a little behind for ever, so the wait has a limit.
Time CatchUp::history_due(const Errand& errand) const {
  if (!behind()) return errand.due;
  return std::clamp(pushes_.flows_until(), errand.due, errand.due + 4 * settings_.election_timeout);
}

// No reader waits for the disk's history, so it also gives way for as long as the lag shrinks.
Time CatchUp::refill_due() const {
  const Time due = history_due(refill_);
  const std::optional<Time> gained_at = lag_.gained_at();
  return gained_at ? std::max(due, *gained_at + 4 * settings_.election_timeout) : due;
}

// On a busy link the last pull's answer may only be queued, and a second one would halve its rate.
Time CatchUp::news_due() const {
  const Time repeat_at = attempts_ > 0 ? busy_until_ : Time();
  return std::max({pull_at_, repeat_at, log_.expected_until(), pushes_.flows_until()});
}

bool CatchUp::disk_waits() const { return log_.wants_refill() || log_.rebase().wanted_after(); }

std::optional<Address> CatchUp::begin(Time now, Errand& errand) {
  errand.due = now + 2 * settings_.beat_interval();
  return errand.server ? std::exchange(errand.server, std::nullopt) : next_peer(errand.turn);
}

std::optional<std::pair<Address, Pull>> CatchUp::pull_loan(Time now) {
  const auto want = now < history_due(loan_) ? std::nullopt : log_.borrowed().take_want();
  const auto peer = want ? begin(now, loan_) : std::nullopt;
  if (!want || !peer) return std::nullopt;
  return std::pair(
      *peer, Pull{.after = want->after, .archive = log_.position(want->through), .loan = true});
}

std::optional<std::pair<Address, Pull>> CatchUp::pull_refill(Time now) {
  if (!disk_waits() || now < refill_due()) return std::nullopt;
  lag_.note_setback(now);
  const auto peer = begin(now, refill_);
  if (!peer) return std::nullopt;
  if (const std::optional<Index> after = log_.rebase().wanted_after()) {
    return std::pair(*peer,
                     Pull{.after = *after, .archive = log_.position(log_.rebase().target())});
  }
  return std::pair(*peer, Pull{log_.durable(), log_.durable(), log_.term(), false, true});
}

std::optional<std::pair<Address, Pull>> CatchUp::pull_news(Time now, bool in_touch) {
  if (in_touch && !behind()) {
    lag_ = {};
    pull_at_ = now + 2 * settings_.election_timeout;
    attempts_ = 0;
    return std::nullopt;
  }
  if (now < news_due()) return std::nullopt;

  const Duration interval = 2 * settings_.beat_interval();
  const bool seated = !log_.empty() && log_.membership().self();
  if (seated && !behind() && turn_.seat >= kUsualPeers) turn_.seat = 0;
  // Sources that are named again and again, and never answer, must not keep the rota from its
  // turns.
  const bool rota_first = source_ && attempts_ % 2 == 1 && !behind();
  const auto peer = source_ && !rota_first ? std::exchange(source_, {}) : next_peer(turn_);
  const bool idle = log_.empty() && log_.membership().self() && !behind();
  const uint32_t pause = std::max(std::min(attempts_ + 1, longest_pause()),
                                  idle ? log_.membership().latest().seats() / kIdlePullsInAJob : 0);
  pull_at_ = rota_first ? now : now + interval * pause;
  if (++attempts_ > 2) more_ = false;
  if (!peer) return std::nullopt;
  lag_.note_pull();
  asked_ = *peer;
  const bool seatless = !log_.empty() && !log_.membership().self();
  return std::pair(*peer, Pull{log_.matched(), log_.commit(), log_.term(), seatless});
}

void CatchUp::serve(Time now, Address from, const Pull& pull) {
  // A peer may wait for news, for what its disk lacks and for a loan at the same time.
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    return waiter.peer == from && kind_of(waiter.pull) == kind_of(pull);
  });
  if (waiters_.size() < kMaxWaiters) {
    waiters_.push_back({from, pull, now + 2 * settings_.beat_interval()});
  }
}

std::vector<std::pair<Address, Pulled>> CatchUp::take_replies(Time now) {
  std::vector<std::pair<Address, Pulled>> replies;
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (log_.empty()) return waiter.pull.seatless || now >= waiter.until;
    const bool overdue = now >= waiter.until;
    std::optional<Pulled> pulled = answer(waiter.pull, overdue);
    if (pulled) replies.emplace_back(waiter.peer, std::move(*pulled));
    return pulled || overdue;
  });
  return replies;
}

// A reply without entries waits in any case if the first may be on its way from the disk.
std::optional<Pulled> CatchUp::answer(const Pull& pull, bool overdue) {
  if (pull.part) return answer_with_part(*pull.part);
  if (pull.archive) return answer_with_archive(pull, *pull.archive);
  if (pull.refill) {
    if (is_compacted(pull.after)) return answer_with_part({});
    Segment wanted = read(std::min(pull.after, log_.last()), log_.last(), kReplyBytes);
    if (wanted.entries.empty()) return std::nullopt;
    return Pulled{.log = std::move(wanted), .refill = true};
  }
  // Across terms, only the committed part of two logs is sure to be the same.
  const Index after = pull.term == log_.term() ? pull.after : pull.commit;
  if (is_compacted(after)) return answer_with_part({});
  const Index usable = pull.term > log_.term() ? log_.commit() : log_.matched();
  const bool news = usable > after || log_.commit() > pull.commit;
  if (!news && !pull.seatless && !overdue) return std::nullopt;
  Pulled pulled{read(std::min(after, log_.matched()), log_.matched(), kReplyBytes)};
  pulled.more = pulled.log.last() < usable;
  if (pulled.more && pulled.log.entries.empty() && !overdue) return std::nullopt;
  // A daemon without a vote can't stand, and its refusal bars all whose logs are worse.
  const Index taken = pull.seatless ? log_.matched() : usable;
  if ((pull.seatless || log_.voteless()) && taken < log_.last()) {
    // No later pull would go on from here. Only one entry of such an end can be long.
    pulled.unmatched = read(taken, log_.last(), pulled.more ? kReplyBytes : SIZE_MAX);
  }
  return pulled;
}

bool CatchUp::is_compacted(Index after) {
  return after < log_.rebase().base() && !log_.read(after.next());
}

// If the disk has another snapshot by now, that one begins.
std::optional<Pulled> CatchUp::answer_with_part(PartWanted wanted) {
  Result<SnapshotPart> part = log_.read_snapshot(wanted.number);
  const bool other = part ? part->digest != wanted.digest : part.error().status != PSET_PENDING;
  if (other && wanted.number != 0) part = log_.read_snapshot(0);
  if (!part) return std::nullopt;
  return Pulled{.log = {log_.term()}, .part = *std::move(part)};
}

// A log that has the last entry has the same ones before it, whether or not it knows that they are
// committed. It may be the only one left that has them.
std::optional<Pulled> CatchUp::answer_with_archive(const Pull& pull, LogPosition through) {
  if (through.index > log_.last() || log_.position(through.index) != through) return std::nullopt;
  Stretch stretch{pull.after, pull.after};
  for (size_t bytes = 0; stretch.through < through.index && bytes < kReplyBytes &&
                         stretch.entries.size() < kReplyEntries;) {
    Result<IndexedEntry> next = log_.recall(stretch.through);
    if (!next && next.error().status != PSET_NOT_FOUND) break;
    stretch.through = next ? std::min(next->index, through.index) : through.index;
    if (!next || next->index > through.index) break;
    bytes += next->entry->batch.size();
    stretch.entries.push_back(*std::move(next));
  }
  if (stretch.through == pull.after) return std::nullopt;
  return Pulled{.log = {log_.term()}, .archive = std::move(stretch), .loan = pull.loan};
}

Segment CatchUp::read(Index after, Index through, size_t most_bytes) {
  Segment segment{log_.term(), log_.position(after), {}, log_.commit()};
  size_t bytes = 0;
  while (segment.last() < through && bytes < most_bytes && segment.entries.size() < kReplyEntries) {
    auto entry = log_.read(segment.last().next());
    if (!entry) break;
    bytes += (*entry)->batch.size();
    segment.entries.push_back(std::move(*entry));
  }
  return segment;
}

}  // namespace pset
