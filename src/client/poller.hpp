// An epoll of edges, and the clocks that the library waits by.
#pragma once

#include <ctime>
#include <vector>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

[[nodiscard]] inline Time read_clock(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
}

class Poller {
 public:
  [[nodiscard]] static Result<Poller> create();
  [[nodiscard]] int descriptor() const { return epoll_.get(); }

  [[nodiscard]] Result<> add(int descriptor, const void* tag = nullptr);
  // Closing is not enough for a file that another process has open too.
  void remove(int descriptor);
  // The tags of some descriptors that became readable since the last call. It may return early.
  std::vector<const void*> wait(Time deadline);

 private:
  explicit Poller(Descriptor epoll) : epoll_(std::move(epoll)) {}
  Descriptor epoll_;
};

}  // namespace pset
