#include "run/casting.hpp"

#include "plan/random.hpp"

namespace pset::drill {

bool CastingBySight::is_ready(uint32_t occurrence) {
  const Selector& selector = plan_.event_of(occurrence).victims;
  return !needs_coordinator(selector) || survey_.find_coordinator() ||
         !must_hit_coordinator(selector);
}

Result<std::optional<std::vector<uint32_t>>> CastingBySight::choose(uint32_t occurrence) {
  const Event& event = plan_.event_of(occurrence);
  if (event.action == Action::kHeal) return std::vector<uint32_t>{};
  if (event.action == Action::kJoin) {
    const uint32_t first = plan_.scenario.cluster.first_nodes() + joiners_;
    joiners_ += event.count;
    return sequence(first, event.count);
  }
  if (event.action == Action::kPublish) {
    std::vector<uint32_t> slots = survey_.connected_slots();
    std::erase_if(slots, [&](uint32_t slot) { return board_.slot(slot).epoch == 0; });
    if (slots.empty()) return fail(PSET_NOT_FOUND, "no process is in the job");
    return std::vector{Random(plan_.scenario.seed).stream("publisher", occurrence).pick(slots)};
  }
  std::ignore = survey_.connected_nodes();
  return draw_victims(plan_, occurrence, survey_);
}

}  // namespace pset::drill
