// Where version numbers go on after commits may have been lost.
//
// The lost entries may hold an earlier skip, of which no disk shows a trace, and a clock can show
// the same time twice. So a skip draws its *row* of a million numbers from a hundred million.
// journal/lower-versions-after-two-restores.md shows why a clock can't put the rows in order.
#pragma once

#include "agreement/entry.hpp"
#include "directory/change.hpp"

namespace pset {

// No two skips have both the same `coordinator`, which is random, and the same `term`.
[[nodiscard]] VersionSkip skip_versions(Incarnation coordinator, Term term);

}  // namespace pset
