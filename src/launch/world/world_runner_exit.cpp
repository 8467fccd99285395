// What a runner stays for after its Machine has quit. A seal can be committed only while the node
// is in the world, and a spare fetches its checkpoint only once the node is out of it.
#include "launch/world/world_runner.hpp"

namespace pset::launch {

void WorldRunner::begin_exit(Quit quit) {
  if (step_ != Step::kRunning) return;
  quit_ = quit;
  step_ = Step::kSaving;
  stays_until_ = current_time() + plan_.policy.signalled_grace();
  // Ranks that have outlived SIGKILL make the node leave, or their slots would be used again.
  if (quits_alone_ && crew_.has_ranks()) {
    quits_alone_ = false;
    quit_ = {.status = 1};
  }
  // A world that has ended by itself has brought its doubt to its last meeting.
  if (quits_alone_) {
    membership_->give_slots_back();
    crew_.clear_up();
    step_ = Step::kSettling;
    return;
  }
  if (!crew_.doubt().empty()) supervision_.note_loss({kResultsLost, std::string(crew_.doubt())});
  if (quit.orderly) joint_exit_.note_ranks_gone();
}

bool WorldRunner::serve_exit() {
  for (const Event& event : std::exchange(events_, {})) {
    const auto* signalled = std::get_if<Signalled>(&event);
    if (signalled && signalled->signal == SIGINT) is_interrupted_ = true;
  }
  if (Keeper* keeper = crew_.keeper(); keeper && step_ < Step::kAwaitsLeavers)
    std::ignore = keeper->serve(current_time());
  if (step_ == Step::kSaving) end_watch_.serve(current_time(), false);
  leavers_.serve(current_time());
  const Step before = step_;
  while (!must_stay()) take_next_step();
  return step_ != before;
}

bool WorldRunner::must_stay() {
  Keeper* keeper = crew_.keeper();
  const bool has_time = !is_interrupted_ && current_time() < stays_until_;
  switch (step_) {
    case Step::kSaving:
      if (!is_interrupted_ && end_watch_.owes_requeue() &&
          supervision_.out_of_touch_for() < plan_.frozen_limit) {
        return true;
      }
      return has_time && quit_.orderly && !quit_.job_over && !supervision_.notice().ended &&
             ((keeper && keeper->unsettled() && logged().current) || may_others_be_saving());
    case Step::kSettling:
      return has_time && keeper && quit_.job_over && keeper->is_settling(supervision_);
    case Step::kFlushing:
      return node_.keeper && node_.keeper->holds_up_exit();
    case Step::kAwaitsLeavers:
      return !leavers_.empty();
    default:
      return true;
  }
}

void WorldRunner::go_on() {
  PSET_ASSERT(step_ == Step::kAwaitsNode);
  // The signal that pset run sends at the job's end may have come before our news of that end.
  if (node_.keeper && !quit_.job_over) quit_.job_over = node_.keeper->has_job_ended();
  stays_until_ = current_time() + plan_.policy.signalled_grace();
  step_ = Step::kSettling;
}

void WorldRunner::take_next_step() {
  if (step_ == Step::kSaving) end_watch_.report_unheard();
  step_ = static_cast<Step>(static_cast<uint8_t>(step_) + 1);
  if (step_ != Step::kAwaitsLeavers) return;
  if (Keeper* keeper = crew_.keeper()) {
    std::ignore = keeper->serve(current_time());
    if (quit_.job_over && !quits_alone_) keeper->say_farewell();
    if (!quits_alone_) keeper->report_lost_seal(supervision_);
  }
  supervision_.serve(current_time());
  if (quit_.orderly) report_ranks_cut_short();
  if (quit_.job_over || supervision_.notice().ended) crew_.spare_detached();
}

bool WorldRunner::report_results() {
  if (quits_alone_) return output_.is_drained() && output_.loss().empty();
  if (Keeper* keeper = crew_.keeper()) keeper->report_lost_seal(supervision_);
  if (quit_.orderly) report_ranks_cut_short();
  return leavers_.empty() && output_.is_drained() && output_.loss().empty() &&
         (quit_.orderly || quit_.status == 0);
}

// A node that can't be heard for the process timeout loses its slots anyway.
bool WorldRunner::may_others_be_saving() {
  const Time now = current_time();
  std::ignore = joint_exit_.serve(now, last_world(), logged());
  return joint_exit_.awaits_others(now) && !supervision_.notice().ended &&
         !is_over(last_world().set) && supervision_.out_of_touch_for() < plan_.frozen_limit;
}

// The log knows nothing of their failure while we keep their places.
void WorldRunner::report_ranks_cut_short() {
  const std::optional<End>& ended = supervision_.notice().ended;
  if (!were_ranks_cut_short_ || plan_.in_place || logged().set != machine_.world().set) return;
  if (ended && ended->by_program && ended->status == 0)
    supervision_.note_loss({quit_.status, "a signal to a launcher cut its ranks short"});
}

}  // namespace pset::launch
