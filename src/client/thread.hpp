// The library's own threads, which take none of the program's signals.
#pragma once

#include "base/result.hpp"

namespace pset {

[[nodiscard]] Result<> start_thread(void* (*body)(void*), void* argument);

}  // namespace pset
