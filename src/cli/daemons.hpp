// Finding the daemon that --dir means, and asking it things.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "local/admin.hpp"
#include "wire/stream.hpp"

namespace pset::cli {

// How often a command that waits for something looks again.
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// A frozen daemon must not hold up a command when its neighbour would do as well.
constexpr Duration kQuickAnswer = std::chrono::milliseconds(250);

// Where a local cluster's daemon writes its messages, in its directory.
constexpr std::string_view kMessagesName = "psetd.log";

// STATE/node<i>.
[[nodiscard]] std::filesystem::path node_directory(const std::filesystem::path& state,
                                                   uint32_t node);
// False for what a user has made under such a name. An empty folder may be an emptied disk.
[[nodiscard]] bool is_node_directory(const std::filesystem::path& path);
// A local cluster's daemon directories, in order; for any other directory, just itself.
[[nodiscard]] std::vector<std::filesystem::path> daemon_directories(
    const std::filesystem::path& dir);

// Whether one is running in exactly this directory, even one that does not answer.
[[nodiscard]] bool has_daemon(const std::filesystem::path& dir);
// The command fails if another user could have put there what it would trust or overwrite.
void require_own_folder(const std::filesystem::path& dir);
// Fails with PSET_CONFLICT if the directory is another job's, whether or not a daemon is there.
[[nodiscard]] Result<> check_owner(const std::filesystem::path& dir);

// Disks that take longer to commit a request are taken to hang.
constexpr Duration kTimeForDisks = std::chrono::seconds(20);
// admin::call, which gives a Submit that long.
[[nodiscard]] Result<admin::Status> call_patiently(const std::filesystem::path& dir,
                                                   admin::Request request);

struct Daemon {
  std::filesystem::path dir;
  admin::Status status;  // when it was found
};

// Of a local cluster, a daemon that answers, and if it can one that hears a quorum.
[[nodiscard]] Result<Daemon> find_daemon(const std::filesystem::path& dir,
                                         admin::GetStatus request = {});
// The same, but the command fails unless the daemon has a job, and the one that it is meant for.
[[nodiscard]] Daemon find_job(const std::filesystem::path& dir, admin::GetStatus request = {});
// The command fails if it is meant for another run than the one in `dir`.
void require_run(const std::filesystem::path& dir, JobId found, JobId meant);
// Has a daemon commit the end, unless the job has one. A daemon answers within 2 s, and slow disks
// may take longer, so it is asked again for `patience` while the outcome is unknown.
Result<> submit_end(const std::filesystem::path& dir, const End& end, Duration patience,
                    const std::function<void()>& pause);
// Whether it is one of the local cluster in `dir`, whose other logs may have more than it knows.
[[nodiscard]] bool may_be_a_straggler(const Daemon& daemon, const std::filesystem::path& dir);
// Throws if its log may be an earlier run's.
void require_sure(const Daemon& daemon);

}  // namespace pset::cli
