// Chooses the daemons that must hear of an entry's alarm and of its commit at once. The others
// learn of the commit from their next wave, which is the next routine Beat at the latest. The entry
// itself always goes to all, and a majority of all must record it.
#pragma once

#include <optional>

#include "agreement/entry.hpp"
#include "agreement/roster.hpp"
#include "directory/directory.hpp"

namespace pset {

// The nodes of the members of the batch's sets, of the processes that depart in it, and of those
// whose commits it answers. Nothing means everybody. `before` lacks the batch, and `after` has it.
[[nodiscard]] std::optional<Bitmap> audience_of(const Batch& batch, const Directory& before,
                                                const View& after, const Roster& roster,
                                                const Settings& settings);

}  // namespace pset
