// A call of libpset that has been started, and its outcome.
#pragma once

#include <pset.h>

#include <utility>

#include "base/api_handles.hpp"
#include "history/history.hpp"
#include "rig/system.hpp"

namespace pset::drill {

// Null if the view has no such set.
inline SetHandle set_in(const pset_view* view, const char* name) {
  pset_set* set = nullptr;
  pset_view_set(view, name, &set);
  return SetHandle(set);
}

struct Outcome {
  Call call;
  ViewHandle view;
  SetHandle set;
};

class Pending {
 public:
  Pending() = default;

  // `start` is one of the pset_*_start calls, given where to put the request.
  template <class Start>
  Pending(const Call& call, Start start) : call_(call), active_(true) {
    pset_request* request = nullptr;
    call_.begin = now();
    call_.status = start(&request);
    request_.reset(request);
  }

  [[nodiscard]] bool active() const { return active_; }
  [[nodiscard]] const Call& call() const { return call_; }

  // Makes `status` the outcome of the call, which libpset then never hands over.
  void cancel(pset_status status) {
    request_.reset();
    call_.status = status;
  }

  // The outcome, once. A call that could not be started has one at once.
  std::optional<Outcome> poll() {
    if (!active_) return std::nullopt;
    pset_result result{};
    if (request_) {
      const pset_status status = pset_test(request_.get(), &result);
      if (status == PSET_PENDING) return std::nullopt;
      std::ignore = request_.release();  // pset_test has freed it
      call_.status = status;
    }
    call_.end = now();
    active_ = false;
    if (result.view != nullptr) call_.epoch = pset_view_epoch(result.view);
    if (result.set != nullptr) {
      call_.version = pset_set_version(result.set);
      call_.stamp = pset_set_stamp(result.set);
    }
    if (call_.is_meeting() && call_.ok()) {
      call_.meeting = result.meeting;
      call_.value = result.value;
    }
    return Outcome{call_, ViewHandle(result.view), SetHandle(result.set)};
  }

 private:
  Call call_;
  bool active_ = false;
  RequestHandle request_;
};

}  // namespace pset::drill
