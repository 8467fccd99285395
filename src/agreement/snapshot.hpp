// What takes the place of the log's beginning. A *snapshot* has the state that those entries made,
// and the *archive* has the entries themselves, less the meetings that nobody can need any more.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agreement/roster.hpp"
#include "agreement/wave.hpp"

namespace pset {

// The job after the committed entry `index`.
struct Snapshot {
  Index index;
  Duration time{};  // of that entry
  Genesis genesis;
  std::vector<LogPosition> term_starts;  // the first entry of each term, from entry 1 on
  Roster roster;
  Index roster_index;  // of the entry that made it
  std::string state;   // an encoded AppliedState

  [[nodiscard]] bool valid() const;
  PSET_FIELDS(index, time, genesis, term_starts, roster, roster_index, state)
};
using SnapshotPointer = std::shared_ptr<const Snapshot>;

// The position of an entry in a log with these terms.
[[nodiscard]] LogPosition position_in(const std::vector<LogPosition>& term_starts, Index index);

// A snapshot is stored and sent in parts, so that no step has to move all of it.
struct SnapshotPart {
  Index index;
  uint64_t digest = 0;  // of all the parts' bytes
  uint32_t number = 0;  // from 0
  uint32_t count = 0;
  std::string bytes;

  [[nodiscard]] bool valid() const { return number < count; }
  PSET_FIELDS(index, digest, number, count, bytes)
};
using SnapshotParts = std::vector<SnapshotPart>;  // all of them, in order

[[nodiscard]] SnapshotParts split(const Snapshot& snapshot, size_t part_bytes);
// Safe on any parts.
[[nodiscard]] Result<SnapshotPointer> join(const SnapshotParts& parts);

struct IndexedEntry {
  Index index;
  EntryPointer entry;

  [[nodiscard]] bool valid() const { return entry != nullptr; }
  PSET_FIELDS(index, entry)
};

// The entry that was found, if it has this index, and otherwise PSET_NOT_FOUND.
[[nodiscard]] Result<EntryPointer> only_at(Index index, const Result<IndexedEntry>& found);

// All that an archive must hold of the entries after `after`, up to `through`.
struct Stretch {
  Index after;
  Index through;
  std::vector<IndexedEntry> entries;

  [[nodiscard]] bool valid() const;
  PSET_FIELDS(after, through, entries)
};

}  // namespace pset
