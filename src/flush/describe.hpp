// Checkpoints on disk, as `pset log` tells of them.
#pragma once

#include "directory/flush_state.hpp"

namespace pset::flush {

// Empty for a step on the way. `after` is the state once the note is applied.
[[nodiscard]] std::string describe(const FlushNote& note, const FlushState& after);

}  // namespace pset::flush
