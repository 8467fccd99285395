// How far this process's monotonic clock is ahead of its machine's.
#pragma once

#include "base/ids.hpp"

namespace pset {

// Zero outside a time namespace.
[[nodiscard]] Duration clock_offset();

}  // namespace pset
