// The job's one true log, as first applied anywhere. Every daemon's log is checked against it.
#pragma once

#include <map>
#include <vector>

#include "agreement/quorum.hpp"
#include "node/node.hpp"
#include "sim/job_past.hpp"
#include "sim/network.hpp"

namespace pset::sim {

class Ledger {
 public:
  // Snapshots can be checked only if it `keeps_states`, which costs a directory for each entry.
  explicit Ledger(bool keeps_states) : keeps_states_(keeps_states) {}

  void synced(Machine machine, const Write& write);
  // True if no daemon had applied this index before.
  bool applied(Machine machine, const Applied& applied);
  // A daemon that has applied an entry must never write another in its place.
  void check_write(Machine machine, Index applied, const Write& write) const;

  [[nodiscard]] Index last() const { return Index(entries_.size()); }
  [[nodiscard]] const JobPast& past() const { return past_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  // The seats that are absent, or that some entry beyond last() would make so.
  [[nodiscard]] Bitmap absent_or_nearly() const;
  // The voters' machines in each roster that the job has had; the current one is last.
  [[nodiscard]] const std::vector<Machines>& electorates() const { return electorates_; }

 private:
  void check_same(Machine machine, Index index, const EntryPointer& entry) const;
  void check_majority_synced(Machine machine, const Applied& applied) const;

  bool keeps_states_;
  std::vector<EntryPointer> entries_;
  // Who has ever synced each entry. Losing a disk later does not undo a commit.
  std::map<std::pair<Index, Term>, std::vector<bool>> holders_;
  std::map<Index, Bitmap> absences_;  // that any synced entry at that index makes
  Roster roster_;
  JobPast past_;
  std::vector<Machines> electorates_;
};

}  // namespace pset::sim
