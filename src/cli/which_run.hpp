// Which run a command answers for. Two runs can have one name, host list and directory, and differ
// only in their job ids. So an end that a command finds already there may be of the run before the
// one that it was started for.
#pragma once

#include <filesystem>

#include "base/ids.hpp"
#include "cli/failure.hpp"

namespace pset::cli {

// False for a copy of a log alone, and for a whole cluster's folder.
[[nodiscard]] bool has_had_daemon(const std::filesystem::path& dir);

// A log or a local cluster that its successor has set aside. No run starts there.
[[nodiscard]] bool is_shelved(const std::filesystem::path& dir);

// Of the run in a daemon's or a local cluster's directory; 0 if none shows.
[[nodiscard]] JobId run_id_in(const std::filesystem::path& dir);

// Fails if $PSET_JOB_ID names another run than the one that has the directory. No run takes over a
// copy of a log, or one that has been set aside, so whoever names those means them. The next run
// may start in a copy of a whole directory, so that counts as the original does.
void require_meant_run(const std::filesystem::path& dir);

// For a command that was given the id. It fails if another run is still there after `patience`.
void await_run(const std::filesystem::path& dir, JobId run, Duration patience);

// For one that was not. If the directory's run has ended, it fails unless a new daemon takes or
// marks the directory within `patience`. Without patience, the caller means the run that is there.
void await_successor(const std::filesystem::path& dir, Duration patience);
void announce_wait_for_successor(const std::filesystem::path& dir, Duration patience);
[[nodiscard]] Failure no_new_run(const std::filesystem::path& dir, JobId last);

// Then that run's final status waits for this command. A job that a rank has submitted inherits the
// rank's environment, but is another run.
[[nodiscard]] bool is_part_of_a_rank(JobId run);

}  // namespace pset::cli
