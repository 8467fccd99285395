// Makes one history of the machines' parts.
#pragma once

#include "machines/part.hpp"

namespace pset::drill {

// Parts may come in any order, and a machine may have several, or none. A drill that ended early is
// taken to have lost its power then, with all on its machine, until its next sitting. The job's
// skew is the sum of the two worst clock errors. Fails if the parts are of different runs.
[[nodiscard]] Result<History> merge_parts(std::vector<Part> parts);

}  // namespace pset::drill
