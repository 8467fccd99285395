// Worlds that are short, and that no spare can make whole, still hold slots on which nothing runs.
#pragma once

#include "planning/spares.hpp"

namespace pset {

// The slots that some short worlds should give up, so that others can run. The worlds that lack the
// least are made whole, with as few slots as possible from those that lack the most. A service
// neither gives nor takes.
[[nodiscard]] std::vector<ProcessId> slots_to_pool(const Directory& directory, const Bitmap& late,
                                                   SparePicker spares);

}  // namespace pset
