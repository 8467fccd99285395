// When to publish deaths. A lone one goes out at once. Further ones wait while more seem to be
// coming, so that the loss of a rack is one epoch and one rebuild.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "agreement/entry.hpp"
#include "directory/request.hpp"

namespace pset {

class Burst {
 public:
  explicit Burst(const Settings& settings)
      : quiet_(settings.burst_quiet), limit_(settings.burst_limit) {}

  // A repeat of one that is held, or in the round under way, is not a further death.
  void add(Time now, const Death& death);

  struct Signs {
    bool judged = false;    // some nodes' members are to be evicted
    bool suspects = false;  // more nodes with members seem to be dying
  };
  // Whether to publish now. If so, take() the processes that have died.
  [[nodiscard]] bool due(Time now, Signs signs);
  [[nodiscard]] Time waiting_since() const { return since_; }
  [[nodiscard]] std::vector<Death> take();
  void drop(const std::function<bool(Cause)>& is_spared);
  // The directory now shows what came of those taken. One that was spared can be reported again.
  void end_round() { taken_.clear(); }
  // Signs are not foreseen here: ask due() again whenever they change.
  [[nodiscard]] Time deadline(Time now) const;

 private:
  Duration quiet_;
  Duration limit_;
  std::map<ProcessId, Cause> delayed_;
  std::map<ProcessId, Cause> taken_;
  bool lone_ = false;
  Time since_ = kNever;
  Time quiet_at_{};
  Time limit_at_ = kNever;
};

}  // namespace pset
