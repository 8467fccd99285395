// Tells the log the signs of an attempt's end that this node sees, and follows those of the other
// nodes: see directory/end_signs.hpp.
#pragma once

#include <set>

#include "base/running_timer.hpp"
#include "launch/world/rank_group.hpp"
#include "local/supervision_client.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class EndWatch {
 public:
  EndWatch(const Plan& plan, Crew& crew, const SupervisorLink& daemon, Output& output)
      : plan_(plan), crew_(crew), daemon_(daemon), output_(output) {}

  // This node has a part in that attempt, which begins now.
  void begin(Time now, const SetName& attempt);
  void note_warning(int warning);
  // A signal has asked the launcher to leave.
  void note_signal(Time now);
  // Call it in each turn, also once the ranks are gone. `is_overdue` is as Grace::is_overdue().
  void serve(Time now, bool is_overdue);

  // The attempt has had a warning, on this node or another.
  [[nodiscard]] bool was_warned() const { return was_warned_; }
  [[nodiscard]] GraceFacts grace_facts() const { return facts_; }
  // The launcher must not leave yet, or its ranks' wish for a requeue might be lost.
  [[nodiscard]] bool owes_requeue() const;
  // Says so if it leaves all the same.
  void report_unheard();

 private:
  // Empty unless the log's last attempt is ours.
  [[nodiscard]] const WorldState& logged() const;
  [[nodiscard]] bool are_ranks_asked() const { return is_signalled_ || logged().is_winding_down(); }
  [[nodiscard]] bool has_exit_with_75() const;
  void ask_for_requeue();
  void follow_seal(Time now, bool is_overdue);
  void tell(Time now);

  const Plan& plan_;
  Crew& crew_;
  const SupervisorLink& daemon_;
  Output& output_;
  SetName attempt_;
  Time began_;
  bool was_warned_ = false;
  bool is_signalled_ = false;
  bool has_asked_for_requeue_ = false;
  GraceFacts facts_;

  RunningTimer timer_{plan_.policy.longest_nap()};
  Time measure_at_;
  uint64_t written_ = 0;  // for the ranks' next checkpoint, at the last look
  Duration quiet_for_{};  // since that last changed, while a seal or a grace is waited for

  std::set<std::pair<SetName, EndSign>> untold_;
  std::pair<SetName, EndSign> telling_;
  Errand<Result<>> request_;
  Time tell_at_;
};

}  // namespace pset::launch
