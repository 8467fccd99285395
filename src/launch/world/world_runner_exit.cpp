// A runner's part in the launcher's exit, whose order ExitOrder decides.
#include "launch/world/world_runner.hpp"

namespace pset::launch {

void WorldRunner::begin_exit(Quit quit) {
  if (step_ != Step::kRunning) return;
  quit_ = quit;
  step_ = Step::kSaving;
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

void WorldRunner::serve_exit() {
  events_.clear();
  if (Keeper* keeper = crew_.keeper(); keeper && step_ < Step::kAwaitsLeavers)
    std::ignore = keeper->serve(current_time());
  if (step_ == Step::kSaving) end_watch_.serve(current_time(), false);
  leavers_.serve(current_time());
}

WorldExitFacts WorldRunner::exit_facts() {
  WorldExitFacts facts{plan_.set, quit_, quits_alone_};
  Keeper* keeper = crew_.keeper();
  if (step_ == Step::kSaving) {
    facts.owes_requeue = end_watch_.owes_requeue();
    const bool awaits_commit =
        keeper && keeper->unsettled() && logged().current && end_watch_.grace_facts().is_saving;
    facts.is_saving = may_others_be_saving() || awaits_commit;
  }
  facts.is_settling =
      step_ == Step::kSettling && keeper && quit_.job_over && keeper->is_settling(supervision_);
  facts.has_leavers = !leavers_.empty();
  return facts;
}

void WorldRunner::enter(Step step, bool has_job_ended) {
  step_ = step;
  if (step == Step::kAwaitsNode) end_watch_.report_unheard();
  if (step == Step::kSettling && node_.keeper) quit_.job_over = quit_.job_over || has_job_ended;
  if (step == Step::kAwaitsLeavers) make_last_reports();
}

void WorldRunner::make_last_reports() {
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
