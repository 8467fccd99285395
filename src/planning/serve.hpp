// What each kind of request does.
#pragma once

#include "planning/open_batch.hpp"

namespace pset {

// Carries the request out or refuses it, and adds its outcome to the open change.
void serve(const Request& request, PlannerState& state, const Planner::Moment& moment,
           OpenBatch& batch);

}  // namespace pset
