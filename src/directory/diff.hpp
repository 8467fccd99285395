// The splices that turn one list into another.
#pragma once

#include <span>
#include <vector>

#include "directory/change.hpp"
#include "directory/slot.hpp"

namespace pset {

// Right for any lists. If neither has a repeat, the splices are about as small as the difference,
// and finding them costs one comparison of the lists and a look-up for each slot that differs.
[[nodiscard]] std::vector<Splice> diff(std::span<const Slot> before, std::span<const Slot> after);

}  // namespace pset
