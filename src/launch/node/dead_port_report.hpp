// Tells the coordinator of a port that this node's ranks have lost, for as long as it is down. The
// coordinator swaps the node unless the whole network is out: see planning/dead_ports.hpp.
#pragma once

#include "launch/policy/options.hpp"
#include "launch/stdio/output.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class DeadPortReport {
 public:
  DeadPortReport(const Plan& plan, Output& output) : plan_(plan), output_(output) {}

  // `port` is empty if none is dead. `world` is one that has ranks here, or null.
  void serve(Time now, const std::string& port, const SetName* world);
  // Meanwhile new ranks would only fail, and have other nodes blamed for it.
  [[nodiscard]] bool awaits_verdict(Time now) const { return now < awaits_until_; }

 private:
  const Plan& plan_;
  Output& output_;
  bool is_dead_ = false;
  bool is_refused_ = false;
  Time report_at_;
  Time awaits_until_;
  Errand<Result<>> request_;
};

}  // namespace pset::launch
