// The committed part of a job's log, read from a daemon's directory with or without the daemon.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cli/output.hpp"
#include "directory/change.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {

class JobLog {
 public:
  // Of a local cluster, the log that is known to be committed furthest. Fails if the
  // directory is of another job than the caller.
  explicit JobLog(const std::filesystem::path& dir);

  // The last entry that is known to be committed.
  [[nodiscard]] Index last() const { return last_; }
  // Why the job is known to have more than that; empty if it is not.
  [[nodiscard]] const std::string& gap() const { return gap_; }
  [[nodiscard]] bool is_damaged() const { return !log_->damage().empty(); }
  [[nodiscard]] bool may_be_cut_short() const { return may_be_cut_short_; }
  // Says so if the log is damaged, cut short, or behind its own daemon.
  void warn() const;
  // The next one that is kept. Compaction drops entries that have only meetings, or nothing.
  [[nodiscard]] std::optional<IndexedEntry> after(Index index);
  // One that is kept.
  [[nodiscard]] EntryPointer entry(Index index);
  [[nodiscard]] static Batch batch_of(const Entry& entry) {
    return must(decode<Batch>(entry.batch));
  }
  [[nodiscard]] std::optional<End> end();

 private:
  // Of those in `dir`, if it has more than `log_`. Gives the first failure to open one.
  [[nodiscard]] std::optional<Error> take_longest_log(const std::filesystem::path& dir);
  [[nodiscard]] Result<IndexedEntry> recall(Index after);

  std::optional<std::filesystem::path> daemon_;  // its directory, if one has peers to mend it from
  std::unique_ptr<StoredLog> log_;
  Index last_;
  std::string gap_;
  bool is_behind_ = false;
  bool has_roomless_copy_ = false;  // among the logs that were opened
  bool may_be_cut_short_ = false;
};

// The job's end if it has come: from a daemon, or else from what the daemons left on disk.
// PSET_UNREACHABLE if no daemon answers and no log shows an end, and PSET_CONFLICT for another job.
[[nodiscard]] Result<std::optional<End>> find_end(const std::filesystem::path& dir);

// A daemon knows of the end a moment before its log does, which a script may be about to copy.
void await_end_on_disk(const std::filesystem::path& dir);

// Prints the end, and returns its status as an exit code that is 0 only for 0.
[[nodiscard]] int conclude(const Output& out, const End& end);

}  // namespace pset::cli
