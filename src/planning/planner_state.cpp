#include "planning/planner_state.hpp"

#include <algorithm>

namespace pset {
namespace {

// However many processes the job lacks, so many requests are worth a round.
constexpr size_t kAmpleCrowd = 4096;

uint32_t most_vacancies(const View& view) {
  if (view.totals().vacancies == 0) return 0;
  uint32_t most = 0;
  view.for_each([&](const SetPointer& set) { most = std::max(most, set->members.vacancies()); });
  return most;
}

}  // namespace

PlannerState::PlannerState(const Directory& directory, Time now)
    : ahead(directory),
      startup(ahead),
      inbox(directory.last_outcome()),
      meetings(directory.layout().meeting_limit),
      began(now),
      review_at(now) {}

Time PlannerState::urgent_at() {
  const bool pressing = inbox.size(Urgency::kUrgent) != 0 || !deaths.empty() || !renewals.empty() ||
                        meetings.any_first_complete() || has_awaited_crowd();
  return pressing ? began : std::min(review_at, ahead.held() ? kNever : meetings.deadline());
}

bool PlannerState::has_bulk() const {
  return inbox.size(Urgency::kComingOrGoing) + inbox.size(Urgency::kChange) != 0;
}

bool PlannerState::has_vacancy() const { return ahead.view().totals().vacancies != 0; }

size_t PlannerState::unfilled(size_t more_vacancies) const {
  const size_t vacancies = most_vacancies(ahead.view()) + more_vacancies;
  return vacancies - std::min<size_t>(vacancies, ahead.spare_count());
}

bool PlannerState::has_awaited_crowd() {
  if (inbox.crowd() == 0) return false;
  if (!lacking) lacking = std::max<size_t>(startup.missing_count(), unfilled());
  return *lacking != 0 &&
         (inbox.crowd() >= *lacking || inbox.size(Urgency::kComingOrGoing) >= kAmpleCrowd);
}

bool PlannerState::is_current(const SetName& set) const {
  const SetPointer current = ahead.view().find(set.name);
  return current && current->id == set;
}

std::vector<ProcessId> PlannerState::give_up_on(NodeId node) {
  if (ahead.has_live_processes(node)) inbox.drop_attaches(node);
  return ahead.live_processes_on(node);
}

}  // namespace pset
