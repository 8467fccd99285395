// Applies a change's splices to a list.
#pragma once

#include <span>

#include "directory/change.hpp"
#include "directory/run_tree.hpp"

namespace pset {

// A few cost the same in a long list as in a short one, and many cost one pass over it. Fails if
// one is out of range.
[[nodiscard]] Result<RunTree> apply_splices(RunTree list, std::span<const Splice> splices);
[[nodiscard]] Runs runs_of(const RunTree& list);

}  // namespace pset
