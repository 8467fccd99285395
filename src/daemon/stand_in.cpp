#include "daemon/stand_in.hpp"

#include <sys/timerfd.h>

namespace pset {

using namespace std::chrono_literals;

StandIn::StandIn(uv_loop_t* loop, Duration grace)
    : loop_(loop),
      grace_(grace),
      alarm_(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      recall_(make_handle(loop, this, uv_async_init,
                          [](uv_async_t* recall) { uv_stop(recall->loop); })) {
  PSET_ASSERT(alarm_);
  thread_ = std::thread(&StandIn::stand_by, this);
}

StandIn::~StandIn() {
  {
    const std::lock_guard lock(mutex_);
    state_ = State::kDismissed;
    set_alarm(1us);
  }
  thread_.join();
}

void StandIn::cover(const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  state_ = State::kUnattended;
  lock.unlock();
  set_alarm(grace_);
  work();
  set_alarm({});

  lock.lock();
  if (state_ == State::kStandingIn) {
    state_ = State::kRecalled;
    uv_async_send(&recall_->async);
    handed_back_.wait(lock, [&] { return state_ == State::kIdle; });
  }
  state_ = State::kIdle;
}

// No delay turns it off.
void StandIn::set_alarm(Duration delay) const {
  const itimerspec when{.it_value = {.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns}};
  ::timerfd_settime(alarm_.get(), 0, &when, nullptr);
}

void StandIn::stand_by() {
  for (;;) {
    uint64_t rings = 0;
    std::ignore = ::read(alarm_.get(), &rings, sizeof rings);
    std::unique_lock lock(mutex_);
    if (state_ == State::kDismissed) return;
    if (state_ != State::kUnattended) continue;
    for (state_ = State::kStandingIn; state_ == State::kStandingIn;) {
      lock.unlock();
      uv_run(loop_, UV_RUN_DEFAULT);
      lock.lock();
    }
    state_ = State::kIdle;
    handed_back_.notify_one();
  }
}

}  // namespace pset
