// The commands of `pset` that act on a job, repeated as the real ones are.
#pragma once

#include "sim/cluster.hpp"

namespace pset::sim {

class Operator {
 public:
  using Action = decltype(Request::action);

  explicit Operator(Cluster& cluster) : cluster_(cluster), timeline_(cluster.timeline()) {}

  // Starts `pset init` on each of the founders at about one time, and returns when they have all
  // ended. Exactly one must succeed.
  void init_at_once(const Machines& founders, const Layout& layout);
  // A hold, a release or a drain. It is given up after 2 s, or when that daemon stops.
  void submit(Machine through, const Action& action);
  // Returns once no hold is in force, which must be within `limit`.
  void release(const Machines& reachable, Duration limit);
  // `pset recover`: gives its word twice a second until the job is back, or `willing` says no.
  // Once it is back, it asks for a skip of versions.
  void recover(
      Machine through, std::function<bool()> willing = [] { return true; });
  // Whether that daemon sees a majority in good standing.
  [[nodiscard]] bool is_back(Machine machine) const;

 private:
  void repeat(Daemon& daemon, Incarnation asked, const Request& request, int times);

  Cluster& cluster_;
  Timeline& timeline_;
  uint64_t skips_ = 0;
};

}  // namespace pset::sim
