// Taking over a directory and a port that an earlier job may have left, or may be leaving.
#pragma once

#include "daemon/logger.hpp"
#include "daemon/options.hpp"
#include "local/job_note.hpp"
#include "storage/data_directory.hpp"

namespace pset {

// Locks the directory, and waits for the ports. Each may still be held by a daemon
// whose job has just ended. Another job's files then go to DIR/earlier, and this job's come back
// from there. A job without a name is refused, unless its log is here or the options allow it.
[[nodiscard]] Result<DirectoryLock> take_over(const DaemonOptions& options, Logger& logger);

// From now on until this process exits, take_over() in the next job's daemon waits for this one.
void show_end(const DaemonOptions& options);

// It keeps what an earlier daemon's note has said of the same job.
[[nodiscard]] JobNote note_for(const DaemonOptions& options, const Result<JobNote>& old);
// Writes the job's note, unless it is there and right. take_over() does this too.
[[nodiscard]] Result<> leave_note(const DaemonOptions& options, const DirectoryLock& lock);

}  // namespace pset
