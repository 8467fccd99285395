// Families by their names.
#pragma once

#include <string_view>

#include "directory/request.hpp"

namespace pset {

// Of the slots of `pset launch`.
constexpr const char* kLaunchersFamily = "pset launch";

// The empty name is family 0.
[[nodiscard]] Family family_named(std::string_view name);

}  // namespace pset
