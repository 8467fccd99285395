// All that the log says of one world, over all of its attempts.
#pragma once

#include "directory/flush_state.hpp"
#include "directory/world_state.hpp"

namespace pset {

// Times are those of entries. A world that has ended keeps its terms, times, counts and end, and
// its checkpoints, since the last of them may have yet to reach the disk.
struct WorldRecord {
  WorldTerms terms;  // of a world that nobody has declared, only the set is known
  WorldState state;  // of the last attempt that has met
  std::optional<WorldCheckpoint> checkpoint;
  // The last checkpoint that is not in memory. A snapshot from before log format 7 does not tell.
  std::optional<WorldCheckpoint> on_disk;
  std::optional<MemoryCheckpoint> in_memory;  // the last commit, which may have been lost since
  std::optional<InputMark> input;             // of what rank 0 was last given to read
  FlushState flush;
  std::optional<End> end;  // its own; the job's end stops a world without giving it one
  Duration started_at{};   // when it was declared
  Duration ended_at{};
  uint32_t ranks = 0;            // the size of a declared world's set; 0 until that is made
  Index changed_at;              // the last entry that changed this record or the world's set
  Bitmap suspects;               // the nodes from which a Swap has moved it
  bool is_inherited = false;     // `pset start` made it in an earlier run, and it was unfinished
  bool has_lost_output = false;  // in any attempt, so it can't get 0

  [[nodiscard]] const std::string& name() const { return terms.set; }
  PSET_FIELDS(terms, state, checkpoint, on_disk, in_memory, input, flush, end, started_at, ended_at,
              ranks, changed_at, suspects, is_inherited, has_lost_output)
};

}  // namespace pset
