// Builds one batch, and keeps a directory as it will be once that batch has been applied.
#pragma once

#include "directory/directory.hpp"

namespace pset {

class BatchWriter {
 public:
  BatchWriter(Directory& ahead, Index index, Duration wall_time)
      : ahead_(ahead), index_(index), wall_time_(wall_time) {}

  // Applies `part` at once, and makes it part of the open change. Only the last part of a change
  // may have `sets` or `enlisted`, and only one part each of `end`, `hold`, `drain`, `kept` and
  // `author`. Attaches and departures are parts by themselves.
  void add(Change part);
  // Ends the open change, if there is one.
  void close() { open_ = false; }

  [[nodiscard]] bool full() const;
  [[nodiscard]] const std::vector<Change>& changes() const { return batch_.changes; }
  [[nodiscard]] Batch finish() && { return std::move(batch_); }

 private:
  Directory& ahead_;
  Index index_;
  Duration wall_time_;
  Batch batch_;
  bool open_ = false;
  size_t bytes_ = 0;  // without attaches
  size_t attach_bytes_ = 0;
};

}  // namespace pset
