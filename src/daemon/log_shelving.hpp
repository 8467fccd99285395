// Whose log a directory holds, and DIR/earlier, where the logs of other jobs are kept. No log with
// a record in it is ever deleted or replaced.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "agreement/entry.hpp"
#include "base/job_identity.hpp"
#include "daemon/logger.hpp"

namespace pset {

// Moves another job's files to a shelf, and takes this job's back from one. The caller must hold
// the directory's lock. After a kill at any step, the next call finishes the work.
[[nodiscard]] Result<> clear_for(const std::filesystem::path& dir, const JobIdentity& job,
                                 Logger& logger);

// For a running daemon that is about to put its files back: moves another job's to a shelf.
[[nodiscard]] Result<> make_way(const std::filesystem::path& dir, const JobIdentity& job);

// Moves this job's own files to a shelf from which they don't come back.
[[nodiscard]] Result<> put_away(const std::filesystem::path& dir, const JobIdentity& job,
                                Logger& logger);

// Whether clear_for() would leave a log of this job's in `dir`.
[[nodiscard]] Result<bool> has_log_of(const std::filesystem::path& dir, const JobIdentity& job);

// Whether the note or the log there shows its job's end.
[[nodiscard]] bool holds_an_end(const std::filesystem::path& dir);

// The first roster, with its addresses, if `dir` holds this job's log.
[[nodiscard]] std::optional<std::vector<Host>> recall_hosts(const std::filesystem::path& dir,
                                                            const JobIdentity& job);

}  // namespace pset
