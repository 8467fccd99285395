// One turn of the launcher's event loop.
#pragma once

#include <poll.h>

#include <functional>
#include <vector>

#include "base/ids.hpp"

namespace pset::launch {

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
