#include "client/wakers.hpp"

#include "local/greeting.hpp"

namespace pset {

Result<> Wakers::open(const Wakers* earlier) {
  Result<Descriptor> bell = create_bell();
  if (!bell) return tl::unexpected(bell.error());
  own_bell_ = std::move(*bell);
  if (earlier) {
    program_ = earlier->program_;
    exposed_ = earlier->exposed_;
  }
  for (std::shared_ptr<Poller>* slot : {&callers_, &program_}) {
    if (!*slot) {
      Result<Poller> poller = Poller::create();
      if (!poller) return tl::unexpected(poller.error());
      *slot = std::make_shared<Poller>(std::move(*poller));
    }
    if (auto added = (*slot)->add(own_bell_.get()); !added) return added;
  }
  return Timer::create().and_then(
      [&](Timer&& timer) { return program_->add(timer_.emplace(std::move(timer)).descriptor()); });
}

Result<> Wakers::listen_to(int bell) {
  bells_.push_back(bell);
  return callers_->add(bell).and_then([&] { return program_->add(bell); });
}

void Wakers::forget_bells() {
  for (const int bell : bells_) {
    callers_->remove(bell);
    program_->remove(bell);
  }
  bells_.clear();
}

void Wakers::nudge() const {
  if (polling_ || exposed_) ring_bell(own_bell_.get());
}

void Wakers::sleep(std::unique_lock<std::mutex>& lock, Time deadline) {
  if (polling_) {
    woken_.wait_until(lock, std::min(deadline, read_clock() + std::chrono::hours(1)));
    return;
  }
  polling_ = true;
  lock.unlock();
  callers_->wait(deadline);
  lock.lock();
  polling_ = false;
  woken_.notify_all();
}

int Wakers::expose() {
  if (!std::exchange(exposed_, true)) nudge();
  return program_->descriptor();
}

void Wakers::acknowledge() { program_->wait(Time()); }

void Wakers::set_timer(Time time) {
  if (std::exchange(timer_at_, time) != time) timer_->set(time);
}

}  // namespace pset
