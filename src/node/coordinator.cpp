#include "node/coordinator.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "base/lists.hpp"
#include "directory/commit_rows.hpp"
#include "node/audience.hpp"
#include "node/version_skip.hpp"

#include "base/px.hpp"
namespace pset {
namespace {

std::string first_batch(const Log& log, bool may_lack_commits) {
  if (!may_lack_commits) return {};
  return encode(Batch{{Change{.skip = skip_versions(log.membership().incarnation(), log.term())}}});
}

}  // namespace

Coordinator::Coordinator(Log& log, const Applier& applier, Patience& patience, LeaseGrantor grantor,
                         size_t quiet_work, Time now, Duration wall_time, bool may_lack_commits)
    : log_(log),
      applier_(applier),
      patience_(patience),
      replicator_(log, patience, now, wall_time, first_batch(log, may_lack_commits)),
      grantor_(std::move(grantor)),
      judge_(log.membership(), applier.directory(), patience, log.term(), now),
      next_entry_(applier.directory()),
      repair_timer_(applier.directory()),
      expiry_(patience.settings(), now),
      scheduler_(patience.settings()),
      pace_(patience.settings(), quiet_work) {}

void Coordinator::shorten(OustedLeases& waits) {
  grantor_.shorten(waits, applier_.index());
  if (waits.clear_at() == Time()) leases_over_at_ = applier_.index();
}

void Coordinator::inherit(const Bulletin& last, Duration age) {
  judge_.inherit(last, age);
  expiry_.inherit(last.silences);
  startup_spent_ = last.startup_spent;
}

void Coordinator::receive(Time now, Upward upward) {
  if (const auto& ask = upward.ask) replicator_.ask(now, ask->ticket, ask->last, ask->readers);
  if (upward.hurry > log_.last()) next_entry_.hurry();
  roster_queue_.add(now, upward.roster);
  move_onto(inbox_.requests, upward.requests);
  move_onto(inbox_.arrivals, upward.arrivals);
  move_onto(inbox_.deaths, upward.deaths);
}

bool Coordinator::is_own(const Wave& wave) const {
  return wave.segment() && wave.segment()->term == replicator_.term();
}

void Coordinator::heard(const Wave& wave, const Tally& fresh) {
  if (!is_own(wave)) return;
  judge_.heard(fresh);
  expiry_.heard(fresh.alive);
  if (const auto* beat = std::get_if<Beat>(&wave.question);
      beat && beat->bulletin.ended_by != Index()) {
    untold_ = untold_ - (fresh.alive - fresh.ailing);
  }
}

std::optional<Confirmation> Coordinator::count(Time now, const Wave& wave, const Tally& tally,
                                               bool quorum) {
  if (!is_own(wave)) return std::nullopt;
  const auto* beat = std::get_if<Beat>(&wave.question);
  if (beat && beat->routine) {
    note_turnout(now, Time(wave.started), tally);
    if (!tally.stopping.empty()) weigh_stops(tally);
    replicator_.gather(now, Time(wave.started), tally);
  }
  if (beat && beat->routine && quorum) {
    judge_.backed(now, Time(wave.started));
    arp_survey_.count(beat->bulletin, tally);
    grantor_.count(wave, tally);
    scheduler_.count(now, Time(wave.started), tally.alive.count(),
                     judge_.silence().standing().count());
  }
  return quorum ? replicator_.count(now, wave) : std::nullopt;
}

// A daemon never takes its wish back, so all that have been let go are outside this majority too.
void Coordinator::weigh_stops(const Tally& tally) {
  if (log_.membership().quorum({.standing = tally.standing - tally.stopping}))
    may_stop_.merge(tally.stopping);
}

// Beats can overlap, and the newest then has few of its replies yet.
void Coordinator::note_turnout(Time now, Time started, const Tally& tally) {
  const Turnout turnout = log_.membership().shortfall(tally).turnout;
  const bool outdated = now >= turnout_at_ + patience_.for_election();
  if (started < turnout_at_ && turnout.answering <= turnout_.answering) return;
  if (turnout.answering < turnout_.answering && !outdated) return;
  turnout_ = turnout;
  voteless_ = tally.voteless;
  current_ = tally.current;
  turnout_at_ = started;
}

void Coordinator::tick(Time now, Duration wall_time, Questions& questions) {
  if (!planner_ && can_propose()) {
    planner_.emplace(applier_.directory(), applier_.index(), now, startup_spent_);
  }
  if (can_propose() && next_entry_.empty()) judge_.begin_turn();
  if (planner_) hand_over(now);
  if (applier_.directory().concluded() && ended_by_ == Index()) note_end();
  if (can_propose()) propose(now, wall_time);
  if (std::exchange(backed_at_, replicator_.quorum_at()) != replicator_.quorum_at()) {
    backed_at_wall_ = wall_time;
  }
  replicator_.tick(
      now, judge_.silence().standing().count(),
      [&](bool routine) { return bulletin(now, wall_time, routine); }, questions);
}

Bulletin Coordinator::bulletin(Time now, Duration wall_time, bool routine) {
  if (routine) {
    // One that waits to be admitted is not ailing: it is the job's rounds that keep it waiting.
    judge_.heard({.alive = roster_queue_.applicants(log_.membership().committed())});
    judge_.beat(now, replicator_.has_quorum(now));
    scheduler_.beat(now);
    expiry_.beat(now, log_.membership().committed(), judge_.silence().standing());
    if (applier_.directory().held()) expiry_.reset();
  }
  Bulletin bulletin = judge_.bulletin();
  if (const auto self = log_.membership().self(); self && is_unheeded() && !was_working(now)) {
    bulletin.lapses.push_back({*self, now - replicator_.quorum_at()});
  }
  if (planner_) {
    bulletin.stuck = planner_->stuck_meetings(now);
    bulletin.backlog = scheduler_.backlog(now, planner_->waiting_changes());
  }
  bulletin.silences = expiry_.longest(log_.membership().committed());
  bulletin.all_told = ended_by_ != Index() && untold_.empty();
  bulletin.ended_by = ended_by_;
  bulletin.startup_spent = planner_ ? planner_->startup_spent(now) : startup_spent_;
  bulletin.unbacked = wall_time - backed_at_wall_;
  bulletin.upheaval = applier_.last_upheaval();
  if (routine && planner_) grantor_.fill_in(bulletin, applier_.index());
  if (routine) {
    bulletin.wall_time = wall_time;
    bulletin.round_trip = replicator_.beat_time();
  }
  if (routine && patience_.settings().with_arp({}) > Duration()) arp_survey_.add_to(bulletin);
  bulletin.turnout = turnout_;
  bulletin.voteless = voteless_;
  if (routine) bulletin.may_stop = std::exchange(may_stop_, {});
  bulletin.delays = patience_.seen();
  return bulletin;
}

void Coordinator::hand_over(Time now) {
  Upward inbox = std::exchange(inbox_, {});
  Tally senders;
  for (Request& request : inbox.requests) {
    if (!log_.membership().latest().voters().test(request.node)) continue;
    // A change may have waited on its way for longer than its node has lived.
    if (urgency_of(request) != Urgency::kChange) senders.alive.set(request.node);
    if (const auto* end = std::get_if<End>(&request.action);
        end && end->by_program && end->status == 0)
      judge_.hasten(now);
    if (const auto* keep = std::get_if<Keep>(&request.action)) pace_.note(now, keep->set.name);
    planner_->submit(std::move(request));
  }
  senders.ailing = senders.alive;  // it does not show that entries reach them
  judge_.heard(senders);           // a request can overtake its node's reply to a beat
  for (const Arrival& arrival : inbox.arrivals) {
    planner_->arrive(arrival, now);
    if (arrival.meeting > 1) pace_.note(now, arrival.set.name);
    next_entry_.note(arrival);
    repair_timer_.note(arrival);
  }
  for (const Death& death : inbox.deaths) judge_.add(now, death);
}

void Coordinator::propose(Time now, Duration wall_time) {
  const Membership& membership = log_.membership();
  const Silence& silence = judge_.silence();
  roster_queue_.drop_settled(now, membership.committed());
  scheduler_.end_round(now, has_bulk(now));
  repair_timer_.end_round(now);
  release_deaths(now);
  evict_retired();
  give_up_on_supervisors(now);
  if (bulk_from_ == kNever) hold_bulk(now);

  const bool routine = take_routine_turn(now);
  const bool turn = now >= bulk_after() && !planner_->has_deaths() &&
                    scheduler_.take_turn(now, now >= planner_->deadline(routine));
  // Each repair renews the hold, so crashes in one set after another would starve all changes.
  const Duration longest_hold = 3 * patience_.settings().beat_interval();
  bulk_by_ = has_bulk(now) && !turn ? std::min(bulk_by_, now + longest_hold) : kNever;
  const Duration time = next_entry_.time(wall_time);
  auto roster = turn || has_many_applicants() ? plan_roster(time) : nullptr;
  const bool bulk = turn && (roster || has_requests(now));
  const bool serves = has_riding_commits(now) ? routine : turn;
  const size_t changes = planner_->waiting_changes();
  const Index index = log_.last().next();
  Batch batch = planner_->plan(
      {index, now, time, silence.late(), serves ? scheduler_.epochs() : 0, unready(), routine});
  repair_timer_.note(now, batch);
  if (ousted_at_ != Index() && ousted_at_ <= leases_over_at_ && next_entry_.empty() &&
      batch.changes.empty() && !applier_.directory().ended()) {
    ousted_at_ = {};
    batch.changes.push_back({.leases_over = LeasesOver()});
  }
  if (next_entry_.empty() && !batch.changes.empty()) bulk_from_ = kNever;
  std::optional<Alarm> alarm =
      next_entry_.add(now, now + longest_wait_for_arrivals(), index, wall_time, std::move(batch));
  const size_t left = planner_->waiting_changes();
  if (bulk) scheduler_.begin_round(now, changes - left, left);
  // Until a later entry records that a retirement is committed, a restart needs the old roster.
  const bool after_retirement =
      log_.recorded_commit(log_.last()) < membership.committed_index() &&
      membership.committed().voters().count() < membership.committed().seats();
  if (roster || after_retirement || now >= next_entry_.deadline()) {
    Batch entry = take_entry(index);
    auto told = roster || after_retirement ? std::nullopt : audience(entry);
    replicator_.propose({.time = time,
                         .roster = std::move(roster),
                         .batch = encode(fold_commits(std::move(entry))),
                         .stages = px(4) ? std::nullopt : repair_timer_.begin_round(now)},
                        std::move(told));
    planner_->begin_round(now);
  } else if (alarm) {
    hold_bulk(now);
    replicator_.sound(std::move(*alarm), audience(next_entry_.batch()));
  }
}

bool Coordinator::take_routine_turn(Time now) {
  return pace_.take_turn({.now = now,
                          .waiting = planner_->has_later_meetings() || has_riding_commits(now),
                          .repairing = planner_->has_deaths() || !next_entry_.empty(),
                          .last_beat = replicator_.last_routine_beat(),
                          .next_beat = replicator_.routine_beat_due()});
}

std::optional<Bitmap> Coordinator::audience(const Batch& batch) const {
  return audience_of(batch, applier_.directory(), planner_->view(), log_.membership().committed(),
                     patience_.settings());
}

Batch Coordinator::take_entry(Index index) {
  Batch batch = next_entry_.take();
  if (auto ousted = grantor_.oust(index, batch, applier_.directory(), planner_->view())) {
    if (ousted->lease_left > Duration()) ousted_at_ = index;
    batch.changes.front().ousted = std::move(ousted);
  }
  return batch;
}

// Late, or catching up: that ends, or the detector takes their processes. A full disk may last,
// and so may the fetching of history.
Bitmap Coordinator::unready() const {
  const Silence& silence = judge_.silence();
  return log_.membership().committed().voters() - silence.standing() -
         (voteless_ - silence.late()) - (current_ - silence.late());
}

// As long as prompt members can take: their processes must wake, and it is two trips to all of the
// tree where a beat is one to half of it. For slower ones the version's round runs while they stop.
Duration Coordinator::longest_wait_for_arrivals() const {
  return std::min(patience_.settings().doubt_delay() + 4 * replicator_.beat_time(),
                  patience_.for_reply());
}

// Members are told of a repair now. A round for bulk would cut their alarm short, or wake them all
// while they arrive. But a member may be waiting for its own change before it arrives, so bulk
// gives way only for about the time of a prompt meeting.
void Coordinator::hold_bulk(Time now) {
  bulk_from_ = now + std::min(10 * replicator_.beat_time(), patience_.settings().beat_interval());
}

Time Coordinator::bulk_after() const {
  return next_entry_.expects_meeting() ? std::min(bulk_from_, bulk_by_) : Time();
}

// A seat expires only after its processes have gone by the detector's verdict.
std::shared_ptr<const RosterChange> Coordinator::plan_roster(Duration wall_time) {
  const Roster& roster = log_.membership().committed();
  const Directory& directory = applier_.directory();
  const Silence& silence = judge_.silence();
  Bitmap expiring = expiry_.due(roster, [&](NodeId node) {
    return !directory.held() && silence.missing().test(node) && !directory.has_live_processes(node);
  });
  const auto can_spare = [&](const std::vector<NodeId>& nodes) {
    return planner_->can_spare(nodes, wall_time, silence.late());
  };
  auto change = roster_queue_.plan(roster, {silence.standing(), silence.missing(), silence.gone(),
                                            std::move(expiring), can_spare});
  if (!change) return change;
  keep_drained(*change);
  // In the same entry, so that nothing else takes the spares that were counted on.
  for (const NodeId node : change->retired) planner_->evict_node(node, Cause::kNodeRetired);
  return change;
}

// An operator's drain outlasts a seat that the job gave up by itself, or whose host has moved.
void Coordinator::keep_drained(const RosterChange& change) {
  const Roster& roster = log_.membership().committed();
  const Bitmap& barred = applier_.directory().drained();
  if (barred.empty()) return;
  NodeId seat(roster.seats());
  for (const NewSeat& added : change.added) {
    std::optional<NodeId> last = roster.seat_named(added.host.name);
    if (!last) last = roster.seat_at(added.host.address);
    if (last && barred.test(*last) && !roster.is_retired(*last)) {
      planner_->submit({.id = RequestId(hash_number(added.incarnation.value, seat.value)),
                        .base = log_.last(),
                        .node = seat,
                        .action = Drain{.node = seat, .forced = true}});
    }
    seat = seat.next();
  }
}

// Until they are admitted every round must wait for the slowest of the others, and after a total
// restart for every daemon.
bool Coordinator::has_many_applicants() const {
  const Roster& roster = log_.membership().committed();
  return !roster_queue_.empty() &&
         8 * roster_queue_.applicants(roster).count() > roster.voters().count();
}

// A death ends an earlier repair's wait for arrivals, which may need the dead, and shares its
// entry.
void Coordinator::release_deaths(Time now) {
  const std::optional<Verdicts> verdicts =
      next_entry_.empty() ? judge_.take_verdicts(now) : judge_.take_deaths(now);
  replicator_.beat_after(judge_.beat_after());
  if (!verdicts) return;
  repair_timer_.note(now, *verdicts);
  replicator_.make_way(now);
  scheduler_.make_way(now);
  for (const Death& death : verdicts->deaths) planner_->evict(death);
  for (const NodeId node : verdicts->nodes) planner_->evict_node(node, Cause::kNodeSilent);
}

// Looked at after every round, since an attach may have been waiting when its node was retired.
void Coordinator::evict_retired() {
  if (std::exchange(retired_seen_at_, applier_.index()) == applier_.index()) return;
  const Roster& roster = log_.membership().committed();
  if (roster.voters().count() == roster.seats()) return;
  for (NodeId node; node.value < roster.seats(); node = node.next()) {
    if (!roster.voters().test(node) && applier_.directory().has_live_processes(node)) {
      planner_->evict_node(node, Cause::kNodeRetired);
    }
  }
}

void Coordinator::give_up_on_supervisors(Time now) {
  if (!applier_.directory().job_status().is_pending()) return;
  // A node with a full disk is missing, but answers, and so can report.
  const Bitmap silent = judge_.silence().missing() & judge_.silence().late();
  const Bitmap& voters = log_.membership().committed().voters();
  for (const NodeId node : lost_supervisors_.find(now, applier_.directory(), voters, silent)) {
    planner_->submit({.id = RequestId(hash_number(log_.last().value, node.value)),
                      .base = log_.last(),
                      .node = node,
                      .action = Supervision{.died = true}});
  }
}

// A node may have lost its seat unawares. It gets no beats, so nothing shows that it has heard.
void Coordinator::note_end() {
  ended_by_ = applier_.index();
  const Roster& roster = log_.membership().committed();
  for (NodeId seat; seat.value < roster.seats(); seat = seat.next()) {
    if (roster.seat_at(roster.host(seat).address) == seat) untold_.set(seat);
  }
}

void Coordinator::give_up_on(Address peer) {
  if (const auto seat = log_.membership().committed().seat_at(peer)) untold_.clear(*seat);
}

Time Coordinator::deadline(Time now) const {
  const Time routine = replicator_.deadline();
  if (!planner_ || !can_propose()) return routine;
  // A roster request that could not be granted in its turn is looked at again with the next beat.
  const bool waiting = has_requests(now) || (has_bulk(now) && now < scheduler_.turn());
  return std::min({routine, next_entry_.empty() ? judge_.deadline(now) : judge_.deaths_due(now),
                   next_entry_.deadline(), planner_->deadline(false),
                   pace_.deadline(now, !next_entry_.empty()),
                   waiting ? std::max(scheduler_.turn(), bulk_after()) : kNever});
}

}  // namespace pset
