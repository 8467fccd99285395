// Finding the libpmix that the ranks will load. A server with the very same one, if it is of
// version 5 or later, shares its memory with them and needs no map of the whole world.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "launch/plan.hpp"

namespace pset::launch {

// From the output of ldd: that libpmix and its hwloc, as for $LD_PRELOAD. Empty if it has none
// such.
[[nodiscard]] std::string modern_pmix_in(std::string_view listing);

// The same, if all of the programs agree. A script shows no libraries.
[[nodiscard]] std::string modern_pmix_of(const std::vector<Program>& programs);

}  // namespace pset::launch
