// The bound on lost disks within which the promises hold: the empty and old disks together are
// fewer than half of every roster that the job has had.
#pragma once

#include <set>

#include "sim/cluster.hpp"

namespace pset::sim {

class DiskBound {
 public:
  explicit DiskBound(Cluster& cluster) : cluster_(cluster) {}

  [[nodiscard]] bool allows_loss(Machine machine) const { return holds(machine, leaving_); }
  // Counts the machines as leaving from now on, if the bound allows that: nobody can tell whether
  // or when a request to retire them will take effect.
  [[nodiscard]] bool allow_retirement(const Machines& machines);
  [[nodiscard]] const std::set<Machine>& leaving() const { return leaving_; }

 private:
  [[nodiscard]] bool holds(std::optional<Machine> also_lost,
                           const std::set<Machine>& leaving) const;

  Cluster& cluster_;
  std::set<Machine> leaving_;
};

}  // namespace pset::sim
