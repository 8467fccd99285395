// What processes ask that needs a quorum: changes, which are applied at most once, and 'latest'.
#pragma once

#include <deque>
#include <map>

#include "node/desk_types.hpp"
#include "node/node.hpp"

namespace pset {

class DeskRequests {
 public:
  // How long a caller waits for a sign of a quorum: well over an election, and just under the
  // library's own limit, since only the desk knows whether a change has left the node. An attach is
  // never refused.
  static constexpr Duration kPatience = std::chrono::milliseconds(1400);

  explicit DeskRequests(Node& node) : node_(node) {}

  void submit(Time now, ConnectionId from, const Submit& submit);
  void withdraw(RequestId request) { pending_.erase(request); }
  void ask_latest(Time now, ConnectionId from, uint64_t ask);
  void closed(ConnectionId connection);

  // Takes every applied entry, in order.
  void absorb(Time now, const Applied& applied);
  // Of the last of them.
  [[nodiscard]] Term term() const { return term_; }
  void confirm(Ticket ticket, DeskReplies& replies);
  void hurry(Time now);

  void flush(Time now, DeskReplies& replies);
  [[nodiscard]] Time deadline() const;

 private:
  struct Pending {
    ConnectionId from;
    Submit submit;
    Time since;
    bool sent = false;
    Repeater repeater;
    Time resting_until{};  // an attach is not repeated before
    // The entries that may hold an earlier attempt's outcome, unknown to the client. Nothing is
    // sent until they have been read.
    Index read_through;
    Index came_at;
  };
  struct Ask {
    ConnectionId from;  // 0 for the desk's own probe
    uint64_t number = 0;
    Time since;
    Ticket ticket;  // 0 until the next flush
  };

  [[nodiscard]] bool is_settled(Pending& pending);
  // True if it is to be sent now.
  [[nodiscard]] bool take_turn(Time now, Pending& pending);
  void flush_asks(Time now, DeskReplies& replies);
  [[nodiscard]] Time refusal_time(const Pending& pending) const;
  [[nodiscard]] Time refusal_time(Time since) const;

  Node& node_;
  std::map<RequestId, Pending> pending_;
  std::deque<Ask> asks_;  // oldest first
  Term term_;             // of the entry at `seen_`
  Index seen_;            // no pending request has an outcome up to here
  Time proven_;           // a quorum answered an ask made at this time
  Time lost_touch_ = kNever;
};

}  // namespace pset
