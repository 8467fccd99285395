// What Linux does when a request for a neighbour's address is lost, as in a loss of carrier.
#pragma once

#include "base/ids.hpp"

namespace pset {

// It repeats its ARP request after a second, by a timer that can be 80 ms late, and sends that
// neighbour nothing meanwhile.
constexpr Duration kArpRetry = std::chrono::milliseconds(1100);

}  // namespace pset
