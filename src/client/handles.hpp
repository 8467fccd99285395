// What the C API's opaque handles hold, and the way from C++ errors to its statuses.
#pragma once

#include <pthread.h>

#include <atomic>
#include <exception>
#include <memory>
#include <mutex>

#include "client/daemon_link.hpp"

namespace pset {

// What a stamp covers besides the set itself.
struct Provenance {
  JobId job;
  uint64_t meeting = 0;  // a digest of the meeting's set, version and number; 0 if none
};

// An attachment's link. Copies stay alike when a stray moves: see DaemonLink::release_if_stray().
class LinkHandle {
 public:
  explicit LinkHandle(std::shared_ptr<DaemonLink> link);

  DaemonLink* operator->() const { return shared_->current.load(std::memory_order_acquire); }
  DaemonLink& operator*() const { return *operator->(); }

  // False if the member is no stray, or no new link can be made.
  [[nodiscard]] bool move_stray(Member& member);
  void detach(Member& member);

 private:
  struct Shared {
    std::atomic<DaemonLink*> current;
    std::mutex mutex;                               // keeps a detach out of a move
    std::vector<std::shared_ptr<DaemonLink>> held;  // other threads may still be in earlier ones
  };

  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace pset

struct pset_process {
  pset::LinkHandle link;
  std::shared_ptr<pset::Member> member;
};

struct pset_request {
  pset_process process;
  pset::DaemonLink* link = &*process.link;  // that has the call
  pset::CallId call;
  pset::LastTest last_test;
  pset::Time started;
  int64_t timeout_ms = 0;
};

struct pset_view {
  pset::ViewPointer view;
  pset::Provenance provenance;
};

struct pset_set {
  pset::SetPointer set;
  pset::Provenance provenance;
  bool history = false;
  pset::Past past;                               // if a meeting returned it
  mutable std::atomic<uint64_t> current_at = 0;  // for DaemonLink::check
};

struct pset_change {
  struct Publication {
    std::weak_ptr<pset::Member> publisher;
    pset::SubmissionPointer submission;
  };

  std::mutex mutex;
  pset::Publish publish;
  std::vector<Publication> publications;
};

namespace pset {

// Keeps the message for pset_error_message.
pset_status report(pset_status status, std::string_view message) noexcept;

// A thread that was cancelled in a call would leave the link's other threads waiting for it.
class Uncancellable {
 public:
  Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { ::pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// Runs the body of a C function, which returns a Result<> or a status that it has reported.
template <class Body>
pset_status guarded(Body body) noexcept {
  const Uncancellable uncancellable;
  try {
    const auto outcome = body();
    if constexpr (std::is_same_v<decltype(outcome), const pset_status>) {
      return outcome;
    } else {
      return outcome ? PSET_OK : report(outcome.error().status, outcome.error().message);
    }
  } catch (const std::exception& exception) {
    return report(PSET_SYSTEM_ERROR, exception.what());
  }
}

// The same for a function that returns a value.
template <class Value, class Body>
Value guarded_or(Value fallback, Body body) noexcept {
  static_cast<void>(guarded([&] {
    fallback = body();
    return PSET_OK;
  }));
  return fallback;
}

[[nodiscard]] inline tl::unexpected<Error> null_argument(std::string_view name) {
  return fail(PSET_BAD_ARGUMENT, "`{}` is NULL", name);
}

// Makes handles of what the answer holds.
[[nodiscard]] pset_result to_result(JobId job, Answer& answer);

// pset_check for a caller that must not wait: after a suspension it says OUT_OF_TOUCH instead.
[[nodiscard]] pset_state check_at_once(pset_process& process, const pset_set& set);

// pset_wait, but it gives the views that came before the job's end first.
[[nodiscard]] pset_status wait_in_full(pset_process* process, int64_t timeout_ms,
                                       pset_result* result);
// As pset_publish_start with no timeout, for any request.
[[nodiscard]] pset_status submit_start(pset_process* process, const SubmissionPointer& submission,
                                       pset_request** request);
// The view that a change made, once pset_publish has said PSET_OK. The caller frees it.
[[nodiscard]] pset_view* view_made_by(const pset_process& process, pset_change& change);

// Fails for NULL, and for a handle inherited through a fork.
[[nodiscard]] Result<> check_process(const pset_process* process);
[[nodiscard]] Result<std::string> checked_name(const char* name);
[[nodiscard]] Result<SetName> checked_set_name(const char* name, uint64_t version);

}  // namespace pset
