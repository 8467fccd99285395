// Tells a launcher that is leaving whether it would take the last copy of some part along.
// While no world runs that would fetch such parts, it gives them to launchers that stay.
#pragma once

#include "keep/settings.hpp"
#include "keep/store.hpp"
#include "keep/threads.hpp"
#include "keep/transfer.hpp"
#include "local/admin.hpp"
#include "wire/port_survey.hpp"

namespace pset::keep {

class Handover {
 public:
  Handover(const Settings& settings, Store& store) : settings_(settings), store_(store) {}

  // Notes who could take our parts over, since the daemon may be gone when we leave. Call it often:
  // it asks the daemon only every few seconds, or if `at_once`.
  void note_roster(Time now, bool at_once);
  // False once launchers that stay have all our parts of the committed checkpoint, and of any that
  // may yet be, or no world can follow. Call it again and again. `left` is our last world.
  [[nodiscard]] bool is_awaited(Version left);

 private:
  [[nodiscard]] bool have_daemons_gone(const admin::Status& status);
  void deposit_with_one_of(const std::vector<Address>& stayers, size_t first, const Part& part,
                           Version left);
  // These need the lock.
  [[nodiscard]] bool is_needed(CheckpointId id, CheckpointId committed) const;
  [[nodiscard]] std::vector<Part> unsafe_parts(CheckpointId committed) const;
  void start_asking(Address peer, const std::vector<Part>& parts);
  void note_answer(Address peer, CheckpointId id, const Result<Held>& held);
  void start_deposits(std::vector<Address> stayers, const std::vector<Part>& parts, Version left);

  const Settings& settings_;
  Store& store_;
  size_t next_seat_ = 0;
  Time roster_due_;
  std::optional<PortSurvey> daemons_;  // the other nodes'
  std::mutex mutex_;
  std::optional<admin::Status> status_;  // the last that the daemon gave
  Version started_;                      // the last world that another launcher has
  std::set<Address> asking_;
  std::set<Address> heard_;  // they have answered
  std::set<Address> gone_;   // they are leaving, or listen no more
  std::set<Part> safe_;
  std::optional<Time> deposits_due_;
  size_t deposit_rounds_ = 0;
  std::atomic<size_t> depositing_ = 0;  // threads
  Threads threads_;
};

}  // namespace pset::keep
