// The splices that turn one list into another.
#pragma once

#include <span>
#include <vector>

#include "directory/change.hpp"
#include "directory/slot.hpp"

namespace pset {

// The caller bounds the ids. If neither list has a repeat, the splices are about as small as the
// difference, and cost one comparison of the lists and a look-up for each slot that differs.
[[nodiscard]] std::vector<Splice> diff(std::span<const Slot> before, std::span<const Slot> after);

}  // namespace pset
