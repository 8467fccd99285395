// Says when to compact the log, and how far.
//
// The applied entries are cut into *periods*. When one ends, all before it are compacted. So the
// log always keeps a whole period, for peers and processes that are a little behind, and to show
// which older meetings have been followed by another.
#pragma once

#include <optional>

#include "agreement/log.hpp"
#include "base/draws.hpp"
#include "directory/change.hpp"
#include "node/compaction.hpp"

namespace pset {

struct CompactionPolicy {
  // A period has once to twice as many bytes as this, or as one in so many of the snapshot's.
  size_t period_bytes = size_t{256} << 10;
  size_t snapshot_share = 2;
  // Each daemon waits for a random part of this, so that one large entry doesn't set all to work.
  Duration spread = std::chrono::seconds(1);
  size_t part_bytes = size_t{256} << 10;
};

class Compactor {
 public:
  Compactor(Log& log, CompactionPolicy policy, uint64_t seed);

  // Takes every applied entry, in order.
  void note(Time now, Index index, const Entry& entry, const Batch& batch);
  void note_snapshot(size_t bytes);
  // One at a time, each followed by finish().
  [[nodiscard]] std::optional<CompactionOrder> take_order(Time now);
  void finish(Result<Compaction> done);
  [[nodiscard]] Time deadline() const { return can_order() ? due_at_ : kNever; }

 private:
  [[nodiscard]] bool can_order() const;

  Log& log_;
  CompactionPolicy policy_;
  Draws draws_;
  size_t period_bytes_ = 0;
  size_t bytes_ = 0;  // of the open period
  Index noted_;
  Index period_end_;  // of the last that has ended
  Index ripe_;        // and of the one before
  Time due_at_ = kNever;
  bool busy_ = false;
};

}  // namespace pset
