#include "launch/membership/job_observer.hpp"

#include "base/duration.hpp"
#include "client/handles.hpp"

namespace pset::launch {
namespace {

// A wait that times out tells whether the daemon is there.
constexpr int64_t kWatchMs = 500;

}  // namespace

Result<> JobObserver::open() {
  const pset_options options{.directory = plan_.dir.c_str(), .role = PSET_ROLE_OBSERVER};
  pset_process* process = nullptr;
  pset_request* request = nullptr;
  pset_status status = pset_attach_start(&options, plan_.patience / std::chrono::milliseconds(1),
                                         &process, &request);
  process_.reset(process);
  OwnedResult attached;
  if (status == PSET_OK) status = pset_finish(request, &attached);
  if (status == PSET_ENDED) {
    report_failure(status, attached);
    return {};
  }
  if (status != PSET_OK) return fail(status, "{}", pset_error_message());
  last_ = std::make_unique<OwnedResult>();
  std::ignore = pset_wait(process, 0, last_.get());
  return {};
}

void JobObserver::serve(Time now) {
  if (is_over_) return;
  pset_process* observer = process_.get();
  pset_status status = PSET_OK;
  while (status == PSET_OK) {
    auto result = std::make_unique<OwnedResult>();
    status = advance(watch_, *result,
                     [&](pset_request** out) { return pset_wait_start(observer, kWatchMs, out); });
    if (status == PSET_OK) {
      last_ = std::move(result);
      for (Listener* listener : listeners_) listener->follow(*last_->view);
    } else {
      report_failure(status, *result);
    }
    if (status != PSET_PENDING) is_daemon_gone_ = status == PSET_UNREACHABLE;
  }
  const Duration elapsed = timer_.lap(now);
  gone_for_ = is_daemon_gone_ && !held_ ? gone_for_ + elapsed : Duration();
  if (is_daemon_gone_ && !held_ && gone_for_ >= plan_.patience)
    tell(Unfit{
        fmt::format("its daemon has been gone for over {}", format_duration(plan_.patience))});
  ask_for_end();
}

void JobObserver::end_job(const End& end) {
  end_ = end;
  ask_for_end();
}

void JobObserver::ask_for_end() {
  if (!end_ || is_over_) return;
  OwnedResult nothing;
  const pset_status status = advance(ending_, nothing, [&](pset_request** out) {
    return pset_end_start(speaker_ != nullptr ? speaker_ : process_.get(), end_->status,
                          end_->reason.c_str(), PSET_FOREVER, out);
  });
  if (status == PSET_EVICTED) speaker_ = nullptr;
}

void JobObserver::report_failure(pset_status status, const pset_result& result) {
  if (is_passing(status)) return;
  if (status != PSET_ENDED) return give_up(Unfit{pset_error_message()});
  JobEnded ended{static_cast<int>(result.value), pset_error_message()};
  ended.by_program = process_->link->is_ended_by_program();
  give_up(ended);
}

void JobObserver::give_up(const Event& why) {
  is_over_ = true;
  tell(why);
}

void JobObserver::tell(const Event& event) {
  events_.push_back(event);
  for (Listener* listener : listeners_) listener->hear(event);
}

}  // namespace pset::launch
