// The requests that wait for the coordinator, each let through once however often it is sent.
#pragma once

#include <deque>
#include <unordered_set>

#include "directory/request.hpp"

namespace pset {

[[nodiscard]] bool is_coming_or_going(const Request& request);

class Inbox {
 public:
  // No entry after `floor` holds an outcome yet.
  explicit Inbox(Index floor) : floor_(floor) {}

  // Drops a request that is a repeat, or might be one, or finds no room. Its sender will try again.
  // A DeclareDead goes to the front, and always finds room.
  void push(Request request);
  [[nodiscard]] size_t room() const;
  // Null if there is none.
  [[nodiscard]] const Request* front() const;
  [[nodiscard]] size_t size() const { return waiting_.size(); }
  [[nodiscard]] size_t comings_and_goings() const { return comings_and_goings_; }
  // Takes the oldest request, whose outcome will be in entry `index`.
  [[nodiscard]] Request pop(Index index);
  // Forgets some nodes' waiting attaches as if they had been lost on the way.
  void drop_attaches(NodeId node);

 private:
  struct Waiting {
    Request request;
    size_t bytes = 0;
  };
  struct Answered {
    RequestId id;
    Index index;
  };

  std::deque<Waiting> waiting_;
  size_t waiting_bytes_ = 0;
  size_t comings_and_goings_ = 0;
  std::deque<Answered> answered_;        // every outcome in an entry after floor_, and maybe more
  std::unordered_set<RequestId> known_;  // those waiting and those answered
  Index floor_;
};

}  // namespace pset
