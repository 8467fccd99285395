// Threads that are told to stop together. Any thread may call any method.
#pragma once

#include <future>
#include <list>
#include <mutex>

#include "base/descriptor.hpp"

namespace pset::keep {

// Make it the last member of its owner, since destroying it stops the threads and waits for them.
class Threads {
 public:
  Threads();
  Threads(const Threads&) = delete;
  Threads& operator=(const Threads&) = delete;
  ~Threads() { join(); }

  template <class Work>
  void spawn(Work work) {
    const std::lock_guard lock(mutex_);
    threads_.push_back(std::async(std::launch::async, std::move(work)));
  }
  // Clears up after those that have ended, and throws what they have thrown. True if none is left.
  bool reap();

  void stop() const;
  // Stops them, and waits for them.
  void join();
  // It is readable after stop(). Negative if none could be made.
  [[nodiscard]] int stop_descriptor() const { return stop_.get(); }
  // Between two tries. False after stop().
  [[nodiscard]] bool pause() const;

 private:
  Descriptor stop_;
  std::mutex mutex_;
  std::list<std::future<void>> threads_;
};

}  // namespace pset::keep
