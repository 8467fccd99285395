// When each node and process was in trouble, worked out from a history's faults.
#pragma once

#include <map>

#include "check/situation.hpp"

namespace pset::drill {

struct Period {
  Nanos from{};
  Nanos until{};
};

// Periods in order of time, apart from each other.
class Periods {
 public:
  // It must begin no earlier than those added before.
  void add(Period period);

  [[nodiscard]] bool touches(Nanos from, Nanos until) const;
  [[nodiscard]] bool covers(Nanos from, Nanos until) const;
  // The last that began by `time`.
  [[nodiscard]] std::optional<Period> last_by(Nanos time) const;
  [[nodiscard]] const std::vector<Period>& all() const { return periods_; }

 private:
  std::vector<Period> periods_;
};

class Timeline {
 public:
  // Where a fault's exact times are unknown, each of these errs in the product's favour.
  struct Node {
    Periods dead;          // its daemon
    Periods failing_disk;  // full, or so slow that a sync takes half the node timeout
    Periods away;          // not working, or with no working majority among its neighbours
    Periods unheard;       // away, or losing over 1% of its packets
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
  [[nodiscard]] bool has_majority(Nanos time) const { return majority_.covers(time, time); }

 private:
  // The quorum rule's memory: which daemons have a seat, and which of them count.
  struct Standing {
    std::vector<bool> seated;
    std::vector<bool> good;
    std::vector<bool> readable;
    std::vector<Nanos> connected_since;
    std::multimap<Nanos, uint32_t> wipes;  // of nodes' disks, still to come

    const History& history;

    void advance_to(Nanos time);
    // Whether a 'latest' succeeded within the period, which takes a majority of readable logs.
    [[nodiscard]] bool was_served(Period period) const;
  };

  [[nodiscard]] std::vector<bool> find_connected(const Situation& situation, Period period,
                                                 Standing& standing) const;
  void add_troubles(const Situation& situation, Period period, Standing& standing);

  const Job& job_;
  std::vector<Node> nodes_;
  std::vector<Slot> slots_;
  Periods majority_;
};

}  // namespace pset::drill
