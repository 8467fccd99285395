// Merges the arrivals of a few processes, those of one OS process or of one node, into one.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "directory/alarm.hpp"

namespace pset {

// A meeting can't hold before all of the local members have come, so waiting for them costs it
// nothing. A partial arrival goes out after kLinger only so that the missing can be named.
class Gatherings {
 public:
  static constexpr Duration kLinger = std::chrono::milliseconds(50);

  // Adds `process`, whatever the arrival's own list is.
  void add(Time now, const Arrival& arrival, ProcessId process);
  // Forgets the meetings that have held, or whose version is neither the current one nor foretold
  // for an entry after `applied`.
  void prune(const View& view, Index applied);
  void clear() { open_.clear(); }
  [[nodiscard]] bool empty() const { return open_.empty(); }
  [[nodiscard]] bool has(const SetName& set, uint64_t meeting) const {
    return open_.contains({set, meeting});
  }

  // The arrivals that have grown and should go out now. `locals` are those who might yet be added.
  // `alarm` may be null.
  [[nodiscard]] std::vector<Arrival> take_ready(Time now, const View& view, const Alarm* alarm,
                                                const std::set<ProcessId>& locals);
  // Makes every arrival ready, to be sent again.
  void repeat(Time now);
  [[nodiscard]] Time deadline() const;

 private:
  struct Gathering {
    std::vector<uint32_t> arrived;  // ids, sorted
    int64_t value = PSET_NO_VALUE;
    int64_t order = 0;
    Index foretold;
    bool informed = false;
    ProcessId awaited;  // a local member; every one below it has arrived
    Time send_at = kNever;

    [[nodiscard]] bool complete(const Guests& guests, const std::set<ProcessId>& locals);
  };

  std::map<std::pair<SetName, uint64_t>, Gathering> open_;
};

}  // namespace pset
