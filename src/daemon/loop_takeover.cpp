#include "daemon/loop_takeover.hpp"

namespace pset {

LoopTakeover::LoopTakeover(uv_loop_t* loop, Duration grace)
    : loop_(loop),
      grace_(grace),
      timer_(Timer::create().value()),
      recall_(make_handle(loop, this, uv_async_init,
                          [](uv_async_t* recall) { uv_stop(recall->loop); })) {
  thread_ = std::thread(&LoopTakeover::stand_by, this);
}

LoopTakeover::~LoopTakeover() {
  {
    const std::lock_guard lock(mutex_);
    state_ = State::kDismissed;
    timer_.set(Time());
  }
  thread_.join();
}

void LoopTakeover::cover(const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  state_ = State::kUnattended;
  lock.unlock();
  timer_.set(current_time() + grace_);
  work();
  timer_.set(kNever);

  lock.lock();
  if (state_ == State::kStandingIn) {
    state_ = State::kRecalled;
    uv_async_send(&recall_->async);
    handed_back_.wait(lock, [&] { return state_ == State::kIdle; });
  }
  state_ = State::kIdle;
}

void LoopTakeover::stand_by() {
  for (;;) {
    timer_.wait();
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
