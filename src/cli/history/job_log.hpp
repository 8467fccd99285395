// The committed part of a job's log, from a daemon's directory. A daemon that is there gives what
// its disk lacks.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "cli/daemons.hpp"
#include "cli/output.hpp"
#include "directory/change.hpp"
#include "directory/commit_rows.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {

class JobLog {
 public:
  // Of a local cluster, the log that is known to be committed furthest. Fails if the
  // directory is of another job than the caller.
  explicit JobLog(const std::filesystem::path& dir);
  // The same without asking a daemon, for a caller whose own call has just had no answer.
  [[nodiscard]] static JobLog from_files(const std::filesystem::path& dir);
  // From the files too, whichever job the caller is of.
  [[nodiscard]] static JobLog of_earlier_run(const std::filesystem::path& dir);
  // The record of a commit lags, so a killed daemon's log has more than it can vouch for. This
  // takes those entries too, for a caller that asks only what processes have reported.
  [[nodiscard]] static JobLog with_unsure_entries(const std::filesystem::path& dir);

  // The last entry that is known to be committed.
  [[nodiscard]] Index last() const { return last_; }
  // Why the job may have more than that; empty if it can't.
  [[nodiscard]] const std::string& gap() const { return gap_; }
  // Whether the gap has entries that this node knew of, or may: the log is damaged, cut or behind.
  [[nodiscard]] bool lacks_entries() const { return lacks_entries_ && !gap_.empty(); }
  [[nodiscard]] bool is_damaged() const { return log_ && !log_->damage().empty(); }
  // The next one that is kept. Compaction drops entries that have only meetings, or nothing.
  [[nodiscard]] std::optional<IndexedEntry> after(Index index);
  // One that is kept.
  [[nodiscard]] EntryPointer entry(Index index);
  [[nodiscard]] static Batch batch_of(const Entry& entry) {
    return unfold_commits(must(decode<Batch>(entry.batch)));
  }
  // Of a job's first entry: the whole layout, with all that it has inherited.
  [[nodiscard]] static Layout layout_in(const Entry& first);
  [[nodiscard]] std::optional<End> end();
  // Whether the file has any end, though it may be provisional, or not known to be committed.
  [[nodiscard]] bool may_have_an_end();

 private:
  JobLog() = default;
  void read_beside(const Daemon& daemon);
  [[nodiscard]] bool fetch_rest(const Daemon& daemon);
  void read_alone(const std::filesystem::path& dir);
  void note_damage();
  void lack(std::string why);
  // Of those in `dir`, if it has more than `log_`. Gives the first failure to open one.
  [[nodiscard]] std::optional<Error> take_longest_log(const std::filesystem::path& dir);
  [[nodiscard]] Result<IndexedEntry> recall(Index after);

  std::optional<std::filesystem::path> daemon_;  // its directory, if one has peers to mend it from
  std::unique_ptr<StoredLog> log_;               // null if the daemon has told all
  std::vector<IndexedEntry> told_;  // by the daemon, after those that `log_` has as committed
  Index last_;
  std::string gap_;
  bool lacks_entries_ = false;
  bool has_roomless_copy_ = false;  // among the logs that were opened
};

// The job's end if it has come: from a daemon, or else from what the daemons left on disk.
// PSET_UNREACHABLE if no daemon answers and no log shows an end, and PSET_CONFLICT for another job.
[[nodiscard]] Result<std::optional<End>> find_end(const std::filesystem::path& dir);

// A daemon knows of the end a moment before its log does, which a script may be about to copy.
void await_end_on_disk(const std::filesystem::path& dir);

// Prints the end, and returns its status as an exit code that is 0 only for 0. With a name,
// the end is that world's.
[[nodiscard]] int conclude(const Output& out, const End& end, const std::string& world = "");

}  // namespace pset::cli
