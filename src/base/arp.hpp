// What Linux does about a neighbour that has not answered.
#pragma once

#include "base/ids.hpp"

namespace pset {

// It repeats its ARP request after so long, and sends that neighbour nothing meanwhile.
constexpr Duration kArpRetry = std::chrono::seconds(1);

}  // namespace pset
