// Which files in a local cluster's folder are pset's. Users may keep their own anywhere among them.
#pragma once

#include <filesystem>
#include <vector>

namespace pset::cli {

// The entries of a state directory that belong to its job, and move with it.
[[nodiscard]] std::vector<std::filesystem::path> job_files(const std::filesystem::path& state);

// Whether a write to `path` would spoil a file of the job in `dir`, or of any daemon, local cluster
// or copy of a log. The file need not exist yet.
[[nodiscard]] bool is_a_jobs_file(const std::filesystem::path& path,
                                  const std::filesystem::path& dir);

// `shelf` is a folder to which those have been moved, and need not exist.
// Fails if there is anything in it, at any depth, that pset has not made.
void require_only_a_job_in(const std::filesystem::path& shelf);
// Deletes what pset has made there. Anything else stays, with the folders that lead to it.
void remove_job_in(const std::filesystem::path& shelf);

}  // namespace pset::cli
