// Families by their names.
#pragma once

#include <string_view>

#include "directory/request.hpp"

namespace pset {

// Of the slots of `pset launch`. Only a slot can take a slot's place, and the job's history knows
// them by it.
constexpr const char* kLaunchersFamily = "pset launch";
// Of the ranks of blocks, whatever they name: see blocks.hpp.
constexpr const char* kBlocksFamily = "pset launch, in place";

// As pset_use_family() makes it. The empty name is family 0.
[[nodiscard]] Family family_named(std::string_view name);

// One of those two.
[[nodiscard]] bool is_launched(Family family);

}  // namespace pset
