#include "launch/policy/in_place_end.hpp"

#include "directory/job_status.hpp"

namespace pset::launch {

void DeadEnds::learn(Time now, const Change& change) {
  for (const Departed& departed : change.departed) {
    if (departed.cause != Cause::kLeft) {
      evicted_at_ = now;
      continue;
    }
    has_any_left_ = true;
    for (const Run& run : departed.processes) left_.insert_run(run);
  }
  if (change.ousted) {
    has_lost_member_ = true;
    met_.clear();
  }
  for (const pset::Met& met : change.met) {
    met_.insert(met.set.name);
    if (met.set.name == set_) failure_.reset();
  }
  for (const Outcome& outcome : change.outcomes) {
    if (const auto failure = outcome.block ? BlockFailure::before(*outcome.block) : std::nullopt)
      failure_ = failure->end();
  }
}

bool DeadEnds::is_near(const View& view) const {
  const SetPointer set = view.find(set_);
  if (!set || set->members.size() == set->members.vacancies()) return has_any_left_ || evicted_at_;
  return has_any_left_ && set->members.vacancies() > 0;
}

std::optional<End> DeadEnds::judge(Time now, const View& view, const admin::Status& status) {
  std::optional<End> stalled = judge_wait_for_leavers(now, view, status);
  if (!status.in_touch) return std::nullopt;
  const bool has_loss = evicted_at_ && has_lost_member_;
  const bool is_work_undone = has_loss && met_.empty();
  const bool have_all_left = status.hindrance == Hindrance::kFinished;
  if (have_all_left && !is_work_undone) return End{0, "every rank has left"};

  const auto waits_in_vain = [&](const StuckMeeting& meeting) {
    return !met_.contains(meeting.set.name) && lacks_a_leaver(view.find(meeting.set.name));
  };
  const bool is_deserted = status.live == status.spares && lacks_a_leaver(view.find(set_));
  const bool has_died_out = evicted_at_ && status.hindrance == Hindrance::kOnlySpares;
  if (!has_died_out && !(is_work_undone && (have_all_left || is_deserted)) &&
      !(has_loss && std::ranges::any_of(status.stuck, waits_in_vain)))
    return stalled;
  if (!failure_ && now < evicted_at_.value_or(now) + kTimeToReport) return std::nullopt;
  End end = failure_.value_or(End{kResultsLost, "a rank was lost"});
  end.reason += ", and too few ranks are left to make up for it";
  return end;
}

// An end that is not 0 kills every rank, so it must not come while a leaver writes its results.
std::optional<End> DeadEnds::judge_wait_for_leavers(Time now, const View& view,
                                                    const admin::Status& status) {
  const auto meeting = std::ranges::find_if(status.stuck, [&](const StuckMeeting& stuck) {
    return lacks_a_leaver(view.find(stuck.set.name));
  });
  const bool is_idle = meeting != status.stuck.end() && status.in_touch && !status.held &&
                       !status.has_results_at_stake;
  const SetName set = is_idle ? meeting->set : SetName();
  if (std::exchange(awaited_, set) != set) awaited_since_ = now;
  if (!is_idle || stall_ == Duration() || now - awaited_since_ < stall_) return std::nullopt;
  return End{kResultsLost,
             fmt::format("ranks wait to meet on {} with others that have left; a leave fails the "
                         "MPI calls that are still open, so call pset_meet before pset_leave",
                         set.name)};
}

// Nobody takes the place of a rank that has left, so such a set never meets again.
bool DeadEnds::lacks_a_leaver(const SetPointer& set) const {
  if (!set) return false;
  bool lacks = false;
  set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
    lacks = lacks || (is_vacant(slot) && left_.contains(owner(slot)));
  });
  return lacks;
}

}  // namespace pset::launch
