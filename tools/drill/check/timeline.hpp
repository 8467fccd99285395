// When each node and process was in trouble, worked out from a history's faults.
#pragma once

#include "check/periods.hpp"
#include "check/situation.hpp"

namespace pset::drill {

class Timeline {
 public:
  // Where a fault's exact times are unknown, each of these errs in the product's favour.
  struct Node {
    Periods dead;          // its daemon
    Periods failing_disk;  // full, or so slow that a sync takes half the node timeout
    Periods away;          // not working, or with no working majority among its neighbours
    // Its daemon is dead, loses over 20% of its packets, or lacks direct links to a working
    // majority.
    Periods cut_off;
    Periods unheard;  // cut off, or frozen
    Periods minority;
  };
  struct Slot {
    Periods dead;
    Periods frozen;
  };

  explicit Timeline(const History& history);

  [[nodiscard]] const Node& node(uint32_t node) const { return nodes_[node]; }
  [[nodiscard]] const Node& node_of(uint32_t slot) const { return nodes_[job_.node_of(slot)]; }
  [[nodiscard]] const Slot& slot(uint32_t slot) const { return slots_[slot]; }
  // Whether the slot's process is live and connected for all of that time.
  [[nodiscard]] bool is_connected(uint32_t slot, Nanos from, Nanos until) const;
  [[nodiscard]] bool has_majority(Nanos time) const { return has_majority(time, time); }
  [[nodiscard]] bool has_majority(Nanos from, Nanos until) const {
    return majority_.covers(from, until);
  }

 private:
  void add_troubles(const Situation& situation, Period period, const std::vector<bool>& connected,
                    uint32_t roster);

  const Job& job_;
  std::vector<Node> nodes_;
  std::vector<Slot> slots_;
  Periods majority_;
};

}  // namespace pset::drill
