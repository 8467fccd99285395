// Work that libpmix's thread leaves to ours.
#pragma once

#include <sys/eventfd.h>

#include <mutex>

#include "base/descriptor.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class TaskQueue {
 public:
  // From any thread.
  void add(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    waiting_.push_back(std::move(task));
    eventfd_write(bell_.get(), 1);
  }

  void watch(Poller& poller) {
    poller.add(bell_.get(), [this] {
      std::unique_lock lock(mutex_);
      eventfd_t rings = 0;
      eventfd_read(bell_.get(), &rings);
      const auto due = std::exchange(waiting_, {});
      lock.unlock();
      for (const auto& task : due) task();
    });
  }

 private:
  std::mutex mutex_;
  std::vector<std::function<void()>> waiting_;
  Descriptor bell_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
};

}  // namespace pset::launch
