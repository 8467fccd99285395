// A daemon's durable log, and the ways in which it can be lost.
#pragma once

#include <optional>
#include <vector>

#include "agreement/log_io.hpp"

namespace pset::sim {

class Disk : public LogReader {
 public:
  [[nodiscard]] Result<EntryPointer> read(Index index) override;
  [[nodiscard]] Result<IndexedEntry> read_archive(Index after) override;
  [[nodiscard]] Result<SnapshotPart> read_snapshot(uint32_t part) override;
  [[nodiscard]] const Recovered& state() const { return state_; }
  [[nodiscard]] size_t records() const { return records_.size(); }

  void begin(Write write);
  [[nodiscard]] bool writing() const { return pending_.has_value(); }
  // Makes the write under way durable, and returns it.
  const Write& sync();
  // Forgets the write under way, as the cutting of a torn tail does, and what the archive has
  // beyond the base.
  void tear();

  // Goes back to an old copy, of so many records. With none, the disk is empty.
  void roll_back(size_t records);
  // Loses all after so many records, but knows that it has. Compaction has put those before the
  // last snapshot in one piece, so they go together.
  void damage(size_t records);

 private:
  void replay(const Write& record);

  std::vector<Write> records_;
  std::optional<Write> pending_;
  Recovered state_;
  std::vector<EntryPointer> entries_;  // after the base
  std::shared_ptr<const SnapshotParts> snapshot_;
  std::vector<IndexedEntry> archive_;
  Index archived_;
};

}  // namespace pset::sim
