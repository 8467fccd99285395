// The job's state after each entry, as a daemon has it that has never seen a snapshot. Snapshots,
// archives and the daemons that begin with them are checked against it.
#pragma once

#include <map>
#include <vector>

#include "node/node.hpp"
#include "sim/network.hpp"

namespace pset::sim {

class JobPast {
 public:
  // Takes each entry once, in order, with the roster that it leaves.
  void add(const Applied& applied, const Roster& roster);

  void check_state(Machine machine, Index index, const Directory& directory) const;
  void check_snapshot(Machine machine, const SnapshotParts& parts) const;
  void check_archive(Machine machine, const Stretch& stretch) const;

 private:
  struct Step {
    Applied applied;
    Roster roster;
    uint64_t directory = 0;  // a hash of its encoding
  };

  [[nodiscard]] const Step& at(Index index) const;
  // The entry's parts that no archive may drop, encoded. `batch` is its own, or what is left of it.
  [[nodiscard]] std::string essence(Index index, const Entry& entry, Batch batch) const;

  std::vector<Step> steps_;
  Directory directory_;
  std::map<ProcessId, Attached> attached_;
  std::map<SetName, uint64_t> last_meetings_;
};

}  // namespace pset::sim
