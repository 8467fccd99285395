#pragma once

#include "directory/id_set.hpp"
#include "directory/members.hpp"

namespace pset {

// The processes in a list, at a cost of one step for each run and each word of 64 ids.
[[nodiscard]] IdSet holders_of(const Members& list);

}  // namespace pset
