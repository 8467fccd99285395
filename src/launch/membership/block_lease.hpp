// What the node's lease means for ranks of the MPI library, as WorldLease says for slots.
//
// Once the log has put one of them out, or taken its place away, no renewal counts: its successor
// waits only for the lease as it then was. If that rank is still there at its end, all are killed.
// A rank that stays in the launchers' set need only give up the place that it has lost.
#pragma once

#include "launch/membership/slot_lease.hpp"
#include "launch/policy/in_place_recovery.hpp"
#include "local/rank_board.hpp"

namespace pset::launch {

class BlockLease {
 public:
  // `set` is the launchers'. The ledger is the node's.
  BlockLease(std::string set, InPlaceMachine& machine, SurrenderLedger& ledger);

  // Every change of the log, after the machine.
  void learn(const Change& change);
  // After all changes that the reading has.
  [[nodiscard]] Lease follow(Time now, pset_process& observer, const LeaseReading& reading,
                             const RankBoard& board);
  // The ranks are gone for good. Waits a moment for the job to hear that.
  void finish(pset_process& observer);

 private:
  [[nodiscard]] bool has_unseated(const View& view);
  [[nodiscard]] bool keeps_lost_place(const View& view, const RankBoard& board) const;
  void surrender(pset_process& observer, Index through);

  std::string set_;
  InPlaceMachine& machine_;
  SurrenderLedger& ledger_;
  std::set<ProcessId> seated_;  // those that are in the job, and have had a place in the set
  std::optional<Index> since_;  // earlier entries may have ousted another launcher's ranks
  Time until_;
  bool is_ousting_new_ = false;
  bool owes_surrender_ = false;
  Surrenders surrenders_;
};

}  // namespace pset::launch
