#pragma once

#include <string>

#include "overlay/message.hpp"

namespace pset {

// One line, for traces.
[[nodiscard]] std::string describe(const Message& message);

}  // namespace pset
