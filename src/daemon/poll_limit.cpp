#include "daemon/poll_limit.hpp"

namespace pset {

PollLimit::PollLimit(uv_loop_t* loop)
    : timer_(Timer::create().value()),
      watch_(make_handle(loop, this, uv_poll_init, timer_.descriptor())),
      hurry_(make_handle(loop, this, uv_idle_init)) {
  uv_poll_start(&watch_->poll, UV_READABLE, [](uv_poll_t*, int, int) {});
}

void PollLimit::set(Time now, Time deadline) {
  if (deadline <= now) {
    uv_idle_start(&hurry_->idle, [](uv_idle_t*) {});
    return;
  }
  uv_idle_stop(&hurry_->idle);
  // While over half of the wait is left, the next wake-up will most likely come before the timer.
  if (timer_at_ <= deadline && timer_at_ - now > (deadline - now) / 2) return;
  timer_at_ = deadline;
  timer_.set(deadline);
}

}  // namespace pset
