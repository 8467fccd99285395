// Many descriptors behind one, so that a turn of the event loop costs nothing for the quiet ones.
#pragma once

#include <poll.h>
#include <sys/epoll.h>
#include <array>
#include <functional>
#include <vector>
#include "base/descriptor.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace pset::launch {

class ReadySet {
 public:
  // It is readable while any of them is.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }

  // It stays in the set until it is closed.
  [[nodiscard]] Result<> add(int descriptor, size_t tag) {
    epoll_event event{EPOLLIN, {.u64 = tag}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0) return {};
    return fail_errno("watch a socket");
  }

  // Calls `visit(size_t tag)` for some that are readable. False if none is.
  template <class Visit>
  bool visit_ready(Visit visit) const {
    std::array<epoll_event, 64> events{};
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int position = 0; position < count; ++position) visit(size_t{events[position].data.u64});
    return count > 0;
  }

 private:
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
};

// One turn of the launcher's event loop.
class Poller {
 public:
  // A negative descriptor is ignored.
  void add(int descriptor, std::function<void()> on_ready, bool also_writing = false) {
    watched_.push_back({descriptor, static_cast<int16_t>(POLLIN | (also_writing ? POLLOUT : 0))});
    handlers_.push_back(std::move(on_ready));
  }

  // Waits until any is ready, and calls the handler of each that is.
  void run(Duration limit) {
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(std::max(limit, Duration()));
    if (poll(watched_.data(), watched_.size(), static_cast<int>(wait.count())) <= 0) return;
    for (size_t position = 0; position < watched_.size(); ++position) {
      if (watched_[position].revents != 0) handlers_[position]();
    }
  }

 private:
  std::vector<pollfd> watched_;
  std::vector<std::function<void()>> handlers_;
};

}  // namespace pset::launch
