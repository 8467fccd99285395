// The coordinator's part in flushing, resuming and rejecting checkpoints.
#pragma once

#include "directory/directory.hpp"

namespace pset {

// The change that logs the note. That of a rejection also asks for the world's restart.
[[nodiscard]] Result<Change> plan_flush_note(FlushNote note, const Directory& directory);

}  // namespace pset
