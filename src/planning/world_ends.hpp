// The ends of worlds that no launcher can bring about, since no meeting of theirs would hold.
#pragma once

#include "planning/open_batch.hpp"

namespace pset {

// Whether the world's attempt has outlived its version. Until the log says that the attempt is
// over, no meeting may begin another: the launchers that wait there may all have finished.
[[nodiscard]] bool is_finishing(const std::string& name, const Directory& directory);

// Ends each world that the batch has left with only finished nodes, or with no rank at all. So a
// declared world whose set is empty has ended: see has_world_ended().
void end_due_worlds(const PlannerState& state, OpenBatch& batch);

}  // namespace pset
