#include "daemon/daemon.hpp"

#include <csignal>
#include <cstdlib>

#include "base/overloaded.hpp"
#include "daemon/handover.hpp"
#include "daemon/metrics.hpp"
#include "daemon/status.hpp"
#include "local/end_note.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr Duration kExitPatience = 1s;  // for the last sends and the last write
constexpr Duration kStall = 5ms;
// `timeout` and wrappers pass on a signal that the daemon has had already.
constexpr Duration kEchoTime = 500ms;

// What the reply to the request is to tell.
admin::GetStatus question_in(const admin::Request& request) {
  if (const auto* get = std::get_if<admin::GetStatus>(&request)) return *get;
  const auto* submit = std::get_if<admin::Submit>(&request);
  return {.world = submit != nullptr ? submit->world : ""};
}

}  // namespace

Daemon::Daemon(uv_loop_t* loop, std::shared_ptr<const DaemonOptions> options)
    : loop_(loop),
      options_(std::move(options)),
      note_(encode(note_for(*options_, read_job_note(options_->dir)))),
      logger_(STDERR_FILENO),
      prepare_(make_handle(loop, this, uv_prepare_init)),
      poll_limit_(loop),
      admin_(loop, {.max_request_bytes = admin::kMaxMessageBytes,
                    .on_request = std::bind_front(&Daemon::serve_admin, this)}),
      metrics_(loop, {.max_request_bytes = kMaxHttpRequestBytes,
                      .terminator = "\r\n\r\n",
                      .on_request = [this](ExchangeId id, std::string_view request) {
                        metrics_.reply(
                            id, metrics_response(request, status({.roster = true, .worlds = true}),
                                                 runner_->last_repair()));
                      }}) {}

Result<> Daemon::run(DirectoryLock lock) {
  if (Result<> started = start(std::move(lock)); !started) return started;
  list_working_set();
  uv_prepare_start(&prepare_->prepare,
                   [](uv_prepare_t* handle) { static_cast<Daemon*>(handle->data)->before_poll(); });
  while (!finished_) {
    runner_->disk().do_quick_chore();
    uv_run(loop_, UV_RUN_DEFAULT);
  }
  return outcome_;
}

// The admin socket comes last, so a daemon that answers there is ready.
Result<> Daemon::start(DirectoryLock lock) {
  return NodeRunner::begin({loop_, options_, logger_, counters_}, std::move(lock))
      .and_then([&](std::unique_ptr<NodeRunner> life) {
        runner_ = std::move(life);
        return options_->metrics ? metrics_.listen_on(*options_->metrics) : Result<>();
      })
      .and_then([&] {
        return runner_->disk().make_socket(admin::kSocketName,
                                           std::bind_front(&ExchangeServer::listen, &admin_));
      })
      .map([&] {
        remove_end_note(options_->dir);
        for (const int signal : {SIGTERM, SIGINT}) signals_.push_back(stop_on_signal(signal));
      });
}

Handle Daemon::stop_on_signal(int signal) {
  Handle watcher = make_handle(loop_, this, uv_signal_init);
  const auto on_signal = [](uv_signal_t* handle, int number) {
    static_cast<Daemon*>(handle->data)
        ->ask_to_stop(number == SIGINT ? "got SIGINT" : "got SIGTERM");
  };
  uv_signal_start(&watcher->signal, on_signal, signal);
  return watcher;
}

// ---- The loop ----

void Daemon::list_working_set() {
  constexpr size_t kStepStackBytes = 3 << 10;
  const auto* stack = static_cast<const std::byte*>(__builtin_frame_address(0));
  working_set_.add({stack - kStepStackBytes, kStepStackBytes});
  working_set_.add(memory_of(*this));
  for (const Memory part : runner_->hot_memory()) working_set_.add(part);
}

// A process that was stopped or starved comes back from its poll with nothing, although input is
// waiting. That input must be read before any timer runs, or the daemon would blame its peers for
// its own silence.
void Daemon::before_poll() {
  WorkingSet::fetch(loop_);
  const Time now = current_time();
  polled_again_ = !polled_again_ && now - kStall > wake_at_;
  if (polled_again_) return wake_by(now);

  step(now);
  if (exit_by_ != kNever && (now >= exit_by_ || runner_->quiet())) finish();
  wake_by(deadline());
}

void Daemon::step(Time now) {
  if (runner_->operations().has_init() && admin_.has_hung_up(founder_))
    runner_->node().cancel_init();
  runner_->step(now);
  if (const std::optional<Error>& verdict = runner_->verdict()) {
    if (verdict->status != PSET_ENDED) outcome_ = tl::unexpected(*verdict);
    stop(verdict->message);
  }
  if (runner_->node().directory().ended() && !std::exchange(shows_end_, true)) show_end(*options_);
  if (stop_request_) follow_stop_request(*stop_request_);
  const bool in_touch = runner_->node().in_touch(now);
  if (in_touch) in_touch_at_ = now;
  waiting_.step(now, in_touch);
  if (exit_by_ == kNever) flushes_.step(now, runner_->node(), runner_->operations());
  admin_.tick(now);
  metrics_.tick(now);
}

void Daemon::ask_to_stop(std::string_view reason) {
  if (!stop_request_) {
    stop_request_ = {std::string(reason), current_time()};
    runner_->ask_to_stop();
  } else if (current_time() >= stop_request_->at + kEchoTime) {
    stop(reason);
  }
}

void Daemon::follow_stop_request(StopRequest& request) {
  if (exit_by_ != kNever) return;
  if (!runner_->stays_for_ranks()) {
    stop(request.reason);
    return runner_->step(current_time());  // begins the last write, which the exit waits for
  }
  if (std::exchange(request.explained, true)) return;
  logger_.say(request.reason +
              ", but stays while ranks need it; signal it again to stop it at once");
}

void Daemon::stop(std::string_view reason) {
  if (exit_by_ != kNever) return;
  logger_.say(fmt::format("stopping: {}", reason));
  exit_by_ = current_time() + kExitPatience;
  runner_->halt();
}

void Daemon::finish() {
  // run() can't return while its thread hangs. stop() has said why the daemon goes.
  if (runner_->disk().occupies_main_thread()) std::_Exit(outcome_ ? EXIT_SUCCESS : EXIT_FAILURE);
  finished_ = true;
  uv_stop(loop_);
}

Time Daemon::deadline() const {
  return std::min({runner_->deadline(), admin_.deadline(), metrics_.deadline(), waiting_.deadline(),
                   exit_by_ == kNever ? flushes_.deadline() : exit_by_});
}

void Daemon::wake_by(Time deadline) {
  const Time now = current_time();
  wake_at_ = std::clamp(deadline, now, now + 1h);
  poll_limit_.set(now, wake_at_);
  working_set_.end_turn();
}

// ---- Operators ----

void Daemon::serve_admin(ExchangeId id, std::string_view bytes) {
  if (bytes == kNoteBanner) return admin_.reply(id, std::string(kNoteBanner) + note_);
  if (bytes.starts_with(flush_news::kBanner))
    return flushes_.serve(current_time(), id, bytes.substr(flush_news::kBanner.size()));
  if (!bytes.starts_with(admin::kBanner)) {
    const admin::Failure refusal{
        PSET_CONFLICT,
        "the request is malformed, or the daemon is of another release than this pset"};
    return admin_.reply(id, encode(admin::Reply(refusal)));  // as older commands read it
  }
  const Result<admin::Request> request =
      decode<admin::Request>(bytes.substr(admin::kBanner.size()));
  if (const auto* read = request ? std::get_if<admin::ReadLog>(&*request) : nullptr) {
    return admin_.reply(
        id, admin::with_banner(admin::Reply(entries_after(runner_->node(), read->after))));
  }
  const auto answer = [this, id, asked = request ? question_in(*request) : admin::GetStatus()](
                          const Result<>& fate) {
    admin_.reply(
        id, admin::with_banner(fate ? admin::Reply(status(asked))
                                    : admin::Failure{fate.error().status, fate.error().message}));
  };
  if (!request) {
    return answer(
        fail(PSET_BAD_ARGUMENT, "the request is malformed, or has a setting out of range"));
  }
  if (!runner_->operations().has_init()) founder_ = id;
  dispatch(*request, answer);
}

void Daemon::dispatch(const admin::Request& request, const Operations::Answer& answer) {
  if (std::holds_alternative<admin::Init>(request)) runner_->note_next_run();
  const auto serving = [&] {
    if (exit_by_ != kNever) answer(fail(PSET_UNREACHABLE, "the daemon is stopping"));
    return exit_by_ == kNever;
  };
  std::visit(Overloaded{[&](const admin::GetStatus&) { answer({}); }, [](const admin::ReadLog&) {},
                        [&](const admin::Shutdown&) {
                          ask_to_stop("an operator asked");
                          answer({});
                        },
                        [&](const admin::CheckHistory& check) {
                          runner_->disk().suspect(check.after);
                          answer({});
                        },
                        [&](const admin::ForceRecovery&) {
                          if (!serving()) return;
                          runner_->node().force_recovery(current_time());
                          answer({});
                        },
                        [&](const auto& agreed) {
                          if (serving())
                            runner_->operations().start(current_time(), agreed, answer);
                        }},
             request);
}

admin::Status Daemon::status(const admin::GetStatus& asked) const {
  admin::Status status{::getpid(),
                       options_->self,
                       counters_,
                       runner_->disk_error(),
                       options_->is_listed(),
                       runner_->is_unsure(),
                       runner_->end_nearby(),
                       runner_->next_run_shows()};
  add_node_status(status, runner_->node(), current_time(), asked);
  if (status.self && !status.disk_error.empty()) status.voteless.set(*status.self);
  status.counters.retransmissions = runner_->transport().count_retransmissions();
  status.last_read = runner_->last_read(asked.spare);
  status.stays_for_ranks = runner_->stays_for_ranks();
  if (runner_->is_superseded()) status.ended.reset();
  if (in_touch_at_) status.since_in_touch = current_time() - *in_touch_at_;
  return status;
}

}  // namespace pset
