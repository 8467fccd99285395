// What a daemon asks of its disk. The disk's log begins after its *base*. A snapshot and the
// archive stand for the entries up to there.
#pragma once

#include <memory>
#include <vector>

#include "agreement/snapshot.hpp"

namespace pset {

// A yes to the census of `pset init`.
struct Enlistment {
  JobId job;
  Incarnation incarnation;

  bool operator==(const Enlistment&) const = default;
  PSET_FIELDS(job, incarnation)
};

// All of it or none must survive a crash.
struct Write {
  Term term;              // the highest that this daemon has seen or voted in
  bool readable = false;  // false from an emptied or damaged disk until the daemon is admitted
  Index commit;
  Index first;  // the log is cut before this index, then `entries` are appended
  std::vector<EntryPointer> entries;
  // It follows the base, or else the last write's stretch. What the archive has beyond the base is
  // never read, and need not survive a failed write or a restart.
  std::shared_ptr<const Stretch> archive;
  // It becomes the base, which `archive` reaches exactly. `first` is beyond it.
  std::shared_ptr<const SnapshotParts> snapshot;
  bool torn = false;  // from the dropping of a bad last record until the daemon is admitted
  std::vector<Enlistment> enlisted;  // only while the log is empty
};

// What a disk held at start-up: the last write's state. After damage, `readable` is false.
struct Recovered {
  Term term;
  bool readable = false;
  Index commit;
  Index last;
  Index base;
  bool torn = false;                 // a last record was dropped, which may have been acknowledged
  std::vector<Enlistment> enlisted;  // none after damage
};

// Reads what finished writes have stored. Each call can fail with PSET_PENDING: ask again at a
// later flush.
class LogReader {
 public:
  virtual ~LogReader() = default;
  // An entry after the base. It is never asked for one that a write under way cuts.
  [[nodiscard]] virtual Result<EntryPointer> read(Index index) = 0;
  // The archive's first entry after `after`; PSET_NOT_FOUND if there is none.
  [[nodiscard]] virtual Result<IndexedEntry> read_archive(Index after) {
    return fail(PSET_NOT_FOUND, "the archive has no entry after {}", after.value);
  }
  // PSET_NOT_FOUND if the base's snapshot has no such part.
  [[nodiscard]] virtual Result<SnapshotPart> read_snapshot(uint32_t part) {
    return fail(PSET_NOT_FOUND, "the snapshot has no part {}", part);
  }

  // All the parts, joined.
  [[nodiscard]] Result<SnapshotPointer> read_whole_snapshot();
};

}  // namespace pset
