// Which of the nodes that have been found dead should wait, so that one failure of many nodes takes
// few versions. A node waits only for losses that would change one of its own sets again, and for
// the rest of its own rack.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "agreement/roster.hpp"

namespace pset {

class LostNodes {
 public:
  struct Job {
    // The names of the sets that have a member on the node.
    std::function<std::set<std::string>(NodeId)> sets_on;
    std::function<bool(NodeId)> has_processes;
  };

  // `settings` must outlive it.
  LostNodes(const Settings& settings, Job job) : settings_(settings), job_(std::move(job)) {}

  struct Signs {
    Bitmap dead;
    Bitmap suspects;  // have been silent for a while, and are not among the dead
    Bitmap doubted;   // under any watch, however new
  };
  struct Sorted {
    std::vector<NodeId> ready;  // those of the dead that need not wait
    Time next_at = kNever;      // when more may be ready, though the signs stay the same
  };
  // The dead and the suspects must all have processes.
  [[nodiscard]] Sorted sort(Time now, const Roster& roster, const Signs& signs);

 private:
  // The nodes that are expected to die with their racks.
  [[nodiscard]] Bitmap failing_with_racks(Time now, const Roster& roster, const Bitmap& doubted,
                                          Time& next_at) const;
  [[nodiscard]] const std::set<std::string>& sets_on(NodeId node);

  const Settings& settings_;
  Job job_;
  std::map<NodeId, Time> found_at_;               // the nodes that have lately been found dead
  std::map<NodeId, std::set<std::string>> sets_;  // as first looked up, while some of the dead wait
};

}  // namespace pset
