// The faults of a job, or of one of its worlds, and how long each held it up.
#pragma once

#include <map>

#include "cli/history/chronicle.hpp"
#include "cli/history/replay.hpp"

namespace pset::cli {

class FaultLedger {
 public:
  using Losses = std::set<std::vector<std::string>>;

  explicit FaultLedger(const Replay& replay);

  // Members have departed in the entry. `losses` and `before` are as for Recoveries::add_fault().
  void add_departure(Fault fault, Index entry, const Losses& losses, const View& before);
  // A rank of the world has failed. The meeting that tells of it begins the next attempt.
  void add_rank(Fault fault, const std::string& world);
  // Call it for every change of the sets that the faults touch, and for every meeting on them.
  void advance(const Event& event);

  // The last fault has stopped a world. An outage is charged to the fault that began it, so that no
  // time counts twice.
  void begin_outage();
  void end_outage(Duration time);
  // The outage has ended at some unknown time before now.
  void forget_outage() { outage_of_.reset(); }
  // The world's launchers have given up. If they have not met since they agreed on a rank's fault,
  // that fault gets this state.
  void give_up(const std::string& world, Recovery::State state);

  [[nodiscard]] size_t size() const { return faults_.size(); }
  // At the log's end. `finished` is as for Recoveries::finish().
  [[nodiscard]] std::vector<Fault> close(bool finished) &&;

 private:
  struct Blame {
    size_t fault = 0;
    uint64_t meeting = 0;  // that told of it, of all on the world's name
  };

  [[nodiscard]] const View& view() const { return replay_.directory().view(); }
  void add_waits(Fault& fault, Index entry) const;

  const Replay& replay_;
  std::vector<Fault> faults_;
  std::vector<Index> entries_;  // by fault
  Recoveries recoveries_;
  std::optional<size_t> outage_of_;      // the fault since which there has been no progress
  std::map<std::string, Blame> blamed_;  // by world, the last fault of a rank
};

}  // namespace pset::cli
