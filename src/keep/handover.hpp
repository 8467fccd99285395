// Tells a launcher that is leaving whether it would take the last copy of some part along.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/threads.hpp"
#include "local/admin.hpp"

namespace pset::keep {

class Handover {
 public:
  Handover(const Settings& settings, const Store& store) : settings_(settings), store_(store) {}

  // False once launchers that stay have all our parts of the committed checkpoint, or no world
  // can follow. Call it again and again.
  [[nodiscard]] bool is_awaited();

 private:
  // It needs the lock.
  void start_asking(Address peer, CheckpointId id);

  const Settings& settings_;
  const Store& store_;
  std::optional<admin::Status> status_;  // the last that the daemon gave
  size_t next_seat_ = 0;
  std::mutex mutex_;
  std::set<Address> asking_;
  std::set<Address> gone_;  // they are leaving, or listen no more
  std::set<Part> safe_;
  Threads threads_;
};

}  // namespace pset::keep
