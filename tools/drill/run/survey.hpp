// What the drill learns by looking at its own machine's daemons and at the board.
#pragma once

#include "check/situation.hpp"
#include "directory/repair_stages.hpp"
#include "disk/controls.hpp"
#include "local/admin.hpp"
#include "plan/victims.hpp"
#include "run/cluster.hpp"

namespace pset::drill {

class Survey : public Knowledge {
 public:
  Survey(const Site& site, const Folders& folders, const Board& board, const Cluster& cluster,
         const FaultLog& faults, DiskControls& disks)
      : site_(site),
        folders_(folders),
        board_(board),
        cluster_(cluster),
        faults_(faults),
        disks_(disks) {}

  [[nodiscard]] bool applies(Action action, uint32_t target) const override;
  // As of the last connected_nodes().
  [[nodiscard]] bool is_member(uint32_t slot, uint32_t set) const override;
  // As of the last find_relays().
  [[nodiscard]] bool is_relay(uint32_t node) const override;
  // As of the last find_coordinator().
  [[nodiscard]] std::optional<uint32_t> coordinator() const override { return coordinator_; }

  // Asks every daemon, unless no fault has come or gone since some time before it last did.
  void find_relays();
  [[nodiscard]] const std::vector<uint32_t>& relays() const { return relays_; }
  // Whether there is one. The preloaded library is told which it is.
  bool find_coordinator();

  // Nothing if the daemon is not running, does not answer soon, or may be held at the gate.
  [[nodiscard]] std::optional<admin::Status> status(uint32_t node, bool with_roster = false) const;
  [[nodiscard]] std::vector<std::optional<admin::Status>> statuses(
      const std::vector<uint32_t>& nodes) const;

  // From the log of one connected daemon. None if that can't be read.
  [[nodiscard]] std::map<Epoch, RepairStages> logged_repairs();

  // The nodes that the faults in force leave with a majority; all running ones if there is none.
  [[nodiscard]] const std::vector<uint32_t>& connected_nodes();
  // Their slots whose host is running.
  [[nodiscard]] std::vector<uint32_t> connected_slots();

 private:
  [[nodiscard]] std::optional<uint32_t> ask_for_coordinator();
  [[nodiscard]] std::optional<uint32_t> node_in_seat(uint32_t asked, NodeId seat) const;

  const Site& site_;
  const Folders& folders_;
  const Board& board_;
  const Cluster& cluster_;
  const FaultLog& faults_;
  DiskControls& disks_;

  std::optional<uint32_t> coordinator_;
  std::vector<uint32_t> relays_;
  std::optional<uint64_t> relays_as_of_;  // in FaultLog::changes()
  uint32_t relay_surveys_ = 0;            // since then
  std::vector<uint32_t> connected_;
  std::optional<uint64_t> connected_as_of_;
};

}  // namespace pset::drill
