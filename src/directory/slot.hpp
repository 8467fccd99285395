// What a list stores for one rank: a process's id, or a vacancy that remembers whose rank it was.
//
// That memory is what lets a union hold one vacant rank for a process that was in several of its
// parents, and lets one spare fill all of that process's ranks later, under any coordinator. Users
// see every vacancy as PSET_VACANT.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace pset {

using Slot = uint32_t;
using Slots = std::vector<Slot>;

constexpr Slot kVacantBit = 1U << 31;

constexpr Slot vacancy_of(ProcessId former) { return former.value | kVacantBit; }
constexpr bool is_vacant(Slot slot) { return slot == 0 || slot >= kVacantBit; }
// Who holds the rank; 0 if nobody does.
constexpr ProcessId holder(Slot slot) { return ProcessId(slot < kVacantBit ? slot : 0); }
// Who holds the rank, or held it last.
constexpr ProcessId owner(Slot slot) { return ProcessId(slot & ~kVacantBit); }

}  // namespace pset
