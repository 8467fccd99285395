// Moves a disk's base forward to a snapshot, the daemon's own or a peer's. The archive is written
// first. So a disk gives up no entry before it has the archive that replaces it, and whoever holds
// an entry holds the history of all before it.
#pragma once

#include <memory>
#include <optional>

#include "agreement/log_io.hpp"

namespace pset {

class Rebase {
 public:
  explicit Rebase(Index base) : base_(base), archived_(base) {}

  [[nodiscard]] Index base() const { return base_; }
  // The index of the snapshot that is to become the base; 0 if there is none.
  [[nodiscard]] Index target() const { return target_ ? target_->front().index : Index(); }
  // After which entry the archive must be continued, before anything more can be written.
  [[nodiscard]] std::optional<Index> wanted_after() const;
  [[nodiscard]] bool has_write() const { return next_ != nullptr; }

  // Does nothing unless the snapshot is beyond the base and the target.
  void aim_at(SnapshotParts snapshot);
  // True if it is the stretch that was wanted.
  bool add(Stretch stretch);

  // Gives the write its archive and snapshot, if they are due.
  void fill(Write& write) const;
  void write_begun(const Write& write);
  void write_finished();
  // The disk's log now ends at `durable`, having been left as it was or emptied.
  void write_failed(Index durable);

 private:
  Index base_;
  Index archived_;  // on the disk
  std::shared_ptr<const SnapshotParts> target_;
  std::shared_ptr<const Stretch> next_;  // follows archived_, until its write has ended
  bool handed_next_ = false;             // to the write under way
  bool handed_base_ = false;             // and a snapshot at its end
};

}  // namespace pset
