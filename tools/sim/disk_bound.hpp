// The bound on lost disks within which the promises hold: the empty and old disks together are
// fewer than half of every roster that the job has had. While an operator forces a recovery, the
// daemons that it goes without count too.
#pragma once

#include <set>

#include "sim/cluster.hpp"

namespace pset::sim {

// Ends a run in which nothing is promised any more.
struct BeyondTheBound {};

class DiskBound {
 public:
  // From now on, a forced recovery that breaks the bound throws BeyondTheBound.
  explicit DiskBound(Cluster& cluster);
  DiskBound(const DiskBound&) = delete;

  [[nodiscard]] bool allows_loss(Machine machine) const { return holds({machine}, leaving_); }
  [[nodiscard]] bool allows_recovery_without(const Machines& silent) const;
  // Counts the machines as leaving from now on, if the bound allows that: nobody can tell whether
  // or when a request to retire them will take effect.
  [[nodiscard]] bool allow_retirement(const Machines& machines);
  [[nodiscard]] const std::set<Machine>& leaving() const { return leaving_; }

 private:
  void note(const Message& message);
  [[nodiscard]] bool is_ignored(Machine machine) const;
  [[nodiscard]] bool holds(const Machines& also_lost, const std::set<Machine>& leaving) const;

  Cluster& cluster_;
  std::set<Machine> leaving_;
  std::map<Machine, Index> ignored_until_;  // by a recovery, until the job has that entry
};

}  // namespace pset::sim
