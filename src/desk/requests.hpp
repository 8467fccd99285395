// What processes ask that needs a quorum: changes, which are applied at most once, and 'latest'.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "desk/types.hpp"
#include "node/node.hpp"

namespace pset {

class DeskRequests {
 public:
  // How long a caller waits for a sign of a quorum: well over an election, and just under the
  // library's own limit, since only the desk knows whether a change has left the node. An attach is
  // never refused.
  static constexpr Duration kPatience = std::chrono::milliseconds(1400);
  // Changes are refused while so many bytes of requests wait here for their outcome.
  static constexpr size_t kMostBytes = size_t{4} << 20;

  explicit DeskRequests(Node& node) : node_(node) {}

  void submit(Time now, ConnectionId from, Submit submit, DeskReplies& replies);
  void withdraw(RequestId request);
  void ask_latest(Time now, ConnectionId from, uint64_t ask);
  void closed(ConnectionId connection);

  // Takes every applied entry, in order, and the processes that were here before it. Returns
  // the connections for whose requests it has an outcome.
  [[nodiscard]] std::vector<ConnectionId> absorb(const Applied& applied,
                                                 const std::set<ProcessId>& locals);
  // In place of the entries up to a snapshot.
  void skip_through(Index index);
  [[nodiscard]] Index seen() const { return seen_; }
  void confirm(Ticket ticket, DeskReplies& replies);

  void flush(Time now, DeskReplies& replies);
  [[nodiscard]] Time deadline() const;

 private:
  struct Pending {
    ConnectionId from;
    Submit submit;
    Time since;
    bool sent = false;
    bool reassured = false;   // the client has been sent an Underway
    Spell sent_in;            // 0 if it is to be sent again
    uint64_t sent_after = 0;  // so many outcomes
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

  using Pendings = std::map<RequestId, Pending>;

  [[nodiscard]] bool is_settled(Pending& pending);
  Pendings::iterator erase(Pendings::iterator item);
  [[nodiscard]] bool is_too_much(const Submit& submit) const;
  [[nodiscard]] bool is_due(const Pending& pending) const;
  [[nodiscard]] bool is_held_back(const Pending& pending) const;
  void gather_attaches(Time now);
  void flush_pending(Time now, DeskReplies& replies);
  void send(Time now, const std::vector<Pending*>& due);
  [[nodiscard]] Time probe_time(const Pending& pending) const;
  void flush_asks(Time now, DeskReplies& replies);
  [[nodiscard]] Time refusal_time(const Pending& pending) const;
  [[nodiscard]] Time refusal_time(Time since) const;

  Node& node_;
  Pendings pending_;
  size_t pending_bytes_ = 0;
  uint64_t outcomes_ = 0;  // that the log has shown while any request waited
  std::deque<Ask> asks_;   // oldest first
  Index seen_;             // no pending request has an outcome up to here
  Time proven_;            // a quorum answered an ask made at this time
  Time probed_{};
  size_t reads_left_ = 1;  // in this flush
  Time lost_touch_ = kNever;
  Time gathering_since_ = kNever;  // new attaches wait for their neighbours
  Time gathered_at_ = kNever;
  // While this spell lasts, only attaches that have been sent are pending, and they need no look.
  std::optional<Spell> at_rest_in_;
  bool slow_ = false;  // an ask had waited for long at the last flush
};

}  // namespace pset
