// The desk's part in meetings: this node's arrivals, standing offers and renewals, merged.
#pragma once

#include <map>
#include <set>

#include "directory/gatherings.hpp"
#include "node/node.hpp"

namespace pset {

class DeskMeetings {
 public:
  explicit DeskMeetings(Node& node) : node_(node) {}

  // `locals` are the live processes of this node. Only they can arrive here.
  void arrive(Time now, const Arrival& arrival, const std::set<ProcessId>& locals);
  void renew(Time now, const SetName& set);
  // Forgets what the directory has settled.
  void prune();

  void flush(Time now, const std::set<ProcessId>& locals);
  [[nodiscard]] Time deadline() const;
  [[nodiscard]] bool empty() const { return gatherings_.empty() && offered_.empty(); }
  // The coordinator's last word on each meeting that somebody here waits at. One beat may not tell
  // of all.
  [[nodiscard]] std::vector<StuckMeeting> stuck();

 private:
  // For what clients repeat by themselves.
  void pass_on(Time now, Arrival word, const std::set<ProcessId>& locals);
  void send_offers(Time now, const std::set<ProcessId>& locals);
  void excuse(Time now, const std::set<ProcessId>& locals);
  void send_renewal(Time now, const SetName& set);
  [[nodiscard]] bool is_open(const Arrival& arrival) const;
  [[nodiscard]] bool is_current(const SetName& set) const;

  Node& node_;
  Gatherings gatherings_;
  std::map<std::string, StuckMeeting> stuck_;
  std::set<SetName> renewals_;
  std::map<ProcessId, std::string> offers_;
  std::set<ProcessId> unsent_offers_;
  std::set<std::string> offered_;  // the names that any offer here has been for
  Time next_excuse_;
  Spell spell_;  // in which the node was given all that has been sent
};

}  // namespace pset
