// Tells a launcher that is leaving whether it would take the last copy of some part along.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/threads.hpp"
#include "local/admin.hpp"
#include "wire/port_survey.hpp"

namespace pset::keep {

class Handover {
 public:
  Handover(const Settings& settings, Store& store) : settings_(settings), store_(store) {}

  // Notes who could take our parts over, since the daemon may be gone when we leave. Call it often:
  // it asks the daemon only every few seconds, or if `at_once`.
  void note_roster(Time now, bool at_once);
  // False once launchers that stay have all our parts of the committed checkpoint, or no world
  // can follow. Call it again and again.
  [[nodiscard]] bool is_awaited();

 private:
  [[nodiscard]] bool have_daemons_gone(const admin::Status& status);
  [[nodiscard]] CheckpointId checkpoint_to_keep(bool in_touch) const;
  // It needs the lock.
  void start_asking(Address peer, CheckpointId id);

  const Settings& settings_;
  Store& store_;
  size_t next_seat_ = 0;
  Time roster_due_;
  std::optional<PortSurvey> daemons_;  // the other nodes'
  std::mutex mutex_;
  std::optional<admin::Status> status_;  // the last that the daemon gave
  std::set<Address> asking_;
  std::set<Address> gone_;  // they are leaving, or listen no more
  std::set<Part> safe_;
  Threads threads_;
};

}  // namespace pset::keep
