// Which nodes a meeting waits for.
#pragma once

#include <functional>

#include "directory/alarm.hpp"
#include "directory/directory.hpp"
#include "directory/id_set.hpp"

namespace pset {

// A relay asks about the nodes below it until one has a guest, so a small set would have it look up
// every process of its subtree. Once a node has had none, this goes by words of ids instead.
class GuestNodes {
 public:
  // `directory` must outlive it.
  explicit GuestNodes(const Directory& directory) : directory_(directory) {}

  // Whether a node has any of Guests::of() that version; empty if that gives nothing. The test is
  // valid until the next call, or a change of the directory or the alarm.
  [[nodiscard]] std::function<bool(NodeId)> test_for(const SetName& version, const Alarm* alarm);

 private:
  void add_joining(const Alarm* alarm);
  [[nodiscard]] bool has_any(NodeId node, const Guests& guests, bool listed) const;

  const Directory& directory_;
  SetPointer listed_;
  IdSet candidates_;  // its members, and the spares that alarms have named for it
};

}  // namespace pset
