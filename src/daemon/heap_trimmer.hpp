// Gives the kernel back the memory that large entries and snapshots passed through. The heap keeps
// it while they follow each other, as in a launch, since it would only be faulted in again.
#pragma once

#include <malloc.h>

#include "node/node.hpp"

namespace pset {

class HeapTrimmer {
 public:
  // It needs no timer of its own: beats wake a daemon often enough.
  void after_flush(Time now, const Effects& effects) {
    const auto is_large = [](const Applied& applied) {
      return applied.entry->batch.size() >= kLargeBytes;
    };
    const bool compacted = effects.write && effects.write->snapshot;
    if (effects.restored || compacted || std::ranges::any_of(effects.applied, is_large))
      due_ = now + kQuiet;
    if (now < due_) return;
    due_ = kNever;
    ::malloc_trim(0);
  }

 private:
  static constexpr size_t kLargeBytes = 32 << 10;
  static constexpr Duration kQuiet = std::chrono::seconds(1);

  Time due_ = kNever;
};

}  // namespace pset
