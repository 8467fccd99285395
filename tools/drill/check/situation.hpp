// Which daemons can reach which, while certain faults are in force.
#pragma once

#include <functional>

#include "history/history.hpp"

namespace pset::drill {

// Promise 4: every connected process has caught up by then.
constexpr Nanos kCatchUpLimit = std::chrono::seconds(10);

class Situation {
 public:
  struct Node {
    bool joined = true;
    bool dead = false;
    bool frozen = false;
    bool full_disk = false;
    Nanos sync_delay{};
    double loss = 0;

    [[nodiscard]] bool runs() const { return joined && !dead && !frozen; }
    // It loses over 1% of its packets.
    [[nodiscard]] bool is_lossy() const { return loss > 0.01 + 1e-9; }
    // More than the promises allow for.
    [[nodiscard]] bool loses_too_much() const { return loss > 0.2 + 1e-9; }
  };

  Situation(const Job& job, const std::vector<const Fault*>& faults);

  [[nodiscard]] const Node& node(uint32_t node) const { return nodes_[node]; }
  // It runs, and neither its disk nor its network is too bad for it to take part.
  [[nodiscard]] bool works(uint32_t node) const;

  // For each node, with how many that count it exchanges packets directly, itself included.
  [[nodiscard]] std::vector<uint32_t> count_neighbours(
      const std::function<bool(uint32_t)>& counts) const;
  // For each node: it works, and so do a majority of the joined nodes among its neighbours.
  [[nodiscard]] std::vector<bool> reaches_majority() const;
  // For each node: it runs, and no path of running nodes joins it both ways to a majority of any
  // roster that the job may have.
  [[nodiscard]] std::vector<bool> in_minority() const;

 private:
  void note(const Fault& fault);
  void divide(const std::vector<const Fault*>& cuts);

  const Job& job_;
  std::vector<Node> nodes_;
  // Nodes that all cuts treat alike are of one side.
  std::vector<uint32_t> side_;
  std::vector<std::vector<bool>> hears_;  // [to][from], by side
};

}  // namespace pset::drill
