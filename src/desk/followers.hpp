// Decides which clients the news of one flush must wake. All of them can read all news, so one that
// sleeps through an entry applies it at its next call or heartbeat.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "desk/types.hpp"
#include "directory/alarm.hpp"

namespace pset {

class Followers {
 public:
  void follow(ConnectionId connection, Follow follow);
  void closed(ConnectionId connection) { followed_.erase(connection); }

  // `locals` are the processes that lived on this node before the entry.
  void note(const Batch& batch, const std::set<ProcessId>& locals);
  void note(const Alarm& alarm);
  void wake(ConnectionId connection);
  void wake_all() { wakes_all_ = true; }

  // Whether what has been noted since the last clear() must wake the connection.
  [[nodiscard]] bool must_wake(ConnectionId connection) const;
  [[nodiscard]] bool must_wake_all() const {
    return wakes_all_ || (has_news_ && followed_.empty());
  }
  [[nodiscard]] bool must_wake_any() const { return wakes_all_ || has_news_ || !woken_.empty(); }
  [[nodiscard]] bool empty() const { return followed_.empty(); }
  void clear();

 private:
  // A connection that is not listed here follows everything.
  std::map<ConnectionId, std::vector<std::string>> followed_;
  std::vector<std::string> named_;  // by the news
  std::set<ConnectionId> woken_;
  bool has_news_ = false;
  bool wakes_all_ = false;
};

}  // namespace pset
