// Tells a launcher that is leaving whether it would take the last copy of some part along.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/threads.hpp"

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
  size_t next_seat_ = 0;
  std::mutex mutex_;
  std::set<Address> asking_;
  std::set<Part> safe_;
  Threads threads_;
};

}  // namespace pset::keep
