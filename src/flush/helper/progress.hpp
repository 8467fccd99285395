// How work shows that it does not hang.
#pragma once

#include <functional>

namespace pset::flush {

// It is called after each step, and must be cheap.
using Progress = std::function<void()>;

}  // namespace pset::flush
