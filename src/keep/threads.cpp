#include "keep/threads.hpp"

#include <poll.h>
#include <sys/eventfd.h>

namespace pset::keep {

constexpr std::chrono::milliseconds kPause{100};

Threads::Threads() : stop_(eventfd(0, EFD_CLOEXEC)) {}

// A thread that is ending may still start another.
void Threads::join() {
  stop();
  const auto take_all = [this] {
    const std::lock_guard lock(mutex_);
    return std::exchange(threads_, {});
  };
  while (!take_all().empty()) continue;
}

bool Threads::reap() {
  const std::lock_guard lock(mutex_);
  threads_.remove_if([](std::future<void>& thread) {
    if (thread.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    thread.get();
    return true;
  });
  return threads_.empty();
}

void Threads::stop() const { eventfd_write(stop_.get(), 1); }

bool Threads::pause() const {
  pollfd stopped{stop_.get(), POLLIN};
  return poll(&stopped, 1, kPause.count()) <= 0;
}

}  // namespace pset::keep
