// The requests that wait for the coordinator, each let through once however often it is sent.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <unordered_map>

#include "directory/request.hpp"

namespace pset {

class Inbox {
 public:
  // So much of its room is not for users' changes. It holds two full batches.
  static constexpr size_t kKeptForAttaches = 4U << 20;

  // No entry after `floor` holds an outcome yet.
  explicit Inbox(Index floor) : floor_(floor) {}

  // Drops a request, or one of its followers, only if it is a repeat or might be one.
  void push(Request request);
  // In bytes. Bulk that finds none is left on the way up, and so slows its senders.
  [[nodiscard]] size_t room() const;
  [[nodiscard]] size_t size(Urgency kind) const {
    return waiting_[static_cast<size_t>(kind)].size();
  }
  // The comings and goings that wait, with their followers.
  [[nodiscard]] size_t crowd() const { return size(Urgency::kComingOrGoing) + followers_; }
  [[nodiscard]] bool has_forced_drain() const { return forced_drains_ != 0; }
  // Takes the oldest request of its kind, whose outcome will be in entry `index`.
  [[nodiscard]] Request pop(Urgency kind, Index index);
  [[nodiscard]] bool has_commits() const { return commits_ != 0; }
  // Moves the commits that `chosen` picks ahead of all other changes. Returns how many they are.
  [[nodiscard]] size_t advance_commits(const std::function<bool(const Keep&)>& chosen);
  // Forgets the node's waiting attaches as if they had been lost on the way.
  void drop_attaches(NodeId node);

 private:
  struct Answered {
    RequestId id;
    uint32_t count = 1;
    Index index;
  };

  [[nodiscard]] std::deque<Request>& queue(Urgency kind) {
    return waiting_[static_cast<size_t>(kind)];
  }

  void enqueue(Request request);
  // False if it was known.
  [[nodiscard]] bool learn(RequestId id);
  void forget(RequestId first, uint32_t count);

  std::array<std::deque<Request>, 3> waiting_;
  size_t waiting_bytes_ = 0;
  size_t followers_ = 0;
  size_t forced_drains_ = 0;
  size_t commits_ = 0;
  std::deque<Answered> answered_;  // every outcome in an entry after floor_, and maybe more
  // Those waiting and those answered: a bit for each, by the id's upper 58 bits.
  std::unordered_map<uint64_t, uint64_t> known_;
  Index floor_;
};

}  // namespace pset
