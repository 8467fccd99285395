// A batch in the making, which turns comings and goings into the epochs that they call for.
#pragma once

#include "directory/id_set.hpp"
#include "planning/batch_writer.hpp"
#include "planning/effort.hpp"
#include "planning/planner.hpp"
#include "planning/planner_state.hpp"
#include "planning/spares.hpp"

namespace pset {

class OpenBatch {
 public:
  // Both must outlive it.
  OpenBatch(PlannerState& state, const Planner::Moment& moment);

  [[nodiscard]] BatchWriter& writer() { return writer_; }
  [[nodiscard]] Effort& spent() { return spent_; }
  [[nodiscard]] SparePicker spare_picker();
  // Members that have departed in this batch.
  [[nodiscard]] size_t departures() const { return departures_; }

  void depart(ProcessId process, Cause cause);
  // All that are left of the node's last block.
  void depart_block(NodeId node, Cause cause);
  // The open change may call for an epoch.
  void unsettle() { unsettled_ = true; }
  // That epoch is by choice, so it gives no rank to a spare that may be dead.
  void shun_late_nodes() { shuns_late_ = true; }
  // Closes the open change, with the epoch that its comings and goings call for.
  void settle();
  // The same, but an epoch that would only fill some of the vacancies may be left for later.
  void settle_or_put_off();
  // Lets the spares of Directory::suspects() be used again. False if there are none.
  bool free_suspects();
  void add_epoch(Change change);
  // Gives the set a new version with the same members.
  void renew(const std::string& name, ProcessId author);

 private:
  // Returns when it would, if that is still to come.
  Time give_up_on_missing_ranks();
  // Takes slots from short worlds for other short ones, once that is due. False if it took none.
  bool pool_slots();
  [[nodiscard]] Time steady_time(std::optional<Duration> wall_time) const;

  PlannerState& state_;
  const Directory& directory_;
  const Planner::Moment& moment_;
  BatchWriter writer_;
  bool unsettled_;
  bool shuns_late_ = false;
  IdSet departed_;  // in the open change
  size_t departures_ = 0;
  Effort spent_ = 0;
};

}  // namespace pset
