// Commands that ask for the job's end from another node, since their own daemon can't tell.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "node/node.hpp"
#include "wire/transport.hpp"

namespace pset {

// A command that is paused asks nothing, and may wake after all daemons have gone. So a follower's
// link is kept open, and the end is sent unasked: its kernel keeps that for it.
class Inquirers {
 public:
  void receive(Time now, Address from, const Inquiry& inquiry);
  // Call it after each flush, and no later than deadline().
  [[nodiscard]] std::vector<Send> step(Time now, const Node& node, const Transport& transport);
  [[nodiscard]] Time deadline() const { return inquirers_.empty() ? kNever : due_at_; }

  // When the job was last known to run, with no final status.
  [[nodiscard]] const std::optional<Time>& at_work_at() const { return at_work_at_; }

 private:
  struct Inquirer {
    Time began_by;  // an inquiry's delay makes it later than the truth, never earlier
    bool follows = false;
  };

  std::map<Address, Inquirer> inquirers_;
  std::optional<Time> at_work_at_;
  Time due_at_;
};

}  // namespace pset
