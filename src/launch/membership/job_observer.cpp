#include "launch/membership/job_observer.hpp"

#include "base/duration.hpp"
#include "client/handles.hpp"

namespace pset::launch {
namespace {

// A wait that times out tells whether the daemon is there.
constexpr int64_t kWatchMs = 500;

}  // namespace

Result<> Membership::open() {
  const pset_options options{.directory = plan_.dir.c_str(), .role = PSET_ROLE_OBSERVER};
  pset_request* request = nullptr;
  pset_status status = pset_attach_start(&options, plan_.patience / std::chrono::milliseconds(1),
                                         &speaker_, &request);
  observer_.reset(speaker_);
  OwnedResult attached;
  if (status == PSET_OK) status = pset_finish(request, &attached);
  if (status == PSET_ENDED) {
    report_failure(status, attached);
    return {};
  }
  if (status != PSET_OK) return fail(status, "{}", pset_error_message());
  OwnedResult first;
  if (pset_wait(speaker_, 0, &first) == PSET_OK) follow(*first.view);
  return begin(first.view);
}

void Membership::serve_observer(Time now) {
  if (over_) return;
  pset_process* observer = observer_.get();
  pset_status status = PSET_OK;
  while (status == PSET_OK) {
    OwnedResult result;
    status = advance(watch_, result,
                     [&](pset_request** out) { return pset_wait_start(observer, kWatchMs, out); });
    if (status == PSET_OK) follow(*result.view);
    if (status != PSET_OK) report_failure(status, result);
    if (status != PSET_PENDING) daemon_gone_ = status == PSET_UNREACHABLE;
  }
  const Duration elapsed = timer_.lap(now);
  gone_for_ = daemon_gone_ && !held_ ? gone_for_ + elapsed : Duration();
  if (daemon_gone_ && !held_ && gone_for_ >= plan_.patience) {
    events_.emplace_back(Unfit{
        fmt::format("its daemon has been gone for over {}", format_duration(plan_.patience))});
  }
  if (OwnedResult latest; confirming_) {
    status = advance(confirmation_, latest, [&](pset_request** out) {
      return pset_latest_start(observer, PSET_FOREVER, out);
    });
    confirming_ = status != PSET_OK;
    if (!confirming_) follow(*latest.view);
    if (!confirming_ && is_current(*latest.view)) {
      events_.emplace_back(Confirmed{});
    }
  }
  if (OwnedResult nothing; end_) {
    status = advance(ending_, nothing, [&](pset_request** out) {
      return pset_end_start(speaker_, end_->status, end_->reason.c_str(), PSET_FOREVER, out);
    });
    if (status == PSET_EVICTED) speaker_ = observer;
  }
}

void Membership::report_failure(pset_status status, const pset_result& result) {
  if (is_passing(status)) return;
  over_ = true;
  if (status == PSET_ENDED) {
    JobEnded ended{static_cast<int>(result.value), pset_error_message()};
    ended.by_program = observer_->link->is_ended_by_program();
    ended.in_our_world = lease().until == kNever;
    events_.emplace_back(std::move(ended));
  } else {
    events_.emplace_back(Unfit{pset_error_message()});
  }
}

}  // namespace pset::launch
