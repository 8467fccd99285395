// What daemons send each other.
#pragma once

#include <algorithm>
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

// A stretch of time in touch with one term's coordinator. 0 before the first.
using Spell = Tagged<struct SpellTag, uint64_t>;

// What has become of the parcels that a child has sent up, by their numbers.
struct Receipt {
  std::vector<uint64_t> kept;       // they are here, or further up
  std::vector<uint64_t> delivered;  // the coordinator has taken them

  [[nodiscard]] bool keeps(uint64_t number) const { return std::ranges::count(kept, number) != 0; }
  [[nodiscard]] bool has_delivered(uint64_t number) const {
    return std::ranges::count(delivered, number) != 0;
  }
  PSET_FIELDS(kept, delivered)
};

// Answer this wave, and see that it reaches the rest of `arc`. An observer sends an empty arc.
struct Down {
  WavePointer wave;
  Arc arc;
  std::optional<Receipt> receipt;
  bool entry_follows = false;  // the sender's next entry is on its way to it
  [[nodiscard]] bool valid() const { return wave != nullptr; }
  PSET_FIELDS(wave, arc, receipt, entry_follows)
};

struct Up {
  WaveId wave;
  Tally tally;
  bool complete = false;  // no more is expected from this part of the tree
  bool orphan = false;    // only observers reach the sender, so they should go on
  bool stuck = false;     // the sender gets no entries, so it relays nothing
  bool filling = false;   // the sender has no log, and so knows no seat, but one is arriving
  Index commit;           // the sender's own
  Index pulls_from;       // see CatchUp::pulls_from()
  PSET_FIELDS(wave, tally, complete, orphan, stuck, filling, commit, pulls_from)
};

// Looks for a relay to take over an arc.
struct Ping {
  bool orphan = false;  // its sender gets no beats, and asks for them
  PSET_FIELDS(orphan)
};
struct Pong {
  bool has_beat = false;  // its sender has missed none lately
  std::optional<int32_t>
      ended;  // the job's status, in place of an answer to an empty daemon's pull
  PSET_FIELDS(has_beat, ended)
};

// Goes from path[0] along the path and back, so that its round trip can be timed: see Checkup.
// Like an Extension, it is no sign of life.
struct Echo {
  std::vector<NodeId> path;
  Duration sent{};  // by the clock of path[0]
  // On the way back: how long the daemon at the path's end has worked since its start.
  std::optional<Duration> worked;

  [[nodiscard]] bool valid() const {
    return is_clock_reading(sent) && is_clock_reading(worked.value_or(Duration()));
  }
  PSET_FIELDS(path, sent, worked)
};

// An ask for 'latest', on behalf of every ask that its sender had when it took the ticket.
struct Ask {
  Incarnation asker;
  Ticket ticket;
  bool last = false;     // a hint: its sender expects no more asks, so none need be waited for
  uint32_t readers = 0;  // how many of those asks are new, and have a caller who waits for them
  PSET_FIELDS(asker, ticket, last, readers)
};

struct AskAnswer {
  Ask ask;
  Index index;
  PSET_FIELDS(ask, index)
};

// A parcel for the coordinator, merged on the way. It has either bulk, which is attaches and users'
// changes, or else anything but those.
struct Upward {
  std::vector<Request> requests;
  std::vector<Arrival> arrivals;
  std::vector<Death> deaths;
  RosterRequests roster;
  std::optional<Ask> ask;
  uint8_t hops = 0;       // the most links that any part of it has crossed
  bool urgent = false;    // its arrivals are too few to be worth merging
  uint64_t number = 0;    // for its receipt; 0 if it has only an ask
  bool pressing = false;  // a window on its way is over half full
  Term term;              // that its sender follows
  Index hurry;            // an Alarm's entry, which a process waits to see. It needs no receipt

  [[nodiscard]] bool is_bulk() const;
  // About the bytes that it takes in memory. An ask has none.
  [[nodiscard]] size_t weight() const;
  PSET_FIELDS(requests, arrivals, deaths, roster, ask, hops, urgent, number, pressing, term, hurry)
};

// Asks a peer to extend the sender's lease, or answers that: see LeaseExtensions. It is no sign of
// life, or a node that hears nobody could put its own verdict off.
struct Extension {
  Incarnation asker;
  Duration asked_at{};  // by the asker's clock
  Duration length{};    // from then on; 0 in an ask
  Index needs;          // the last entry that has ousted any slots, which the asker must have
  Duration narrow{};    // the part of `length` for which this answer alone is enough
  NodeId giver{};

  [[nodiscard]] bool valid() const {
    return is_clock_reading(asked_at) && is_clock_reading(length) && is_clock_reading(narrow);
  }
  PSET_FIELDS(asker, asked_at, length, needs, narrow, giver)
};

using Body = std::variant<Down, Up, Ping, Pong, Upward, AskAnswer, Pull, Pulled, Testimonies,
                          Receipt, Extension, Echo>;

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

// Nothing if the message must not wait behind long ones.
[[nodiscard]] std::optional<Topic> topic_of(const Message& message);

// Its sender has the committed entries through this one, as far as the message says.
[[nodiscard]] Index commit_of(const Message& message);

struct Send {
  Address to;
  Message message;
};

// Messages that wait for the node's next flush.
class Outbox {
 public:
  void send(Address to, Body body) { sends_.push_back({to, {JobId(), std::move(body)}}); }

  // A wave that is about to go there and will not be long in coming, or null.
  [[nodiscard]] Down* find_down(Address to);

  [[nodiscard]] std::vector<Send> take(JobId job) {
    for (Send& send : sends_) send.message.job = job;
    return std::exchange(sends_, {});
  }

 private:
  std::vector<Send> sends_;
};

}  // namespace pset
