// The work that planning takes, counted in slots read or copied. The coordinator plans on its event
// loop, and planning reads no clock, so this is what bounds its time.
#pragma once

#include <cstddef>

namespace pset {

using Effort = size_t;

// What each costs beside one slot.
constexpr Effort kEditEffort = 3;      // a slot of a set that gets a new version
constexpr Effort kProcessEffort = 4;   // checking a process's record
constexpr Effort kVisitEffort = 16;    // coming by a set, among all of them
constexpr Effort kNameEffort = 64;     // looking a set up
constexpr Effort kSpliceEffort = 128;  // making, encoding and applying one

// A batch takes no more requests after this much.
constexpr Effort kFullBatchEffort = 1U << 22;

}  // namespace pset
