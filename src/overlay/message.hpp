// What daemons send each other.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "agreement/catch_up.hpp"
#include "agreement/quorum.hpp"
#include "agreement/roster_requests.hpp"
#include "detector/testimony.hpp"

namespace pset {

// The seats whose ring keys are from `begin` up to, but not including, `end`.
struct Arc {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] bool holds(uint32_t key) const { return key >= begin && key < end; }
  bool operator==(const Arc&) const = default;
  [[nodiscard]] bool valid() const { return begin <= end && end <= uint64_t{1} << 32; }
  PSET_FIELDS(begin, end)
};
constexpr Arc kWholeRing{0, uint64_t{1} << 32};

// Answer this wave, and see that it reaches the rest of `arc`. An observer sends an empty arc.
struct Down {
  WavePointer wave;
  Arc arc;
  uint64_t route = 0;  // a digest of the way from the origin
  [[nodiscard]] bool valid() const { return wave != nullptr; }
  PSET_FIELDS(wave, arc, route)
};

struct Up {
  WaveId wave;
  Tally tally;
  bool complete = false;  // no more is expected from this part of the tree
  bool orphan = false;    // only observers reach the sender, so they should go on
  PSET_FIELDS(wave, tally, complete, orphan)
};

// Looks for a relay to take over an arc.
struct Ping {};
struct Pong {};

// An ask for 'latest', on behalf of every ask that its sender had when it took the ticket.
struct Ask {
  Incarnation asker;
  Ticket ticket;
  bool last = false;  // a hint: its sender expects no more asks, so none need be waited for
  PSET_FIELDS(asker, ticket, last)
};

struct AskAnswer {
  Ask ask;
  Index index;
  PSET_FIELDS(ask, index)
};

// Everything bound for the coordinator, merged on the way.
struct Upward {
  std::vector<Request> requests;
  std::vector<Arrival> arrivals;
  std::vector<Death> deaths;
  RosterRequests roster;
  std::optional<Ask> ask;
  uint8_t hops = 0;     // the most links that any part of it has crossed
  bool urgent = false;  // its arrivals are too few to be worth merging
  PSET_FIELDS(requests, arrivals, deaths, roster, ask, hops, urgent)
};

using Body = std::variant<Down, Up, Ping, Pong, Upward, AskAnswer, Pull, Pulled, Testimonies>;

struct Message {
  JobId job;  // 0 from a daemon that has no log yet
  Body body;
  // An absent body is a Down that the decoder never saw.
  [[nodiscard]] bool valid() const {
    const Down* down = std::get_if<Down>(&body);
    return down == nullptr || down->valid();
  }
  PSET_FIELDS(job, body)
};

struct Send {
  Address to;
  Message message;
};

// Messages that wait for the node's next flush.
class Outbox {
 public:
  void send(Address to, Body body) { sends_.push_back({to, {JobId(), std::move(body)}}); }

  [[nodiscard]] std::vector<Send> take(JobId job) {
    for (Send& send : sends_) send.message.job = job;
    return std::exchange(sends_, {});
  }

 private:
  std::vector<Send> sends_;
};

}  // namespace pset
