#pragma once

#include "base/runs.hpp"

namespace pset {

// Sorts runs of ids, and joins those that follow on. Neighbouring nodes' arrivals thus go up as one
// run. The set of ids stays the same, and valid runs stay valid. The last run stays last, and as it
// is: it tells the coordinator who came last.
void join_runs(Runs& runs);

}  // namespace pset
