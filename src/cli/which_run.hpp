// Which run a command answers for. Two runs can have one name, host list and directory, and differ
// only in their job ids. So an end that a command finds already there may be of the run before the
// one that it was started for.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "directory/request.hpp"

namespace pset::cli {

// False for a copy of a log alone, and for a whole cluster's folder.
[[nodiscard]] bool has_had_daemon(const std::filesystem::path& dir);

// Of the run in a daemon's or a local cluster's directory; 0 if none shows.
[[nodiscard]] JobId run_id_in(const std::filesystem::path& dir);

// For a command that was given the id. It fails if another run is still there after `patience`.
void await_run(const std::filesystem::path& dir, JobId run, Duration patience);

// For one that was not. If the directory's run has ended, a new daemon gets kHandoverTime to take
// or mark the directory, and if none does, that end is returned. But once `command` has given that
// end there, or other hosts show the next run, the daemon gets all of `patience`, and then the
// command fails. Without patience, the caller means the run that is there.
std::optional<End> await_successor(const std::filesystem::path& dir, std::string_view command,
                                   Duration patience);
void announce_wait_for_successor(const std::filesystem::path& dir, Duration patience);

// Notes that `command` has given the status of the directory's run, if that has ended.
void note_status_given(const std::filesystem::path& dir, std::string_view command);

}  // namespace pset::cli
