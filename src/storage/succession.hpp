// Which log a daemon goes on with, when DIR/log is not the file that it has open: after a late
// mount, a remount, a restore or a rename. It never displaces a log that is better than its own,
// never goes back behind what it has confirmed, and leaves no copy that passes for current.
#pragma once

#include "storage/durable_log.hpp"

namespace pset {

// Remembers what rests on the logs that one incarnation has held, even once they are lost.
class Succession {
 public:
  // Call it with the log as found, and after each change.
  void note(const StoredLog& held);
  // Whether the daemon should start again on `found`. `held` is what it can still read of its own.
  [[nodiscard]] bool prefers(const StoredLog& found, const Recovered& held) const;
  // Whether `found` may be the first half of a restore, under a daemon that has held nothing.
  [[nodiscard]] bool awaits_archive_of(const StoredLog& found) const;

 private:
  std::optional<Index> last_;
  Recovered readable_;  // the last state that was
  uint64_t salt_ = 0;   // of that log
  bool has_confirmed_ = false;
};

// Whether `found` is sound, and has the records of `held` in the same places.
[[nodiscard]] Result<bool> continues(const StoredLog& found, DurableLog& held);
// Opens such a log in the state of `held`, so without a write that was never confirmed.
[[nodiscard]] Result<std::unique_ptr<DurableLog>> resume(const DurableLog::Options& options,
                                                         const StoredLog& found, DurableLog& held);

// `held` had `left` open. If it has gone on in a copy, and `left` was renamed or hidden, this
// makes `left` a log that is not `readable`, and returns true.
[[nodiscard]] Result<bool> retire(const Descriptor& left, DurableLog& held);

}  // namespace pset
