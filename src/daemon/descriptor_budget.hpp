// How many local connections a daemon can afford. The rest of its descriptors are for its links,
// its probes and its disk, without which it would drop out of the job or make others seem dead.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <set>

#include "desk/desk.hpp"

namespace pset {

struct DescriptorBudget {
  size_t limit = 0;        // of descriptors
  size_t members = 0;      // connections whose processes are in the job
  size_t connections = 0;  // with observers, and one for turning others away

  // An operator can change the limit at any time.
  [[nodiscard]] static DescriptorBudget current() {
    constexpr size_t kInAConnection = 3;
    rlimit files{RLIM_INFINITY, RLIM_INFINITY};
    ::getrlimit(RLIMIT_NOFILE, &files);
    const size_t limit = files.rlim_cur;
    const size_t reserve = std::clamp<size_t>(limit / 4, 48, 2048);
    const size_t connections =
        std::max<size_t>((limit - std::min(limit, reserve)) / kInAConnection, 4);
    return {limit, connections - std::max<size_t>(connections / 16, 3), connections};
  }
};

// Who has those connections. `absent` counts this node's live processes that have none. Each
// keeps a place, since it will come back to a restarted daemon.
class ConnectionQuota {
 public:
  // These two are false if the connection must be turned away.
  bool greet(ConnectionId id, bool returning, size_t absent, const DescriptorBudget& budget) {
    if (!returning && greeted_.size() + kept(absent, budget) + 1 >= budget.connections)
      return false;
    greeted_.insert(id);
    return true;
  }
  bool attach(ConnectionId id, size_t absent, const DescriptorBudget& budget) {
    const bool full = members_.size() + kept(absent, budget) >= budget.members;
    if (full && !members_.contains(id)) return false;
    claim(id);
    return true;
  }
  void claim(ConnectionId id) {
    if (greeted_.contains(id)) members_.insert(id);
  }
  [[nodiscard]] bool has_member(ConnectionId id) const { return members_.contains(id); }
  void closed(ConnectionId id) {
    greeted_.erase(id);
    members_.erase(id);
  }

 private:
  [[nodiscard]] size_t kept(size_t absent, const DescriptorBudget& budget) const {
    return std::min(absent, budget.members - std::min(budget.members, members_.size()));
  }

  std::set<ConnectionId> greeted_;
  std::set<ConnectionId> members_;
};

}  // namespace pset
