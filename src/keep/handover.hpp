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
  void keep_asking(Address peer, CheckpointId id);

  const Settings& settings_;
  const Store& store_;
  std::set<std::pair<Address, CheckpointId>> asked_;
  std::mutex mutex_;
  std::set<Part> safe_;
  Threads threads_;
};

}  // namespace pset::keep
