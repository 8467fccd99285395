// What the replicated log holds.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bitmap.hpp"
#include "base/codec.hpp"
#include "base/ids.hpp"

namespace pset {

// The same on every daemon: `pset init` puts them in the first entry.
struct Settings {
  Duration node_timeout = std::chrono::seconds(1);
  Duration process_timeout = std::chrono::seconds(5);
  Duration election_timeout = usual_election_timeout(node_timeout);
  Duration burst_quiet = std::chrono::milliseconds(300);  // 0 publishes each death at once
  Duration burst_limit = std::chrono::seconds(3);
  uint32_t fanout = 16;
  Duration retire_after = std::chrono::minutes(10);  // a silent node's seat may then expire
  // For how long a node may stay out of reach after an outage has ended: see base/arp.hpp. The
  // job's founder chooses it if the user has not. Logs from before format 7 lack it.
  std::optional<Duration> arp_wait;
  int64_t ends_at = 0;  // when the allocation ends, in seconds since 1970; 0 if that is unknown

  // Short enough that an outage within the ride-through is mended within the node timeout.
  [[nodiscard]] static constexpr Duration longest_election_timeout(Duration node_timeout) {
    return node_timeout / 5 * 2;
  }
  [[nodiscard]] static constexpr Duration usual_election_timeout(Duration node_timeout) {
    return std::min<Duration>(std::chrono::milliseconds(400),
                              longest_election_timeout(node_timeout));
  }
  // Names the first setting that is out of range.
  [[nodiscard]] Result<> check() const;
  [[nodiscard]] bool valid() const { return check().has_value(); }
  [[nodiscard]] Duration beat_interval() const { return election_timeout / 4; }
  // Beats that came faster than they are answered would only queue.
  [[nodiscard]] Duration beat_gap(Duration round_trip) const {
    return std::clamp(round_trip, beat_interval(), 2 * beat_interval());
  }
  // An outage this long evicts nobody.
  [[nodiscard]] Duration ride_through() const { return node_timeout / 2; }
  // Every wait that must outlast an outage must outlast ARP's retry too.
  [[nodiscard]] Duration with_arp(Duration wait) const {
    return wait + arp_wait.value_or(Duration());
  }
  // What an outage within the ride-through can look like to others.
  [[nodiscard]] Duration longest_silence() const { return with_arp(ride_through()); }
  // Processes are out of touch once their node has heard no majority for so long.
  [[nodiscard]] Duration touch_span() const { return with_arp(node_timeout); }
  // Ranks run for at most so long after the last beat at which their node was heard. That outlasts
  // the coordinator's outage and an election. A lost node's stop sooner: node/lease_lengths.hpp.
  [[nodiscard]] Duration lease() const { return with_arp(3 * ride_through()); }
  // Later ranks wait for this: 200 ms more, and some for signals to land and for clocks' drift.
  [[nodiscard]] Duration lease_with_margin() const {
    return lease() + std::chrono::milliseconds(250) + lease() / 1000;
  }
  // A beat or its reply that is this late is reason to probe.
  [[nodiscard]] Duration doubt_delay() const { return beat_interval() / 4; }
  PSET_FIELDS(node_timeout, process_timeout, election_timeout, burst_quiet, burst_limit, fanout,
              retire_after, arp_wait, ends_at)
};

struct Host {
  Address address;
  std::string name;
  std::string rack;  // empty if unknown
  PSET_FIELDS(address, name, rack)
};

// A new seat. Seats are numbered in the order in which the log adds them.
struct NewSeat {
  Host host;
  Incarnation incarnation;  // 0 if its daemon was absent from `pset init`
  PSET_FIELDS(host, incarnation)
};

// From this entry on, only this incarnation of the seat's daemon counts.
struct Admission {
  NodeId node;
  Incarnation incarnation;
  [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
  PSET_FIELDS(node, incarnation)
};

struct RosterChange {
  std::vector<NewSeat> added;
  std::vector<NodeId> retired;
  std::vector<Admission> admitted;
  Bitmap absent;    // become absent
  Bitmap returned;  // are no longer absent, and have not restarted
  Bitmap expired;   // are retired by the job itself
  // The retired use up later joins too. Entries from before log format 5 lack it.
  bool on_credit = false;
  PSET_FIELDS(added, retired, admitted, absent, returned, expired, on_credit)
};

struct Genesis {
  JobId job;
  Settings settings;
  Duration began{};  // its entry's time; 0 before format 7
  PSET_FIELDS(job, settings, began)
};

struct Entry {
  Term term;
  Index committed;                 // the commit index when this entry was made
  Duration time{};                 // since the Unix epoch, by its coordinator's clock
  std::optional<Genesis> genesis;  // in entry 1 only
  std::shared_ptr<const RosterChange> roster;
  std::string batch;                  // an encoded directory Batch
  std::optional<std::string> stages;  // of recent repairs: see directory/repair_stages.hpp
  PSET_FIELDS(term, committed, time, genesis, roster, batch, stages)
};
using EntryPointer = std::shared_ptr<const Entry>;

// Roughly what it takes in memory.
[[nodiscard]] size_t weight_of(const Entry& entry);

}  // namespace pset
