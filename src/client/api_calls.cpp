// The C API's calls that can wait, each in its blocking and its start-and-poll form.
#include "client/api_keep.hpp"
#include "client/exit_report.hpp"
#include "client/handles.hpp"
#include "client/keeper.hpp"
#include "client/mpi_exports.hpp"
#include "client/options.hpp"
#include "directory/limits.hpp"

namespace pset {
namespace {

// ---- From arguments to calls ----

Result<Call> end_call(int status, const char* reason) {
  const std::string_view text = reason ? reason : "";
  if (text.size() > kMaxReasonBytes) {
    return fail(PSET_BAD_ARGUMENT, "the reason has {} bytes, and the limit is {}", text.size(),
                kMaxReasonBytes);
  }
  return EndCall{{status, std::string(text), true}};
}

Result<Call> leave_call(pset_process& process, int64_t timeout_ms, bool is_patient) {
  outwait_peers_before_leave(process, is_patient);
  settle_last_seal(timeout_ms);
  return LeaveCall{};
}

Result<Call> lookup_call(const char* name, uint64_t version, bool history) {
  return checked_set_name(name, version).map([&](SetName&& set) -> Call {
    return LookupCall{std::move(set), history};
  });
}

Result<Call> meet_call(const pset_process& process, const pset_set* set, int64_t value) {
  if (!set) return null_argument("set");
  const SetName& id = set->set->id;
  if (set->history) {
    return fail(PSET_BAD_ARGUMENT, "{}@{} came from pset_history, so it can't be met on", id.name,
                id.version.value);
  }
  if (set->provenance.job != process.link->job()) {
    return fail(PSET_BAD_ARGUMENT, "{}@{} is another job's", id.name, id.version.value);
  }
  return MeetCall{id, value};
}

Result<Call> rebuild_call(const char* name, int64_t value, uint64_t newer_than) {
  return checked_name(name).map([&](std::string&& checked) -> Call {
    return RebuildCall{std::move(checked), value, Version(newer_than)};
  });
}

Result<Call> rebuild_any_call(const char* prefix) {
  if (!prefix || *prefix == '\0') return RebuildCall{.prefix = ""};
  return checked_name(prefix).map(
      [](std::string&& checked) -> Call { return RebuildCall{.prefix = std::move(checked)}; });
}

Result<Call> commit_call(const char* name, uint64_t version, int64_t value) {
  if (value == PSET_NO_VALUE) return fail(PSET_BAD_ARGUMENT, "PSET_NO_VALUE can't be committed");
  return checked_set_name(name, version).map([&](SetName&& set) -> Call {
    return CommitCall{{std::move(set), value}};
  });
}

Result<Call> publish_call(const pset_process& process, pset_change* change) {
  if (!change) return null_argument("change");
  const std::lock_guard lock(change->mutex);
  if (change->publish.edits.empty()) return fail(PSET_BAD_ARGUMENT, "the change has no edits");
  for (const pset_change::Publication& publication : change->publications) {
    if (publication.publisher.lock() == process.member) return PublishCall{publication.submission};
  }
  if (const size_t bytes = encode(change->publish).size(); bytes > kMaxPublishBytes) {
    return fail(PSET_BAD_ARGUMENT, "the change takes {} bytes, and the limit is {}; split it",
                bytes, kMaxPublishBytes);
  }
  change->publications.push_back({process.member, std::make_shared<Submission>(change->publish)});
  return PublishCall{change->publications.back().submission};
}

// ---- From calls to results ----

pset_status deliver(const DaemonLink& link, Answer answer, pset_result* result) {
  if (result) *result = to_result(link.job(), answer);
  return answer.status == PSET_OK ? PSET_OK : report(answer.status, answer.message);
}

// `Make` returns a Result<Call>, and runs only for a usable process.
template <class Make>
Result<Call> prepare(const pset_process* process, int64_t timeout_ms, Make make) {
  if (timeout_ms < PSET_FOREVER) {
    return fail(PSET_BAD_ARGUMENT, "the timeout {} is negative, and not PSET_FOREVER", timeout_ms);
  }
  return check_process(process).and_then([&]() -> Result<Call> { return make(); });
}

template <class Make>
pset_status run(pset_process* process, int64_t timeout_ms, pset_result* result, Make make) {
  if (result) *result = {};
  return guarded([&] {
    Result<Call> call = prepare(process, timeout_ms, make);
    if (!call) return report(call.error().status, call.error().message);
    // Another thread may detach the process meanwhile.
    const auto [link, member] = *process;
    return deliver(*link, link->run(*member, std::move(*call), timeout_ms), result);
  });
}

template <class Make>
pset_status start(pset_process* process, int64_t timeout_ms, pset_request** request, Make make) {
  return guarded([&]() -> Result<> {
    if (!request) return null_argument("request");
    *request = nullptr;
    return prepare(process, timeout_ms, make).map([&](Call&& call) {
      auto fresh = std::make_unique<pset_request>(pset_request{*process});
      fresh->started = read_clock();
      fresh->timeout_ms = timeout_ms;
      fresh->call = fresh->link->start(*process->member, std::move(call), timeout_ms);
      *request = fresh.release();
    });
  });
}

// `Join` makes the new process's first call. The process is handed over only if that succeeds.
template <class Join>
pset_status attach(const pset_options* options, pset_process** process, Join join) {
  const pset_status opened = guarded([&]() -> Result<> {
    if (!process) return null_argument("process");
    *process = nullptr;
    Result<ResolvedOptions> resolved = resolve_options(options);
    if (!resolved) return tl::unexpected(resolved.error());
    report_exit_to_supervisor();
    return link_to(resolved->directory).map([&](std::shared_ptr<DaemonLink>&& link) {
      auto fresh = std::make_unique<pset_process>(
          pset_process{LinkHandle(link), std::make_shared<Member>()});
      link->attach(*fresh->member, std::move(resolved->attach));
      *process = fresh.release();
    });
  });
  if (opened != PSET_OK) return opened;
  const pset_status joined = join(*process);
  if (joined != PSET_OK) pset_detach(std::exchange(*process, nullptr));
  return joined;
}

// An attach that shared the link of a dead job's handles is made again, on a link to the next job.
bool repeat_if_stray(pset_request& request, const Answer& answer) {
  auto& [link, member] = request.process;
  if (answer.status != PSET_UNREACHABLE || !link.move_stray(*member)) return false;
  const int64_t spent_ms = (read_clock() - request.started) / std::chrono::milliseconds(1);
  request.link = &*link;
  request.last_test = {};
  request.call = link->start(*member, JoinCall{},
                             request.timeout_ms == PSET_FOREVER
                                 ? PSET_FOREVER
                                 : std::max<int64_t>(request.timeout_ms - spent_ms, 0));
  return true;
}

template <class Collect>
pset_status collect(pset_request* request, pset_result* result, Collect answer_from) {
  if (result) *result = {};
  return guarded([&] {
    const Result<> usable = request ? check_process(&request->process) : null_argument("request");
    if (!usable) return report(usable.error().status, usable.error().message);
    std::optional<Answer> answer = answer_from(*request->link);
    while (answer && repeat_if_stray(*request, *answer)) answer = answer_from(*request->link);
    if (!answer) return PSET_PENDING;
    const std::unique_ptr<pset_request> finished(request);
    return deliver(*finished->link, std::move(*answer), result);
  });
}

}  // namespace
}  // namespace pset

using namespace pset;

pset_status pset_attach(const pset_options* options, int64_t timeout_ms, pset_process** process) {
  return attach(options, process, [&](pset_process* fresh) {
    pset_request* request = nullptr;
    const pset_status started = pset_rejoin_start(fresh, timeout_ms, &request);
    return started == PSET_OK ? pset_finish(request, nullptr) : started;
  });
}
pset_status pset_attach_start(const pset_options* options, int64_t timeout_ms,
                              pset_process** process, pset_request** request) {
  if (request) *request = nullptr;
  return attach(options, process,
                [&](pset_process* fresh) { return pset_rejoin_start(fresh, timeout_ms, request); });
}

pset_status pset_rejoin(pset_process* process, int64_t timeout_ms) {
  return run(process, timeout_ms, nullptr, [] { return JoinCall{}; });
}
pset_status pset_rejoin_start(pset_process* process, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [] { return JoinCall{}; });
}

pset_status pset_leave(pset_process* process, int64_t timeout_ms) {
  return run(process, timeout_ms, nullptr,
             [&] { return leave_call(*process, timeout_ms, timeout_ms == PSET_FOREVER); });
}
pset_status pset_leave_start(pset_process* process, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request,
               [&] { return leave_call(*process, timeout_ms, false); });
}

pset_status pset_end(pset_process* process, int status, const char* reason, int64_t timeout_ms) {
  return run(process, timeout_ms, nullptr, [&] { return end_call(status, reason); });
}
pset_status pset_end_start(pset_process* process, int status, const char* reason,
                           int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return end_call(status, reason); });
}

pset_status pset_latest(pset_process* process, int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [] { return LatestCall{}; });
}
pset_status pset_latest_start(pset_process* process, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [] { return LatestCall{}; });
}

pset_status pset_lookup(pset_process* process, const char* name, uint64_t version,
                        int64_t timeout_ms, pset_result* result) {
  const bool at_hand = guarded_or(false, [&] {
    if (!name || !result || timeout_ms < PSET_FOREVER || !check_process(process)) return false;
    SetPointer set = process->link->look_up_current(*process->member, name, Version(version));
    if (!set) return false;
    *result = {.set = new pset_set{std::move(set), {process->link->job()}}, .value = PSET_NO_VALUE};
    return true;
  });
  if (at_hand) return PSET_OK;
  return run(process, timeout_ms, result, [&] { return lookup_call(name, version, false); });
}
pset_status pset_lookup_start(pset_process* process, const char* name, uint64_t version,
                              int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return lookup_call(name, version, false); });
}

pset_status pset_history(pset_process* process, const char* name, uint64_t version,
                         int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [&] { return lookup_call(name, version, true); });
}
pset_status pset_history_start(pset_process* process, const char* name, uint64_t version,
                               int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return lookup_call(name, version, true); });
}

pset_status pset_wait(pset_process* process, int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [] { return WaitCall{}; });
}
pset_status pset_wait_start(pset_process* process, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [] { return WaitCall{}; });
}

pset_status pset::wait_in_full(pset_process* process, int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [] { return WaitCall{.in_full = true}; });
}

pset_status pset_meet(pset_process* process, const pset_set* set, int64_t value, int64_t timeout_ms,
                      pset_result* result) {
  return run(process, timeout_ms, result, [&] { return meet_call(*process, set, value); });
}
pset_status pset_meet_start(pset_process* process, const pset_set* set, int64_t value,
                            int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return meet_call(*process, set, value); });
}

pset_status pset_rebuild(pset_process* process, const char* name, int64_t value,
                         uint64_t newer_than, int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [&] { return rebuild_call(name, value, newer_than); });
}
pset_status pset_rebuild_start(pset_process* process, const char* name, int64_t value,
                               uint64_t newer_than, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return rebuild_call(name, value, newer_than); });
}

pset_status pset_rebuild_any(pset_process* process, const char* prefix, int64_t timeout_ms,
                             pset_result* result) {
  return run(process, timeout_ms, result, [&] { return rebuild_any_call(prefix); });
}
pset_status pset_rebuild_any_start(pset_process* process, const char* prefix, int64_t timeout_ms,
                                   pset_request** request) {
  return start(process, timeout_ms, request, [&] { return rebuild_any_call(prefix); });
}

pset_status pset_commit(pset_process* process, const char* name, uint64_t version, int64_t value,
                        int64_t timeout_ms, pset_result* result) {
  return run(process, timeout_ms, result, [&] { return commit_call(name, version, value); });
}
pset_status pset_commit_start(pset_process* process, const char* name, uint64_t version,
                              int64_t value, int64_t timeout_ms, pset_request** request) {
  return start(process, timeout_ms, request, [&] { return commit_call(name, version, value); });
}

pset_status pset_publish(pset_process* process, pset_change* change, int64_t timeout_ms,
                         pset_result* result) {
  return run(process, timeout_ms, result, [&] { return publish_call(*process, change); });
}
pset_status pset_publish_start(pset_process* process, pset_change* change, int64_t timeout_ms,
                               pset_request** request) {
  return start(process, timeout_ms, request, [&] { return publish_call(*process, change); });
}

pset_status pset::submit_start(pset_process* process, const SubmissionPointer& submission,
                               pset_request** request) {
  return start(process, PSET_FOREVER, request, [&] { return PublishCall{submission}; });
}

pset_view* pset::view_made_by(const pset_process& process, pset_change& change) {
  const Call call = publish_call(process, &change).value();
  return new pset_view{std::get<PublishCall>(call).submission->view, {process.link->job()}};
}

pset_status pset_test(pset_request* request, pset_result* result) {
  return collect(request, result,
                 [&](DaemonLink& link) { return link.test(request->call, request->last_test); });
}

pset_status pset_finish(pset_request* request, pset_result* result) {
  return collect(request, result, [&](DaemonLink& link) {
    return link.finish(*request->process.member, request->call);
  });
}

// For the Python binding, which sleeps on the descriptor in place of pset_finish.
extern "C" [[gnu::visibility("default")]] void pset_note_blocking(pset_request* request) {
  guarded([&] {
    return check_process(&request->process).map([&] {
      request->link->note_blocking(request->call);
    });
  });
}

void pset_cancel(pset_request* request) {
  const Uncancellable uncancellable;  // as in pset_detach
  const std::unique_ptr<pset_request> cancelled(request);
  if (!request) return;
  guarded([&] {
    return check_process(&request->process).map([&] { request->link->cancel(request->call); });
  });
}

void pset_give_back(pset_process* process, const pset_result* met) {
  if (!met || met->meeting == 0 || !met->set || !met->view) return;
  guarded([&] {
    return check_process(process).map([&] {
      if (met->set->provenance.job != process->link->job()) return;
      process->link->take_back(*process->member, {met->set->set->id, met->meeting, met->value,
                                                  met->view->view, met->set->past});
    });
  });
}

void pset_result_clear(pset_result* result) {
  if (!result) return;
  pset_view_free(result->view);
  pset_set_free(result->set);
  *result = {};
}
