// Tells the log which --flush folder this node sees: see directory/folder_votes.hpp.
#pragma once

#include "flush/helper_process.hpp"
#include "launch/policy/options.hpp"
#include "local/supervision_client.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class FolderReport {
 public:
  FolderReport(const Plan& plan, SupervisorLink& daemon) : plan_(plan), daemon_(daemon) {}

  void serve(Time now);
  void watch(Poller& poller) const;

 private:
  const Plan& plan_;
  SupervisorLink& daemon_;
  std::optional<flush::HelperProcess> helper_;
  Time look_at_;  // kNever once it has reported
};

}  // namespace pset::launch
