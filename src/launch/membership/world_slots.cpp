#include "launch/membership/world_slots.hpp"

#include <sys/mman.h>

#include "client/handles.hpp"
#include "directory/limits.hpp"
#include "directory/wholeness.hpp"
#include "launch/membership/read_world.hpp"
#include "wire/stream.hpp"

namespace pset::launch {

void WorldSlots::open() {
  if (plan_.many_worlds) std::ignore = pset_follow(observer_.get(), plan_.set.c_str());
  Membership::open();
}

void WorldSlots::serve(Time now) {
  serve_calls();
  if (job_.is_over()) return;
  ask_for_end(now);
  if (!running_) {
    std::optional<SlotPool::Meeting> meeting =
        pool_.take_meeting(plan_.set, set_ ? set_->set->epoch : Epoch());
    if (meeting) begin_world(*meeting);
  } else if (const std::optional<Checked> checked = check()) {
    job_.serve(now);  // a check does not tell the job's end from a new version
    if (!job_.is_over() && !has_ended(observer_->link->read_lease().view))
      events_.emplace_back(*checked);
  }
}

// The runner hears how it has ended from the daemon, which may be sooner or later than this.
bool WorldSlots::has_ended(const View& view) const {
  return plan_.many_worlds && has_world_ended(view, plan_.set);
}

void WorldSlots::end_world(const End& end) {
  if (!plan_.many_worlds) return job_.end_job(end);
  end_ = {set_ ? set_->set->id : SetName{plan_.set}, end};
  end_->end.reason.resize(std::min<size_t>(end.reason.size(), kMaxReasonBytes));
  ask_for_end(current_time());
}

void WorldSlots::ask_for_end(Time now) {
  if (const std::optional<Result<>> answer = ending_.take()) {
    is_end_refused_ = !*answer && answer->error().status == PSET_SUPERSEDED;
    if (*answer || is_end_refused_) end_.reset();
    ask_at_ = now + kTickInterval;
  }
  if (end_ && !ending_.is_out() && now >= ask_at_) submit(ending_, plan_.dir, {*end_});
}

bool WorldSlots::has_moved_on() {
  if (!plan_.many_worlds || job_.is_over()) return false;
  if (!is_end_refused_ && (running_ || pool_.claim(plan_.set))) return false;
  return !has_ended(observer_->link->read_lease().view);
}

// Slots that are still members ask for a new version, since their ranks will not run in this one.
void WorldSlots::give_slots_back() {
  if (running_) return arrive({.kind = Ending::Kind::kOvertaken});
  lease_.note_ranks_gone();
}

void WorldSlots::arrive(const Ending& ending) {
  running_ = false;
  lease_.note_ranks_gone();
  pool_.arrive(plan_.set, *set_, ending);
}

void WorldSlots::begin_world(SlotPool::Meeting& meeting) {
  pset_result& result = *meeting.result;
  running_ = true;
  lease_.begin(*observer_, *result.set, meeting.slot_ids);
  world_file_ = Descriptor(memfd_create("pset-world", MFD_CLOEXEC));
  const pset_status saved = pset_world_save(&result, world_file_.get());
  if (saved != PSET_OK) return job_.report_failure(saved, result);
  Result<Met> met = read_meeting(plan_, *observer_, result, meeting.slot_ids);
  set_.reset(std::exchange(result.set, nullptr));
  if (met) {
    met->lost = name_lost_nodes(met->world);
    events_.emplace_back(std::move(*met));
  } else {
    end_world({2, met.error().message});
  }
}

// Only rank 0's launcher tells of a restart. It may have been a spare until now.
std::vector<std::string> WorldSlots::name_lost_nodes(const World& world) const {
  const auto before = versions_.find(world.restarts - 1);
  if (!world.is_local(0) || before == versions_.end() || !before->second) return {};
  return name_nodes_only_in(plan_, *observer_, *before->second, *set_);
}

void WorldSlots::follow(const pset_view& view) {
  if (has_ended(*view.view)) return;  // no attempt follows, whatever has become of its set
  latest_world_ = view.view->all_meetings(plan_.set) - view.view->meetings(plan_.set);
  versions_[latest_world_] = set_in(view, plan_.set);
  if (versions_.size() > 2) versions_.erase(versions_.begin());
  if (!lingering_ || !running_) return;
  pset_set* found = nullptr;
  pset_view_set(&view, plan_.set.c_str(), &found);
  SetHandle newest(found);
  if (newest && pset_set_version(found) <= pset_set_version(set_.get())) return;
  const auto is_awaited = [&](pset_process* slot) {
    return pset_set_rank(found, pset_id(slot)) >= 0;
  };
  if (newest && std::ranges::any_of(pool_.lent_to(plan_.set), is_awaited)) {
    set_ = std::move(newest);
  } else if (pset_view_epoch(&view) > pset_set_epoch(set_.get())) {
    events_.emplace_back(Checked{PSET_STATE_EVICTED});
  }
}

// Never with pset_check, which may wait after a suspension: the ranks would run on meanwhile.
std::optional<Checked> WorldSlots::check() {
  for (pset_process* slot : pool_.lent_to(plan_.set)) {
    const pset_state state = check_at_once(*slot, *set_);
    if (state == PSET_STATE_UNCHANGED || (state == PSET_STATE_CHANGED && outlives_versions_))
      continue;
    return Checked{state, !slot->link->is_overtaken(set_->set->id)};
  }
  return std::nullopt;
}

// Ranks also need a lease, which they lose as soon as their slots are out of the set.
bool WorldSlots::is_current(const pset_view& latest) {
  if (outlives_versions_ || has_ended(*latest.view)) return running_;
  return running_ && pset_view_version(&latest, plan_.set.c_str()) == pset_set_version(set_.get());
}

}  // namespace pset::launch
