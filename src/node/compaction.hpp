// Makes a snapshot and a stretch of the archive out of a stored log. It replays the entries on the
// snapshot before, and so shares nothing with the running node and can take its time on another
// thread.
#pragma once

#include "agreement/log_io.hpp"

namespace pset {

// All these entries are committed, and on the disk.
struct CompactionOrder {
  Index base;
  Index through;  // the new base
  Index horizon;  // the entries up to here show which meetings have been followed by another
  size_t part_bytes = 0;
};

struct Compaction {
  Stretch stretch;
  SnapshotParts snapshot;
};

// `log` must wait for its disk.
[[nodiscard]] Result<Compaction> compact(LogReader& log, const CompactionOrder& order);

}  // namespace pset
