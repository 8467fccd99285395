// A lease has two lengths. A node that hears from nobody keeps it for the short one, and its peers
// can extend that up to Settings::lease(), its *ceiling*. journal/short-lease.md weighs them.
#pragma once

#include <algorithm>

#include "agreement/entry.hpp"

namespace pset {

// It outlasts a cut within the ride-through: the last grant is up to two beats old, and then a peer
// must be asked. A shorter node timeout does not make launchers pass a lease on any sooner.
[[nodiscard]] inline Duration short_lease(const Settings& settings) {
  const Duration ride_through = std::max(settings.ride_through(), Settings().ride_through());
  return std::min(settings.lease(),
                  settings.with_arp(ride_through) + 5 * settings.beat_interval() / 2);
}

// From the end of an ousted node's lease until later ranks may start.
[[nodiscard]] inline Duration lease_margin(const Settings& settings) {
  return settings.lease_with_margin() - settings.lease();
}

}  // namespace pset
