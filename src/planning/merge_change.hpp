// Joins the parts that the planner writes one at a time into the one change that is logged.
#pragma once

#include "directory/change.hpp"

namespace pset {

// Adds every field of `part` to `change`. Lists grow, and a later single value replaces an earlier.
// A field whose type has no rule does not compile, so none can be applied and not logged.
void merge(Change& change, Change part);

}  // namespace pset
