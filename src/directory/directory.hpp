// Everything that the committed log says about sets and processes. Every daemon keeps one.
#pragma once

#include <functional>
#include <optional>

#include "base/bitmap.hpp"
#include "directory/view.hpp"

namespace pset {

// Contacts are not kept here: only processes read them, from shared memory.
struct ProcessRecord {
  NodeId node;
  Label label;
  bool live = false;
};

class Directory {
 public:
  // Applies the next committed change. `time` is its entry's, since the Unix epoch.
  [[nodiscard]] Result<> apply(Index index, Duration time, const Change& change);

  [[nodiscard]] const View& view() const;
  // Nothing if the id has not attached.
  [[nodiscard]] std::optional<ProcessRecord> process(ProcessId id) const;
  [[nodiscard]] std::vector<ProcessId> live_processes_on(NodeId node) const;
  [[nodiscard]] bool has_live_processes(NodeId node) const;
  [[nodiscard]] uint32_t live_count() const;
  [[nodiscard]] uint32_t spare_count() const;
  [[nodiscard]] bool held() const;
  [[nodiscard]] const Bitmap& drained() const;
  [[nodiscard]] const std::optional<End>& ended() const;

  // Any committed version, rebuilt from a bounded number of entries. PSET_NOT_YET if the version is
  // above the name's last, and PSET_NOT_FOUND if the name has never been used.
  using ReadBatch = std::function<Result<Batch>(Index)>;
  [[nodiscard]] Result<SetPointer> history(const SetName& set, const ReadBatch& read) const;
};

}  // namespace pset
