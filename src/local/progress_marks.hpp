// The memory in which a node's ranks tell their launcher of progress.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace pset {

// Holds the memory's path.
constexpr const char* kProgressVariable = "PSET_PROGRESS_MARKS";

// On a cache line of its own, so that ranks don't slow each other.
struct alignas(64) ProgressMark {
  std::atomic<int64_t> nanoseconds;  // by the steady clock; 0 until the rank's first call
};

// By PSET_LOCAL_RANK.
using ProgressMarks = std::array<ProgressMark, 1024>;

}  // namespace pset
