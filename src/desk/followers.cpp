#include "desk/followers.hpp"

#include <algorithm>

#include "directory/scope.hpp"

namespace pset {

// An entry about a name that it adds may have come while the message was on its way. So the client
// is woken once, and looks.
void Followers::follow(ConnectionId connection, Follow follow) {
  woken_.insert(connection);
  if (follow.names.empty()) return closed(connection);
  std::ranges::sort(follow.names);
  followed_[connection] = std::move(follow.names);
}

void Followers::note(const Batch& batch, const std::set<ProcessId>& locals) {
  has_news_ = true;
  if (followed_.empty()) return;
  const auto is_local = [&](const Departed& departed) { return !departed.among(locals).empty(); };
  for (const Change& change : batch.changes) {
    if (!is_confined(change)) return wake_all();
    if (std::ranges::any_of(change.departed, is_local)) return wake_all();
    for (const SetChange& next : change.sets) named_.push_back(next.set.name);
    for (const Met& met : change.met) named_.push_back(met.set.name);
  }
}

void Followers::note(const Alarm& alarm) {
  has_news_ = true;
  if (followed_.empty()) return;
  for (const Alarm::Doomed& doomed : alarm.sets) named_.push_back(doomed.set.name);
}

void Followers::wake(ConnectionId connection) {
  if (followed_.contains(connection)) woken_.insert(connection);
}

bool Followers::must_wake(ConnectionId connection) const {
  if (wakes_all_ || woken_.contains(connection)) return true;
  const auto names = followed_.find(connection);
  if (names == followed_.end()) return has_news_;
  return std::ranges::any_of(named_, [&](const std::string& name) {
    return std::ranges::binary_search(names->second, name);
  });
}

void Followers::clear() {
  named_.clear();
  woken_.clear();
  has_news_ = wakes_all_ = false;
}

}  // namespace pset
