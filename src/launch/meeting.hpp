// Reading a world from the meeting that begins it.
#pragma once

#include <span>

#include "launch/plan.hpp"

namespace pset::launch {

// `slot_ids` has each slot's process. Fails if the world is too large, or a rank has no program.
[[nodiscard]] Result<Met> read_meeting(const Plan& plan, pset_process& reader,
                                       const pset_result& meeting,
                                       std::span<const uint32_t> slot_ids);

}  // namespace pset::launch
