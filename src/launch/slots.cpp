#include "launch/slots.hpp"

#include <sys/mman.h>

#include "base/duration.hpp"
#include "client/handles.hpp"
#include "launch/meeting.hpp"

namespace pset::launch {
namespace {

struct OwnedResult : pset_result {
  OwnedResult() : pset_result{} {}
  OwnedResult(const OwnedResult&) = delete;
  OwnedResult& operator=(const OwnedResult&) = delete;
  ~OwnedResult() { pset_result_clear(this); }
};

// The same call may succeed later.
bool is_passing(pset_status status) {
  return status == PSET_PENDING || status == PSET_NO_QUORUM || status == PSET_UNKNOWN ||
         status == PSET_UNREACHABLE || status == PSET_TIMED_OUT;
}

}  // namespace

Result<std::unique_ptr<Slots>> Slots::open(const Plan& plan, std::deque<Event>& events) {
  std::unique_ptr<Slots> slots(new Slots(plan, events));
  pset_options options{.directory = plan.dir.c_str(), .role = PSET_ROLE_OBSERVER};
  pset_process* process = nullptr;
  pset_status status =
      pset_attach(&options, plan.patience / std::chrono::milliseconds(1), &process);
  slots->observer_.reset(process);
  options.role = PSET_ROLE_LAYOUT;
  pset_use_family(kFamily);
  for (uint32_t slot = 0; slot < plan.slots && status == PSET_OK; ++slot) {
    options.rank = int64_t{plan.first_rank} + slot;
    pset_request* request = nullptr;
    status = pset_attach_start(&options, PSET_FOREVER, &process, &request);
    if (status == PSET_OK)
      slots->slots_.push_back({ProcessHandle(process), RequestHandle(request)});
  }
  if (status != PSET_OK) return fail(status, "{}", pset_error_message());
  return slots;
}

void Slots::serve(Time now) {
  pset_acknowledge(observer_.get());
  if (over_) return;
  // First, since a check does not tell the job's end from a new version.
  serve_observer(now);
  if (running_) check();
  for (Slot& slot : slots_) serve(slot);
}

void Slots::arrive(const Ending& ending) {
  running_ = false;
  for (Slot& slot : slots_) {
    if (slot.step != Step::kHold) continue;
    slot.step = ending.kind == Ending::Kind::kFinished ? Step::kFinish : Step::kRebuild;
    slot.value = ending.pack();
    slot.newer_than = pset_set_version(set_.get());
  }
}

// Starts the call unless it is under way, and collects its outcome if it has one.
template <class Start>
pset_status Slots::advance(RequestHandle& request, pset_result& result, Start start) {
  if (!request) {
    pset_request* started = nullptr;
    if (const pset_status status = start(&started); status != PSET_OK) return status;
    request.reset(started);
  }
  const pset_status status = pset_test(request.get(), &result);
  if (status != PSET_PENDING) std::ignore = request.release();
  return status;
}

pset_status Slots::start(Slot& slot, pset_request** request) {
  pset_process* process = slot.process.get();
  switch (slot.step) {
    case Step::kRebuild:
      return pset_rebuild_start(process, plan_.set.c_str(), slot.value, slot.newer_than,
                                PSET_FOREVER, request);
    case Step::kFinish:
      return pset_meet_start(process, set_.get(), slot.value, PSET_FOREVER, request);
    default:
      return pset_rejoin_start(process, PSET_FOREVER, request);
  }
}

void Slots::serve(Slot& slot) {
  // While ranks run, a spare's meeting could only be of a world that follows theirs.
  while (slot.step != Step::kHold && !(running_ && slot.step == Step::kRebuild && slot.request)) {
    OwnedResult result;
    const pset_status status =
        advance(slot.request, result, [&](pset_request** out) { return start(slot, out); });
    const bool meeting = slot.step == Step::kRebuild || slot.step == Step::kFinish;
    if (status == PSET_OK && meeting) {
      slot.step = Step::kHold;
      speaker_ = slot.process.get();
      begin_world(result);
    } else if (status == PSET_OK || status == PSET_SUPERSEDED) {
      slot.step = Step::kRebuild;
    } else if (status == PSET_EVICTED && meeting) {
      slot = {.process = std::move(slot.process), .step = Step::kRejoin};
    } else {
      return report_failure(status, result);
    }
  }
}

void Slots::begin_world(pset_result& meeting) {
  std::vector<uint32_t> ids;
  for (Slot& slot : slots_) {
    ids.push_back(pset_id(slot.process.get()));
    if (slot.step == Step::kHold || pset_set_rank(meeting.set, ids.back()) < 0) continue;
    // It has held for all of our members at once. A call that had given up on the daemon is made
    // again.
    OwnedResult same;
    const auto collect = [&] {
      return advance(slot.request, same, [&](pset_request** out) { return start(slot, out); });
    };
    if (collect() != PSET_OK) PSET_ASSERT(collect() == PSET_OK);
    slot.step = Step::kHold;
  }
  running_ = true;
  world_file_ = Descriptor(memfd_create("pset-world", MFD_CLOEXEC));
  const pset_status saved = pset_world_save(&meeting, world_file_.get());
  if (saved != PSET_OK) return report_failure(saved, meeting);
  Result<Met> met = read_meeting(plan_, *observer_, meeting, ids);
  set_.reset(std::exchange(meeting.set, nullptr));
  if (met) {
    events_.emplace_back(std::move(*met));
  } else {
    end_job({2, met.error().message});
  }
}

void Slots::serve_observer(Time now) {
  pset_process* observer = observer_.get();
  pset_status status = PSET_OK;
  while (status == PSET_OK) {
    OwnedResult result;
    status = advance(watch_, result, [&](pset_request** out) {
      return pset_wait_start(observer, PSET_FOREVER, out);
    });
    if (status != PSET_OK) report_failure(status, result);
  }
  daemon_gone_ = status == PSET_UNREACHABLE ? daemon_gone_.value_or(now) : std::optional<Time>();
  if (daemon_gone_ && now - *daemon_gone_ >= plan_.patience) {
    events_.emplace_back(Unfit{
        fmt::format("its daemon has been gone for over {}", format_duration(plan_.patience))});
  }
  if (OwnedResult latest; confirming_) {
    status = advance(confirmation_, latest, [&](pset_request** out) {
      return pset_latest_start(observer, PSET_FOREVER, out);
    });
    confirming_ = status != PSET_OK;
    if (!confirming_ && running_ &&
        pset_view_version(latest.view, plan_.set.c_str()) == pset_set_version(set_.get())) {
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

// Never with pset_check, which may wait after a suspension: the ranks would run on meanwhile.
void Slots::check() {
  for (const Slot& slot : slots_) {
    if (slot.step != Step::kHold) continue;
    const pset_state state = check_at_once(*slot.process, *set_);
    if (state == PSET_STATE_UNCHANGED) continue;
    events_.emplace_back(Checked{state});
    return;
  }
}

void Slots::report_failure(pset_status status, const pset_result& result) {
  if (is_passing(status)) return;
  over_ = true;
  if (status == PSET_ENDED) {
    events_.emplace_back(JobEnded{static_cast<int>(result.value), pset_error_message()});
  } else {
    events_.emplace_back(Unfit{pset_error_message()});
  }
}

}  // namespace pset::launch
