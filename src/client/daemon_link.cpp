// What the program's threads do with a link. The keeper's part is in link_upkeep.cpp.
#include "client/daemon_link.hpp"

#include <algorithm>

namespace pset {
namespace {

// A daemon rings no bell when it is back in touch.
constexpr Duration kWakingPoll = std::chrono::milliseconds(5);
// Twice the longest tick of a kernel.
constexpr Duration kCoarseClockLag = std::chrono::milliseconds(20);

Time deadline_after(Time now, int64_t timeout_ms) {
  constexpr int64_t kCentury = int64_t{100} * 365 * 24 * 3600 * 1000;
  if (timeout_ms == PSET_FOREVER || timeout_ms > kCentury) return kNever;
  return now + std::chrono::milliseconds(timeout_ms);
}

}  // namespace

DaemonLink::DaemonLink(std::filesystem::path directory, uint64_t seed, int keeper_bell)
    : directory_(std::move(directory)),
      keeper_bell_(keeper_bell),
      client_(seed, [] { return read_clock(CLOCK_PROCESS_CPUTIME_ID).time_since_epoch(); }),
      tether_(seed),
      connect_at_(kNever) {}

DaemonLink::~DaemonLink() {
  leave_bells();
  wakers_.forget_bells();
  ring_bell(keeper_bell_);  // its thread ends with the last link
}

Result<> DaemonLink::open_successor(const std::shared_ptr<DaemonLink>& successor) {
  const Lock lock(mutex_);
  successor_ = successor;
  last_attach_ = Time();
  return successor->wakers_.open(&wakers_);
}

void DaemonLink::attach(Member& member, AttachOptions options) {
  const Lock lock(mutex_);
  if (options.role != PSET_ROLE_OBSERVER && intent_ == Intent::kLook) {
    intent_ = Intent::kJoin;
    const Result<> allowed = endpoint_ ? check_job(directory_, claim_, intent_) : Result<>();
    if (!allowed) fail_for_good({PSET_BAD_ARGUMENT, allowed.error().message});
  }
  // Whether it may use the directory depends on the intent, so the first connection waits for that.
  if (connect_at_ == kNever) {
    connect_at_ = Time();
    call_keeper();
  }
  member.attached_at = last_attach_ = read_clock();
  if (!member.attachment) member.attachment = Client::open(std::move(options));
  if (member.attachment->options.manual_heartbeat) manual_.insert(&member);
}

void DaemonLink::detach(Member& member) {
  const Lock lock(mutex_);
  manual_.erase(&member);
  const Time now = read_clock();
  take_in(now);
  client_.close(member.attachment);
  give_out(now);
}

// Only another job's daemon closes a link as unreachable. The board is still the old daemon's.
bool DaemonLink::was_dead_at(Time time) const {
  const std::optional<Answer>& closed = client_.session().closed;
  return closed && closed->status == PSET_UNREACHABLE && board_ && board_->alive() < time;
}

bool DaemonLink::has_strays() {
  const Lock lock(mutex_);
  return was_dead_at(last_attach_);
}

bool DaemonLink::release_if_stray(Member& member) {
  const Lock lock(mutex_);
  Attachment& attachment = *member.attachment;
  if (attachment.state != Attachment::State::kOutside || !was_dead_at(member.attached_at))
    return false;
  manual_.erase(&member);
  attachment.joining = nullptr;
  return true;
}

void DaemonLink::follow(const Member& member, const std::string& name) {
  const Lock lock(mutex_);
  client_.follow(*member.attachment, name);
  give_out(read_clock());
}

ProcessId DaemonLink::id_of(const Member& member) {
  const Lock lock(mutex_);
  return member.attachment->id;
}

CallId DaemonLink::begin(Time now, const Member& member, Call call, int64_t timeout_ms) {
  take_in(now);
  // Only the keeper ends a connection, and it may not have run since the daemon's death.
  if (auto* join = std::get_if<JoinCall>(&call))
    join->daemon_has_gone = serving_ && endpoint_->hung_up();
  const Time deadline = deadline_after(now, timeout_ms);
  successor_due_ = std::min(successor_due_, now + std::min(kHandoverTime, (deadline - now) / 3));
  return client_.start(now, member.attachment, std::move(call), deadline);
}

CallId DaemonLink::start(const Member& member, Call call, int64_t timeout_ms) {
  const Time now = read_clock();  // a wait for the lock is part of the call
  const Lock lock(mutex_);
  const CallId id = begin(now, member, std::move(call), timeout_ms);
  give_out(now);
  if (!wakers_.exposed()) return id;
  if (client_.is_ready(now, id)) {
    wakers_.nudge();
  } else if (const Time due = client_.give_up_time(id); due < wakers_.timer_at()) {
    wakers_.set_timer(due);
  }
  return id;
}

std::optional<Answer> DaemonLink::test(CallId id, LastTest& last) {
  const Lock lock(mutex_);
  if (last.changes == changes_ && is_up_to_date() &&
      read_clock(CLOCK_MONOTONIC_COARSE) + kCoarseClockLag < last.due) {
    return std::nullopt;
  }
  const Time now = read_clock();
  take_in(now);
  const uint64_t changes = changes_;
  std::optional<Answer> answer = client_.poll(now, id);
  give_out(now);
  if (!answer) last = {changes, std::min(client_.give_up_time(id), client_.deadline())};
  return answer;
}

Answer DaemonLink::finish(Member& member, CallId id) {
  Lock lock(mutex_);
  return await(lock, member, id);
}

Answer DaemonLink::run(Member& member, Call call, int64_t timeout_ms) {
  const Time now = read_clock();
  Lock lock(mutex_);
  return await(lock, member, begin(now, member, std::move(call), timeout_ms));
}

Answer DaemonLink::await(Lock& lock, Member& member, CallId id) {
  client_.note_blocking(id);
  for (;;) {
    const Time now = read_clock();
    take_in(now);
    std::optional<Answer> answer = client_.poll(now, id);
    give_out(now);
    if (answer) return std::move(*answer);
    // An answer that is withheld for an uncollected meeting outlasts the time to give up.
    const Time give_up = client_.give_up_time(id);
    ++member.blocked_calls;
    wakers_.sleep(lock, std::min(give_up > now ? give_up : client_.next_give_up_time(now),
                                 client_.deadline()));
    --member.blocked_calls;
    member.beaten.store(true, std::memory_order_relaxed);
  }
}

void DaemonLink::cancel(CallId id) {
  const Lock lock(mutex_);
  client_.cancel(id);
  give_out(read_clock());
}

void DaemonLink::note_blocking(CallId id) {
  const Lock lock(mutex_);
  client_.note_blocking(id);
}

void DaemonLink::take_back(const Member& member, Visit met) {
  const Lock lock(mutex_);
  client_.take_back(*member.attachment, std::move(met));
  give_out(read_clock());
}

SetPointer DaemonLink::look_up_current(const Member& member, std::string_view name,
                                       Version version) {
  const Lock lock(mutex_);
  catch_up();
  SetPointer set = client_.look_up_current(*member.attachment, name, version);
  if (client_.has_new_interest()) give_out(read_clock());
  return set;
}

Attachment::State DaemonLink::state_of(const Member& member) {
  const Lock lock(mutex_);
  return member.attachment->state;
}

pset_state DaemonLink::check(Member& member, const SetName& set, std::atomic<uint64_t>& current_at,
                             bool may_wait) {
  if (disowned_) return PSET_STATE_OUT_OF_TOUCH;
  Lock lock(mutex_);
  Time now;
  // Another sleep does not begin the wait again, and is no part of it.
  Duration waited{};
  for (Time before = kNever;; before = now) {
    now = read_clock();  // first, so that a pause here is not taken for the daemon's
    take_in(now);
    give_out(now);
    if (before != kNever) waited += woke_at_ > before ? kWakingPoll : now - before;
    if (!may_wait || waited >= longest_waking() || !is_waking(now, member, set)) break;
    ++member.blocked_calls;
    wakers_.sleep(lock, now + kWakingPoll);
    --member.blocked_calls;
  }
  if (client_.check(*member.attachment, set) == PSET_STATE_UNCHANGED) {
    const uint64_t index = client_.session().replica.index().value;
    member.clear_at.store(index);
    current_at.store(index);
  }
  const pset_state state = client_.advise(now, *member.attachment, set);
  if (client_.has_new_interest()) give_out(now);
  return state;
}

// A process that wakes can't tell whether the whole job was suspended, or went on without its node.
// Either answer could be wrong, so it gives none until its daemon has had the time to find out.
bool DaemonLink::is_waking(Time now, const Member& member, const SetName& set) {
  const Session& session = client_.session();
  if (session.closed || now < session.in_touch_until) return false;
  if (member.attachment->state == Attachment::State::kClosed) return false;
  const pset_state state = client_.check(*member.attachment, set);
  return state != PSET_STATE_CHANGED && state != PSET_STATE_EVICTED &&
         now < woke_at_ + longest_waking();
}

bool DaemonLink::is_overtaken(const SetName& set) {
  const Lock lock(mutex_);
  const Session& session = client_.session();
  const Alarm* alarm = session.forewarning.alarm();
  return session.replica.is_overtaken(set) ||
         (alarm != nullptr && alarm->find(set.name) != nullptr && !alarm->leaving.empty());
}

LeaseReading DaemonLink::read_lease() {
  const Lock lock(mutex_);
  const Lease lease = board_ ? board_->lease() : Lease();
  catch_up();
  const Session& session = client_.session();
  const bool ended = session.closed && session.closed->status == PSET_ENDED;
  return {lease, session.replica.view(), session.replica.index(), ended && !session.behind()};
}

MemberRun DaemonLink::describe_run(ProcessId process) {
  const Lock lock(mutex_);
  if (const auto found = from_log_.find(process); found != from_log_.end()) return {found->second};
  return board_ ? board_->describe_run(process) : MemberRun();
}

int DaemonLink::descriptor() {
  const Lock lock(mutex_);
  if (!wakers_.exposed()) reset_timer(read_clock());
  return wakers_.expose();
}

void DaemonLink::acknowledge() {
  wakers_.acknowledge();
  const Lock lock(mutex_);
  const Time now = read_clock();
  take_in(now);
  give_out(now);
  // The program tests its requests next, and so finds those that have given up by now.
  if (wakers_.timer_at() <= now) reset_timer(now);
  if (const std::shared_ptr<DaemonLink> successor = successor_.lock()) successor->acknowledge();
}

void DaemonLink::reset_timer(Time now) { wakers_.set_timer(client_.next_give_up_time(now)); }

bool DaemonLink::is_up_to_date() const {
  const Index index = client_.session().replica.index();
  return serving_ && board_->applied() == index && board_->alarmed() != index &&
         endpoint_->is_idle();
}

void DaemonLink::catch_up() {
  if (serving_ && board_->applied() == client_.session().replica.index()) return;
  const Time now = read_clock();
  take_in(now);
  give_out(now);
}

void DaemonLink::read_board() {
  if (!serving_) return;
  const Index applied = board_->applied();
  const auto learn = [&](const std::vector<News>& entries) {
    for (const News& news : entries) client_.learn(news);
    changes_ += entries.size();
  };
  learn(board_->read_news());
  if (client_.session().replica.index() < applied) learn(board_->read_bequest());
  board_->compare_clocks([] { return read_clock(); });
  client_.observe(applied, board_->alive());
  client_.observe_touch(board_->in_touch_until());
}

void DaemonLink::take_in(Time now) {
  notice_sleep(now);
  if (!endpoint_ || !endpoint_->greeted() || client_.session().closed) return;
  if (!endpoint_->is_idle()) read_mailbox(now);
  read_board();
  if (client_.session().closed) serving_ = false;
}

// A Farewell comes after the last entries, which may hold a meeting's outcome.
void DaemonLink::read_mailbox(Time now) {
  const Result<> received = endpoint_->receive([&](ToClient message) {
    const bool welcome = std::holds_alternative<Welcome>(message);
    read_board();
    client_.receive(now, std::move(message));
    ++changes_;
    if (welcome) adopt_board().map_error([&](const Error& error) { fail_for_good(error); });
  });
  if (!received) fail_for_good(received.error());
}

// Only now is the board sure to be of this job, and to describe all that the last one did.
Result<> DaemonLink::adopt_board() {
  const int file = endpoint_->files().board.get();
  Result<> adopted = board_ ? board_->reopen(file)
                            : BoardReader::open(file).map(
                                  [&](BoardReader&& board) { board_.emplace(std::move(board)); });
  job_ = client_.session().job.value;
  if (client_.session().forewarning.alarm()) {
    inherited_alarm_ = client_.session().replica.index().value;
  }
  serving_ = adopted.has_value();
  // The job's process timeout, known only now, may call for faster heartbeats.
  call_keeper();
  return adopted;
}

void DaemonLink::call_keeper() {
  if (std::exchange(tend_at_, Time()) != Time()) ring_bell(keeper_bell_);
}

void DaemonLink::give_out(Time now) {
  for (const Client::Admission& admission : client_.take_admissions()) note_admission(admission);
  const std::vector<ToDesk> messages = client_.flush(now);
  if (endpoint_ && endpoint_->greeted()) {
    endpoint_->set_reached(client_.session().replica.index());
    if (!messages.empty() || endpoint_->is_amid_message())
      endpoint_->send(messages).map_error([&](const Error& error) { fail_for_good(error); });
  }
  // The caller may go and compute. A daemon that is stopping waits for the connection to close.
  if ((!following_ && is_in_transit()) || (endpoint_ && client_.session().closed)) call_keeper();
  if (!client_.take_stirred()) return;
  ++changes_;
  wakers_.nudge();
}

void DaemonLink::fail_for_good(const Error& error) {
  if (client_.session().closed) return;
  client_.shut({error.status, error.message});
  serving_ = false;
  wakers_.nudge();
}

}  // namespace pset
