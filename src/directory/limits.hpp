// The directory's limits. Names and contacts have theirs in pset.h, and ids in base/ids.hpp.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace pset {

constexpr size_t kMaxSets = 16384;              // at one time, unions included
constexpr size_t kMaxUnions = 1024;             // at one time
constexpr size_t kMaxNames = 65536;             // ever used in one job
constexpr size_t kMaxParents = 4096;            // of one union, intersection or difference
constexpr size_t kMaxTotalParents = 1U << 16;   // of all unions, added up
constexpr size_t kMaxMergedRanks = 1U << 23;    // the sizes of those parents, added up
constexpr size_t kMaxTotalRanks = 1U << 23;     // the sizes of all sets, added up
constexpr uint32_t kMaxLayoutRanks = 1U << 21;  // a layout names only ranks below this
constexpr size_t kMaxEdits = 4096;              // in one publish
constexpr size_t kMaxPublishBytes = 4U << 20;   // of the change that one publish makes, encoded
constexpr size_t kMaxReasonBytes = 1024;        // for ending the job

// A rank that has crashed this often within the window gets a CrashBar.
constexpr size_t kMaxCrashes = 5;
constexpr std::chrono::minutes kCrashWindow{10};
// For this long after a node was evicted, or failed with new work, its spares are the last choice.
constexpr std::chrono::minutes kFlapWindow{10};
// More places than this are filled in order, wherever they were. Keeping each node's together can
// take 20 bytes of the entry for every place, if the ranks were dealt out to the nodes in turn.
constexpr size_t kMaxPlacedByNode = 8192;

}  // namespace pset
