// What a daemon leaves in its directory when the job ends. Without it, a process that comes late
// could not tell a daemon that has gone for good from one that has yet to start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/descriptor.hpp"
#include "base/ids.hpp"

namespace pset {

constexpr std::string_view kEndNoteName = "_pset.ended";

struct EndNote {
  JobId job;
  int32_t status = 0;
};

// `folder` is the daemon's. Without the note, late processes wait until their deadlines.
[[nodiscard]] Result<> leave_end_note(const Descriptor& folder, EndNote note);
// A starting daemon calls this before it opens or makes its log.
void remove_end_note(const std::filesystem::path& dir);
// Gives the note of a release up to 0.4.0 its present name.
void adopt_end_note(const std::filesystem::path& dir);
// The job's status. A note without a log is void, since that directory is free for a new job.
// So is one in another user's directory, and if `job` is given, one that does not name that job.
[[nodiscard]] std::optional<int32_t> read_end_note(const std::filesystem::path& dir,
                                                   JobId job = {});
// Whether the directory has the end of another run than `meant`. For a newcomer that names no run,
// every end is: it may be meant for the next run there.
[[nodiscard]] bool holds_another_runs_end(const std::filesystem::path& dir, JobId meant);

// A daemon holds such a sign for each of its ports from the job's end on, even a provisional one.
// It then stays only while ranks save their state, so the next job waits for it.
void raise_end_sign(Address port);
[[nodiscard]] bool has_end_sign(Address port);

}  // namespace pset
