#include "host/actor.hpp"

#include "base/hash.hpp"

namespace pset::drill {
namespace {

constexpr Nanos kRest = std::chrono::milliseconds(50);
constexpr Nanos kLongerThanAnAlarm = std::chrono::milliseconds(400);
constexpr uint64_t kValueRange = 1000000;
constexpr uint64_t kNodesPerVariedNode = 8;

bool contains(const pset_set* set, uint32_t id) {
  return set != nullptr && pset_set_rank(set, id) >= 0;
}

}  // namespace

Actor::Actor(const Stage& stage, uint32_t slot)
    : stage_(stage), slot_(slot), meetings_(stage.job().groups.size() + 1) {
  const Nanos time = now();
  stage_.journal.add(Call{.op = Op::kBirth, .slot = slot_, .begin = time, .end = time});
}

void Actor::start_attach() {
  if (has_attached_) {
    const Nanos time = now();
    stage_.journal.add(Call{.op = Op::kLeave, .slot = slot_, .begin = time, .end = time});
  }
  attach_ = Pending({.op = Op::kAttach, .slot = slot_}, [&](pset_request** request) {
    if (has_attached_) return pset_rejoin_start(process(), PSET_FOREVER, request);
    const pset_options options{stage_.daemon_folder.c_str(), 0, slot_, nullptr, stage_.role, 0};
    pset_process* fresh = nullptr;
    const pset_status status = pset_attach_start(&options, PSET_FOREVER, &fresh, request);
    process_.reset(fresh);
    return status;
  });
}

bool Actor::collect_attach() {
  auto outcome = attach_.poll();
  if (!outcome) return false;
  if (outcome->call.ok()) {
    has_attached_ = true;
    outcome->call.value = stage_.board.slot(slot_).id = id_ = pset_id(process());
    if (met_before_) hold(std::move(met_before_), outcome->call.end);
  } else {
    rest();
  }
  stage_.journal.add(outcome->call);
  return true;
}

void Actor::drop_out() {
  id_ = 0;
  wait_ = {};
  reads_change_at_ = kForever;
  for (Meeting& meeting : meetings_) meeting = {};
  met_before_ = std::move(held_);
  homes_.reset();
  SlotState& state = stage_.board.slot(slot_);
  state.id = 0;
  state.epoch = 0;
  state.rebuilding = false;
  for (const uint32_t set : stage_.board.script().watched) {
    stage_.board.is_member(slot_, set) = false;
  }
}

void Actor::rest() { resting_until_ = now() + kRest; }

void Actor::stop_resting(Nanos time) {
  if (time >= resting_until_) resting_until_ = kForever;
}

void Actor::receive(Outcome& outcome) {
  stage_.journal.add(outcome.call);
  if (id_ == 0) return;
  if (outcome.call.status == PSET_EVICTED) drop_out();
  if (outcome.view && id_ != 0) {
    hold(stage_.reader.take(std::move(outcome.view), outcome.call.end), outcome.call.end);
  }
}

void Actor::hold(SnapshotPointer snapshot, Nanos time) {
  if (held_ && held_->epoch >= snapshot->epoch) return;
  if (const pset_set* old = checked_set();
      old != nullptr && pset_set_version(old) != pset_set_version(snapshot->groups[0].get())) {
    reads_change_at_ = kForever;
  }
  held_ = std::move(snapshot);
  SlotState& state = stage_.board.slot(slot_);
  show_rebuilding();
  state.epoch = held_->epoch;
  if (state.ready.load() != Nanos{}) return;
  const auto& sets = stage_.job().sets;
  const size_t scratch = std::ranges::count(sets, SetKind::kScratch, &PlannedSet::kind);
  if (pset_view_count(held_->view.get()) + scratch >= sets.size()) state.ready = time;
}

bool Actor::collect_view() {
  auto outcome = wait_.poll();
  if (!outcome) return false;
  take_view(*outcome);
  return true;
}

void Actor::take_view(Outcome& outcome) {
  receive(outcome);
  if (!outcome.call.ok() && id_ != 0) rest();
}

bool Actor::collect_meetings() {
  bool collected = false;
  for (Meeting& meeting : meetings_) {
    auto outcome = meeting.pending.poll();
    if (!outcome) continue;
    collected = true;
    const Call& call = outcome->call;
    const bool decided = call.ok() || call.status == PSET_SUPERSEDED;
    if (decided) meeting.held.reset();
    if (call.ok()) meeting.met = call.version;
    meeting.considered = meeting.met;
    receive(*outcome);
    if (!decided && id_ != 0) rest();
    stage_.reader.postpone(call.end);
    show_rebuilding();
  }
  return collected;
}

// Most nodes give one value for all of their processes, so that their records merge. The others
// give lower ones, which therefore decide the minimum.
int64_t Actor::value_after(uint64_t met) const {
  const Job& job = stage_.job();
  if (met == 0 && (stage_.role == PSET_ROLE_SPARE || id_ > job.cluster.working_processes())) {
    return PSET_NO_VALUE;
  }
  const uint64_t draw = hash_number(job.node_of(slot_), job.seed + met);
  return static_cast<int64_t>(draw % kNodesPerVariedNode == 0
                                  ? hash_number(slot_, draw) % kValueRange
                                  : kValueRange + draw % kValueRange);
}

void Actor::arrive(Meeting& meeting, uint32_t set) {
  const pset_set* held = meeting.held.get();
  meeting.set = set;
  const Call call{.op = held != nullptr ? Op::kMeet : Op::kRebuild,
                  .slot = slot_,
                  .set = set,
                  .version = held != nullptr ? pset_set_version(held) : 0,
                  .given = value_after(meeting.met)};
  // Written first: the arrival may count although this process is killed before it can say more.
  Call arrival = call;
  arrival.op = Op::kArrive;
  arrival.begin = arrival.end = now();
  stage_.journal.add(arrival);
  meeting.pending = Pending(call, [&](pset_request** request) {
    return held != nullptr ? pset_meet_start(process(), held, call.given, PSET_FOREVER, request)
                           : pset_rebuild_start(process(), stage_.name_of(set), call.given, 0,
                                                PSET_FOREVER, request);
  });
}

const pset_set* Actor::news_of(size_t group) const {
  if (!can_call() || !held_ || meetings_[group].pending.active()) return nullptr;
  const pset_set* set = held_->groups[group].get();
  return set != nullptr && pset_set_version(set) > meetings_[group].considered ? set : nullptr;
}

bool Actor::is_about_to_meet() const {
  for (size_t group = 0; group < stage_.job().groups.size(); ++group) {
    const pset_set* set = news_of(group);
    if (contains(set, id_) && pset_set_vacancies(set) == 0) return true;
  }
  return false;
}

bool Actor::start_meetings() {
  bool started = false;
  for (Meeting& meeting : meetings_) {
    // An arrival can't be taken back, so a call that failed is made again.
    if (!meeting.held || meeting.pending.active() || !can_call()) continue;
    arrive(meeting, meeting.set);
    started = true;
  }
  for (size_t group = 0; group < stage_.job().groups.size(); ++group) {
    const pset_set* set = news_of(group);
    if (set == nullptr) continue;
    meetings_[group].considered = pset_set_version(set);
    if (!contains(set, id_)) continue;
    arrive(meetings_[group], stage_.job().groups[group]);
    started = true;
  }
  if (const pset_set* set = checked_set()) started |= rebuild_if_changed(set);
  if (started) show_rebuilding();
  return started;
}

const pset_set* Actor::checked_set() const {
  return stage_.job().cluster.checks && held_ ? held_->groups[0].get() : nullptr;
}

// As in the README's loop, a spare waits in pset_rebuild, and a member calls it after a check.
bool Actor::rebuild_if_changed(const pset_set* set) {
  if (!can_call() || meetings_[0].pending.active()) return false;
  const bool due = contains(set, id_) ? pset_check(process(), set) == PSET_STATE_CHANGED
                                      : homes_ && homes_->empty();
  if (due) arrive(meetings_[0], stage_.job().groups[0]);
  return due;
}

// The checks need every process to follow the views. But a wait for a version that is only foretold
// cuts its alarm short, so a process that no meeting gives that version reads it later.
bool Actor::poll_view(const pset_set* set) {
  if (pset_check(process(), set) == PSET_STATE_CHANGED) {
    reads_change_at_ = std::min(reads_change_at_, now() + kLongerThanAnAlarm);
    if (now() < reads_change_at_) return false;
    wait_for_view();
    return true;
  }
  // A request that is ready at once would make the descriptor readable, and the host would spin.
  Call call{.op = Op::kWait, .slot = slot_, .begin = now()};
  pset_result result{};
  call.status = pset_wait(process(), 0, &result);
  if (call.status == PSET_TIMED_OUT) return false;
  call.end = now();
  if (result.view != nullptr) call.epoch = pset_view_epoch(result.view);
  Outcome outcome{call, ViewHandle(result.view), SetHandle(result.set)};
  take_view(outcome);
  return true;
}

void Actor::wait_for_view() {
  wait_ = Pending({.op = Op::kWait, .slot = slot_}, [&](pset_request** request) {
    return pset_wait_start(process(), PSET_FOREVER, request);
  });
}

void Actor::show_rebuilding() {
  bool rebuilding = false;
  for (size_t group = 0; held_ && group < held_->groups.size(); ++group) {
    const Pending& pending = meetings_[group].pending;
    rebuilding |= pending.active() && pending.call().op == Op::kRebuild &&
                  contains(held_->groups[group].get(), id_) &&
                  pset_set_vacancies(held_->groups[group].get()) == 0;
  }
  stage_.board.slot(slot_).rebuilding.store(rebuilding, std::memory_order_relaxed);
}

bool Actor::start_waiting() {
  if (resting_until_ != kForever || attach_.active() || wait_.active()) return false;
  if (id_ == 0) {
    start_attach();
  } else if (const pset_set* set = checked_set()) {
    return poll_view(set);
  } else {
    wait_for_view();
  }
  return true;
}

void Actor::meet_with_held(Meeting& meeting, uint32_t set) {
  if (meeting.pending.active() || meeting.held) return;
  SetHandle held = set_in(held_->view.get(), stage_.name_of(set));
  if (!contains(held.get(), id_)) return;
  meeting.held = std::move(held);
  arrive(meeting, set);
}

void Actor::wake_up() {
  if (!held_) return;
  // The README's loop goes on after its node's short stall. A meeting that only this process came
  // to would stay open, and so deny the next repair its alarm. pause_process asks for that meeting.
  if (const pset_set* set = checked_set(); set != nullptr && !stage_.board.slot(slot_).alone) {
    const pset_state state = pset_check(process(), set);
    if (state == PSET_STATE_UNCHANGED || state == PSET_STATE_CHANGED) return;
  }
  const std::vector<uint32_t>& groups = stage_.job().groups;
  for (size_t group = 0; group < groups.size(); ++group)
    meet_with_held(meetings_[group], groups[group]);
  const auto has_me = [&](const SetHandle& set) { return contains(set.get(), id_); };
  if (std::ranges::none_of(held_->groups, has_me) && homes_ && !homes_->empty()) {
    meet_with_held(meetings_.back(), *homes_->begin());
  }
}

void Actor::review_sets(const std::vector<uint32_t>& changed) {
  if (!held_) return;
  const auto& sets = stage_.job().sets;
  const auto& watched = stage_.board.script().watched;
  const std::vector<uint32_t> to_review = homes_ ? changed : sequence(0, sets.size());
  std::set<uint32_t>& homes = homes_ ? *homes_ : homes_.emplace();
  const bool had_home = !homes.empty();
  for (const uint32_t set : to_review) {
    // After a slow start it may not have been read yet, and the planned members still hold.
    if (stage_.reader.newest(set) == nullptr) continue;
    const bool member = contains(stage_.reader.newest(set), id_);
    if (std::ranges::count(watched, set) > 0) stage_.board.is_member(slot_, set) = member;
    if (member && sets[set].kind <= SetKind::kSample) {
      homes.insert(set);
    } else {
      homes.erase(set);
    }
  }
  if (had_home && homes.empty()) drop_out();
}

}  // namespace pset::drill
