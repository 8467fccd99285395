// A declared world's status, as its user gets it.
#pragma once

#include "directory/world_record.hpp"

namespace pset {

// A world's last flush follows its end, and status 0 says that this flush has succeeded. So there
// is no outcome while the world runs, nor while it owes that flush and the job may yet make it.
[[nodiscard]] inline std::optional<End> outcome_of(const WorldRecord& world, bool is_job_over) {
  if (!world.end || (!is_job_over && world.flush.owes())) return std::nullopt;
  if (world.end->status != 0) return world.end;
  if (world.has_lost_output) return End{kResultsLost, "some of its output was lost"};
  return world.flush.loss().value_or(*world.end);
}

}  // namespace pset
