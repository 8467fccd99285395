// What the keeper's thread does with a link.
#include <algorithm>

#include "base/fresh_name.hpp"
#include "client/api_keep.hpp"
#include "client/daemon_link.hpp"
#include "client/exit_report.hpp"
#include "client/last_entries.hpp"
#include "directory/needs.hpp"
#include "local/boot.hpp"
#include "local/end_note.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFirstConnectGap = milliseconds(10);
constexpr Duration kLongestBeatInterval = milliseconds(500);

}  // namespace

Time DaemonLink::tend(Poller& poller, Errands& errands, bool signalled) {
  const Lock lock(mutex_);
  const Time now = read_clock();
  if (!signalled && now < tend_at_ && !has_errand_to_take()) return tend_at_;
  tend_at_ = Time();  // so that it does not call itself

  // Once the daemon is known to be gone, shared memory holds the last that it had to say.
  const bool lost = signalled && endpoint_ && endpoint_->greeted() && endpoint_->hung_up();
  take_in(now);
  watch_for_second_job(now);
  doubt_silent_daemon(now, errands);
  take_notes(now);
  if (const std::optional<int32_t> status = lost && serving_ ? board_->end() : std::nullopt) {
    client_.receive(now, Farewell{PSET_ENDED, describe_end({*status}), *status, board_->applied()});
  }
  if (lost && client_.is_parting()) read_last_entries(directory_, client_, from_log_);
  if (lost) disconnect(now, poller, {PSET_UNREACHABLE, "the node's daemon has stopped"});
  if (client_.session().closed) {
    if (endpoint_) disconnect(now, poller, {});
    connection_ = {};
    return tend_at_ = kNever;
  }
  if (!endpoint_ && now >= connect_at_)
    job() == JobId() ? connect(now, poller) : reconnect(now, poller, errands);
  // The daemon relies only on a tether that it finds fastened.
  const bool may_greet = !fastening_.valid() || now >= greet_at_;
  if (endpoint_ && !endpoint_->greeted() && may_greet) greet(now, poller);
  show_life(now);
  give_out(now);
  is_in_transit() ? follow_bells(poller) : leave_bells();

  tend_at_ =
      std::min({now + beat_interval(), endpoint_ || connection_.valid() ? kNever : connect_at_,
                client_.deadline()});
  // Calls may have ended, or lost their daemon. A timer that has rung is the program's to reset.
  if (wakers_.exposed() && now < wakers_.timer_at()) reset_timer(now);
  return tend_at_;
}

bool DaemonLink::adopt(Time now, Poller& poller, Result<Descriptor> socket) {
  const Result<> connected = std::move(socket).and_then([&](Descriptor&& open) {
    return poller.add(endpoint_.emplace(std::move(open)).socket(), this);
  });
  if (!connected) disconnect(now, poller, connected.error());
  return connected.has_value();
}

// Once a process is in a job, the daemon itself tells whether it serves that one.
void DaemonLink::reconnect(Time now, Poller& poller, Errands& errands) {
  std::optional<Result<Descriptor>> socket = take_result(connection_);
  // A child's copy of the socket would hide this process's death.
  if (socket && *socket && forks_ != errands.forks()) {
    const Endpoint ended(**std::exchange(socket, std::nullopt));
  }
  if (!socket) {
    if (connection_.valid()) return;
    forks_ = errands.forks();
    connection_ =
        errands.run([directory = directory_] { return connect_at(directory, kClientSocket); });
  } else if (adopt(now, poller, *std::move(socket))) {
    if (fastening_.valid()) return;
    greet_at_ = now + beat_interval() / 2;
    fastening_ = errands.run([directory = directory_, tether = tether_.hand_over()]() mutable {
      tether.fasten(directory);
      return std::move(tether);
    });
  } else if (!end_note_.valid()) {
    end_note_ =
        errands.run([directory = directory_, id = job()] { return read_end_note(directory, id); });
  }
}

bool DaemonLink::has_errand_to_take() const {
  return is_done(connection_) || is_done(fastening_) || is_done(end_note_) || is_done(job_note_);
}

void DaemonLink::take_notes(Time now) {
  if (std::optional<Tether> fastened = take_result(fastening_)) tether_ = *std::move(fastened);
  const Result<> ours = take_result(job_note_).value_or(Result<>());
  if (!ours && client_.session().stage == Session::Stage::kGreeting)
    client_.receive(now, Farewell{PSET_UNREACHABLE, ours.error().message});
  const std::optional<int32_t> status = take_result(end_note_).value_or(std::nullopt);
  if (!status || endpoint_) return;
  // It has slept through a daemon's life, and so has missed at least the entry with the end.
  read_last_entries(directory_, client_, from_log_);
  const Index missed = client_.session().replica.index().next();
  client_.receive(now, Farewell{PSET_ENDED, describe_end({*status}), *status, missed});
  wakers_.nudge();
}

void DaemonLink::connect(Time now, Poller& poller) {
  const bool name_tells = claim_.run == JobId() && is_fresh_name(claim_.name());
  if (intent_ == Intent::kJoin && !name_tells && holds_another_runs_end(directory_, claim_.run))
    return await_next_run(now, poller);
  if (adopt(now, poller, connect_to_job(directory_, kClientSocket, claim_, intent_))) return;
  if (!check_job(directory_, claim_, Intent::kLook)) return;
  const std::optional<int32_t> status = read_end_note(directory_, claim_.run);
  if (!status) return;
  if (const Result<> ours = check_job(directory_, claim_, intent_); !ours) {
    return fail_for_good({PSET_BAD_ARGUMENT, ours.error().message});
  }
  client_.receive(now, Farewell{PSET_ENDED, "the job has already ended", *status});
  wakers_.nudge();
}

// A process that starts before its daemon finds the last run's end, and must not exit with that
// run's status. One that was meant for that run must not wait for ever.
void DaemonLink::await_next_run(Time now, Poller& poller) {
  const Error over{PSET_UNREACHABLE,
                   "the last run is over, and no new daemon has come; if that run is meant, set "
                   "PSET_JOB_ID to its id"};
  disconnect(now, poller, over);
  if (!check_job(directory_, claim_, Intent::kLook)) return;
  if (const Result<> ours = check_job(directory_, claim_, intent_); !ours) {
    fail_for_good({PSET_BAD_ARGUMENT, ours.error().message});
  } else if (now >= successor_due_) {
    fail_for_good(over);
  }
}

// The mailbox passes a little at each look, and a client that is behind makes no arrival and loses
// touch. So it can't wait for the program's next call, or for the next heartbeat.
bool DaemonLink::is_in_transit() const {
  const Session& session = client_.session();
  if (!endpoint_ || !endpoint_->greeted() || session.closed) return false;
  return session.stage != Session::Stage::kWelcomed || session.behind() ||
         endpoint_->is_amid_message();
}

// The daemon rings the common bell in place of many others. If the kernel has no room to watch one,
// the next heartbeat tries again.
void DaemonLink::follow_bells(Poller& poller) {
  if (std::exchange(following_, &poller)) return;
  const auto& files = endpoint_->files();
  if (!poller.add(files.own_bell.get(), this) || !poller.add(files.common_bell.get(), this)) {
    leave_bells();
  }
}

// Otherwise every entry would wake one thread in each of the job's processes.
void DaemonLink::leave_bells() {
  if (!following_) return;
  following_->remove(endpoint_->files().own_bell.get());
  std::exchange(following_, nullptr)->remove(endpoint_->files().common_bell.get());
}

void DaemonLink::note_admission(const Client::Admission& admission) {
  report_attachment(client_.session().job, admission.process);
  const std::optional<uint32_t>& rank = admission.refused_rank;
  if (!rank || !board_ || claim_.run != JobId()) return;
  const std::optional<pset_member_info> first = board_->describe(id_of_rank(*rank));
  if (!first || first->launch != 0 || first->rank != *rank) return;
  // It is no restart of a rank that is still at work, so an earlier refusal counts too.
  const auto has_first = [&](const SetPointer& set) {
    return set->members.rank_of(id_of_rank(*rank)).has_value();
  };
  const bool is_double = std::ranges::any_of(client_.session().replica.view().sets(), has_first);
  refusals_before_ = is_double ? 0 : board_->refusals();
}

// A process can start before its daemon, and find another job's in the directory. If nothing tells
// the two jobs apart, that shows only when its own daemon is refused. One whose rank
// was taken is in that doubt for good, and any other only at first.
void DaemonLink::watch_for_second_job(Time now) {
  const uint32_t refusals = board_ ? board_->refusals() : 0;
  if (refusals_before_ && std::exchange(*refusals_before_, refusals) < refusals) {
    return fail_for_good(
        {PSET_BAD_ARGUMENT,
         "this rank had attached before, and a second daemon has been refused its "
         "directory, so it may be of a second job; set PSET_JOB_ID to tell them apart"});
  }
  if (intent_ != Intent::kJoin || !endpoint_ || (doubted_until_ == Time() && !refusals_before_))
    return;
  doubted_until_ = now < doubted_until_ ? std::min(doubted_until_, now + kHandoverTime) : Time();
  // This thread shows the process's life, and the disk may hang. So the daemon looks first.
  if (board_ && !board_->contested()) return;
  if (const Result<> ours = check_uncontested(directory_, claim_); !ours) {
    fail_for_good({PSET_BAD_ARGUMENT, ours.error().message});
  }
}

// A daemon that has no log can't tell whose process this is, and its job may never begin.
void DaemonLink::doubt_silent_daemon(Time now, Errands& errands) {
  if (now < welcome_due_ || client_.session().stage != Session::Stage::kGreeting) return;
  welcome_due_ = kNever;
  if (job_note_.valid()) return;
  job_note_ = errands.run([directory = directory_, claim = claim_] {
    return check_job(directory, claim, Intent::kLook);
  });
}

void DaemonLink::greet(Time now, Poller& poller) {
  Result<> greeted = endpoint_->take_greeting();
  if (greeted && !endpoint_->greeted()) return;
  greeted =
      greeted.and_then([&] { return wakers_.listen_to(endpoint_->files().common_bell.get()); })
          .and_then([&] { return wakers_.listen_to(endpoint_->files().own_bell.get()); });
  if (!greeted) return disconnect(now, poller, greeted.error());
  // The socket's one edge may have stood for both the greeting and the daemon's end.
  if (endpoint_->hung_up()) {
    return disconnect(now, poller, {PSET_UNREACHABLE, "the node's daemon has stopped"});
  }
  connect_gap_ = {};
  if (job() != JobId()) welcome_due_ = now + kHandoverTime;
  if (job() == JobId()) tether_.fasten(directory_);
  client_.connected(tether_.id(), read_boot_id(), claim_.run);
}

void DaemonLink::disconnect(Time now, Poller& poller, const Error& error) {
  serving_ = false;
  client_.disconnected(now, error.message);
  if (endpoint_) {
    leave_bells();
    wakers_.forget_bells();
    poller.remove(endpoint_->socket());
    endpoint_.reset();
    wakers_.nudge();
  }
  // A process that is in the job outlasts a shortage; one that is attaching reports it.
  const bool fatal =
      error.status == PSET_BAD_ARGUMENT || (error.status == PSET_SYSTEM_ERROR && job() == JobId());
  if (fatal) fail_for_good(error);
  // A daemon that restarts in time must be found again before the process is out of touch.
  const bool urgent = now < client_.session().in_touch_until;
  connect_gap_ =
      std::min(std::max(2 * connect_gap_, kFirstConnectGap), beat_interval() / (urgent ? 16 : 2));
  connect_at_ = now + connect_gap_;
}

// The keeper's thread has missed its turn by far.
void DaemonLink::notice_sleep(Time now) {
  const bool kept = beaten_ != Time();
  const Duration gap = now - std::max(beaten_, woke_at_);
  if (!kept || gap <= longest_usual_gap()) return;
  woke_at_ = now;
  client_.note_sleep(now, gap - beat_interval() / 8);
}

void DaemonLink::show_life(Time now) {
  if (endpoint_ && endpoint_->greeted()) endpoint_->beat();
  // While this thread was stopped, the program was too, and it may have run for none of that gap.
  // A little counts all the same, or no hang would be caught on a starved machine.
  const Duration gap = now - std::exchange(beaten_, now);
  const Duration elapsed =
      gap > longest_usual_gap() ? beat_interval() / 8 : std::min(gap, beat_interval());
  for (Member* member : manual_) {
    const bool alive =
        member->beaten.exchange(false) || member->blocked_calls > 0 || is_asking_launcher();
    if (alive || elapsed > Duration()) {
      client_.note_silence(*member->attachment, alive ? Duration() : elapsed);
    }
  }
}

Duration DaemonLink::beat_interval() const {
  if (job() == JobId()) return kLongestBeatInterval;
  const Session& session = client_.session();
  return std::min({session.process_timeout / 8, session.node_timeout / 2, kLongestBeatInterval});
}

bool DaemonLink::is_spent() {
  const Lock lock(mutex_);
  take_in(read_clock());
  return client_.session().closed.has_value();
}

bool DaemonLink::is_ended_by_program() {
  const Lock lock(mutex_);
  return client_.session().ended_by_program;
}

std::optional<int32_t> DaemonLink::final_status() {
  const Lock lock(mutex_);
  return board_ ? board_->conclusion() : std::nullopt;
}

void DaemonLink::disown() {
  disowned_ = true;
  serving_ = false;
  if (endpoint_) endpoint_->disown();
  tether_.disown();
}

}  // namespace pset
