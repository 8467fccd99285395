// The supervisors of this node that have gone without a report, even while no daemon was there to
// see it. A process of theirs that leaves, or is a member at the end, may have lost its results.
//
// The log has only one stake for each node. So each supervisor keeps a memo that lists them all,
// and hands it to the next daemon.
#pragma once

#include <set>

#include "directory/directory.hpp"
#include "local/supervision.hpp"

namespace pset {

// What one supervisor has yet to report on.
struct Charge {
  int32_t supervisor = 0;  // its process id
  Stake stake = Stake::kNone;
  std::vector<ProcessId> processes;
  bool operator==(const Charge&) const = default;
  PSET_FIELDS(supervisor, stake, processes)
};

// Those whose exits may count.
[[nodiscard]] std::vector<ProcessId> processes_of(const std::vector<supervision::Rank>& ranks);

class MissingSupervisors {
 public:
  enum class Harm : uint8_t {
    kNone,
    kPossible,  // one of their processes is still at work
    kLoss
  };

  // Of a supervisor's first report. `memo` is empty if it has known no earlier daemon.
  void note_arrival(pid_t supervisor, std::string_view memo);
  void note_death(Charge charge) { dead_.push_back(std::move(charge)); }
  // The process has attached to this daemon, or come back to it.
  void note_attach(ProcessId process) { attached_.insert(process); }
  // What an earlier daemon of this node has logged.
  void inherit(Stake stake) { inherited_ = stake; }

  [[nodiscard]] Harm harm(const Directory& directory, NodeId self);
  // `present` are the connected supervisors, all of whose reports must be in the log.
  [[nodiscard]] std::string write_memo(Time now, std::vector<Charge> present);

 private:
  struct Memo {
    Duration written{};  // by the node's monotonic clock, or 0 if there is none
    std::vector<Charge> charges;
    PSET_FIELDS(written, charges)
  };

  Memo earlier_;  // the newest that was handed in, less those who have come back
  Memo own_;
  std::vector<Charge> dead_;
  std::set<pid_t> returned_;
  std::set<ProcessId> attached_;
  Stake inherited_ = Stake::kNone;
};

}  // namespace pset
