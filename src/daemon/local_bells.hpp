// The bells that wake all of a node's processes. Linux lets only 500 programs' epolls watch one
// file through libpset's, so each bell serves a part of the connections.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "desk/types.hpp"
#include "local/greeting.hpp"

namespace pset {

class CommonBells {
 public:
  [[nodiscard]] Result<int> join(ConnectionId connection) {
    auto bell = std::ranges::find_if(
        bells_, [](const Bell& one) { return one.listeners.size() < kMostListeners; });
    if (bell == bells_.end()) {
      Result<Descriptor> file = create_bell();
      if (!file) return tl::unexpected(file.error());
      bell = bells_.insert(bell, {*std::move(file)});
    }
    bell->listeners.insert(connection);
    return bell->file.get();
  }
  void leave(ConnectionId connection) {
    for (Bell& bell : bells_) bell.listeners.erase(connection);
  }
  void ring() const {
    for (const Bell& bell : bells_) {
      if (!bell.listeners.empty()) ring_bell(bell.file.get());
    }
  }

 private:
  // Each may have five epolls, or one within another.
  static constexpr size_t kMostListeners = 100;

  struct Bell {
    Descriptor file;
    std::set<ConnectionId> listeners;
  };

  std::vector<Bell> bells_;
};

}  // namespace pset
