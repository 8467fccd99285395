// Which worlds need mpich/finalize.cpp.
#pragma once

#include <span>

#include "launch/plan.hpp"

namespace pset::launch {

// Whether a word of the commands names a program that is linked to Debian's MPICH; or none names an
// MPI program, as with a script, and that MPICH is installed. The answer is for all of them
// together, since either every rank of a world has the mend or none.
[[nodiscard]] bool may_use_old_mpich(std::span<const Program> programs);

}  // namespace pset::launch
