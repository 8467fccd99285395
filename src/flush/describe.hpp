// Checkpoints on disk, as `pset log` tells of them.
#pragma once

#include "directory/flush_state.hpp"

namespace pset::flush {

// Empty for a step on the way. `after` is the state once the note is applied.
[[nodiscard]] std::string describe(const FlushNote& note, const FlushState& after);
// What the last flush has failed to write, and why. There must be such a failure.
[[nodiscard]] std::string describe_failure(const FlushState& state);
// What the disk lacks, and why, once nobody will write it any more. `why` takes the place of the
// last failure's reason.
[[nodiscard]] std::string describe_loss(const FlushState& state, std::string_view why = "");

}  // namespace pset::flush
