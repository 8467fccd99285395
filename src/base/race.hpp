// An experiment: $PSET_RACE picks the protocol of a repair. See journal/shorter-repair.md.
#pragma once

#include <cstdlib>
#include <string_view>

namespace pset {

// "plain": no alarm. "ride": the alarm goes with the entry, whose decision waits for the outcome's.
inline bool races(std::string_view protocol) {
  static const char* const chosen = std::getenv("PSET_RACE");
  return chosen != nullptr && chosen == protocol;
}

}  // namespace pset
