// Which worlds need mpich/finalize.cpp.
#pragma once

#include <span>

#include "launch/plan.hpp"

namespace pset::launch {

// Whether any word of the commands names a program that is linked to Debian's MPICH. The answer is
// for all of them together, since either every rank of a world has the mend or none.
[[nodiscard]] bool uses_old_mpich(std::span<const Program> programs);

}  // namespace pset::launch
