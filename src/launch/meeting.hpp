// Reading a world from the meeting that begins it.
#pragma once

#include <span>

#include "launch/plan.hpp"

namespace pset::launch {

// In all sets but `whole`.
[[nodiscard]] std::vector<Place> places_of(const pset_view& view, uint32_t member,
                                           std::string_view whole);

// `slot_ids` has each slot's process. Fails if the world is too large, or a rank has no program.
[[nodiscard]] Result<Met> read_meeting(const Plan& plan, pset_process& reader,
                                       const pset_result& meeting,
                                       std::span<const uint32_t> slot_ids);

}  // namespace pset::launch
