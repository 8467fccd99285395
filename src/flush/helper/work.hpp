// Carries out any task on a real folder.
#pragma once

#include "flush/helper/progress.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

[[nodiscard]] Result<Findings> carry_out(const Order& order, const Progress& progress);

}  // namespace pset::flush
