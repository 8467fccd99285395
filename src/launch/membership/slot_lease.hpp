// What the node's lease means for the ranks of one world.
//
// They may use it while one of their slots is in the set, since no later world can meet without
// this launcher. A node that is still heard keeps its lease after its slots are ousted, so it is
// passed on only with a view that has every entry which it rests on.
#pragma once

#include <vector>

#include "base/api_handles.hpp"
#include "base/lease.hpp"
#include "directory/view.hpp"
#include "launch/policy/surrender_ledger.hpp"

namespace pset {
struct LeaseReading;
}

namespace pset::launch {

// When ranks must stop, unless the reading's entries have ousted them. `until` was the last answer.
[[nodiscard]] Time extend_lease(Time until, const LeaseReading& reading);

// Tells the job that ousted ranks are gone, so that nobody waits for their lease.
class Surrenders {
 public:
  void send(pset_process& observer, const Surrender& surrender);
  void serve();
  [[nodiscard]] bool is_out() const { return request_ != nullptr; }
  // Waits a moment for the job to hear the last.
  void finish();

 private:
  RequestHandle request_;
};

class WorldLease {
 public:
  // The ledger is the node's, and must outlive this.
  WorldLease(SurrenderLedger& ledger, bool is_declared)
      : ledger_(ledger), is_declared_(is_declared) {}

  // A meeting has returned `set`. `observer` must outlive this.
  void begin(pset_process& observer, const pset_set& set, const std::vector<uint32_t>& slot_ids);
  // Its `until` is zero once the world is replaced, and kNever if it was the job's last.
  [[nodiscard]] Lease read();
  // From now on the node owes a surrender for ousted slots, so that nobody waits for their ranks.
  void note_ranks_gone();

 private:
  void follow(const View& view);

  SurrenderLedger& ledger_;
  const bool is_declared_;
  pset_process* observer_ = nullptr;
  SetPointer set_;
  uint64_t meetings_ = 0;         // on all of the set's versions, with this world's
  std::vector<ProcessId> slots_;  // that have a rank in it, and have not been ousted
  std::optional<NodeId> seat_;    // of those slots
  Version followed_;              // slots_ is as of this version
  Time until_;                    // it lasts through a restart of the daemon
  bool ranks_gone_ = false;
  bool has_lost_slot_ = false;
  bool has_ended_ = false;  // the declared world has
  bool owes_surrender_ = false;
};

}  // namespace pset::launch
