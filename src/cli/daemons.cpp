#include "cli/daemons.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/duration.hpp"
#include "base/own_folder.hpp"
#include "cli/failure.hpp"
#include "cli/output.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostTried = 8;

// After a restart nothing may have been applied yet.
auto knowledge(const admin::Status& status) { return std::pair(status.applied, status.last); }

// The note comes a moment after the end, and never if the disk is full. A copy of a log has no
// lock, and is no daemon's directory.
bool shows_an_end(const fs::path& dir) {
  if (read_end_note(dir)) return true;
  if (const auto status = admin::call(dir, admin::GetStatus{}, kQuickAnswer)) {
    return status->ended.has_value();
  }
  if (read_end_note(dir)) return true;
  if (!id_of(dir / kLockName)) return false;
  const auto log = StoredLog::open_read_only(dir);
  return log && (*log)->find_end((*log)->state().commit).value_or(std::nullopt);
}

}  // namespace

fs::path node_directory(const fs::path& state, uint32_t node) {
  return state / fmt::format("node{}", node);
}

std::vector<fs::path> daemon_directories(const fs::path& dir) {
  std::vector<fs::path> found;
  std::error_code unreadable;
  while (fs::is_directory(node_directory(dir, found.size()), unreadable)) {
    found.push_back(node_directory(dir, found.size()));
  }
  if (found.empty() || read_log_header(dir)) return {dir};
  return found;
}

// A daemon holds its lock however long it is paused.
bool has_daemon(const fs::path& dir) {
  const Descriptor lock(::open((dir / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  return lock && ::flock(lock.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

void require_own_folder(const fs::path& dir) {
  must(check_folders_above(dir));
  must(open_own_folder(dir));
}

Result<> check_owner(const fs::path& dir) {
  const fs::path node = daemon_directories(dir)[0];
  return check_job(node, JobClaim::from_environment(), Intent::kLook).map_error([&](Error error) {
    if (const fs::path shelves = node / kEarlierName; fs::exists(shelves)) {
      error.message +=
          fmt::format("; earlier jobs' logs are in the folders of {}", shelves.string());
    }
    return error;
  });
}

void await_successor(const fs::path& dir, Duration patience) {
  const JobClaim claim = JobClaim::from_environment();
  const auto in_doubt = [&] {
    return check_job(dir, claim, Intent::kTakePart) && shows_an_end(dir);
  };
  patience = std::min(patience, kHandoverTime);
  if (patience == Duration::zero() || !in_doubt()) return;
  progress(fmt::format("the job in {} has ended; waiting {} for a new job's daemon", dir.string(),
                       format_duration(patience)));
  const Time until = current_time() + patience;
  while (current_time() < until && in_doubt()) std::this_thread::sleep_for(kPollInterval);
}

Result<Daemon> find_daemon(const fs::path& dir, admin::GetStatus request) {
  if (const Result<> ours = check_owner(dir); !ours) return tl::unexpected(ours.error());
  const std::vector<fs::path> candidates = daemon_directories(dir);
  std::optional<Daemon> out_of_touch;
  std::optional<fs::path> slow;
  size_t tried = 0;
  for (const fs::path& candidate : candidates) {
    Result<admin::Status> status = admin::call(candidate, request, kQuickAnswer);
    if (status && status->in_touch) return Daemon{candidate, std::move(*status)};
    if (!status && status.error().status == PSET_CONFLICT) return tl::unexpected(status.error());
    if (!status && status.error().status != PSET_TIMED_OUT) continue;
    if (!status) slow = candidate;
    if (status && (!out_of_touch || knowledge(*status) > knowledge(out_of_touch->status))) {
      out_of_touch = Daemon{candidate, std::move(*status)};
    }
    if (++tried == kMostTried) break;
  }
  if (out_of_touch) return *out_of_touch;
  if (!slow) {
    return fail(PSET_UNREACHABLE,
                "no daemon is running in {}; choose one with --dir, or see pset up", dir.string());
  }
  return admin::call(*slow, request).map([&](admin::Status status) {
    return Daemon{*slow, std::move(status)};
  });
}

Daemon find_job(const fs::path& dir, admin::GetStatus request) {
  Daemon daemon = must(find_daemon(dir, request));
  if (daemon.status.job == JobId() && !daemon.status.disk_error.empty()) {
    throw Failure(PSET_UNREACHABLE, "the daemon in {} can't write its log: {}", daemon.dir.string(),
                  daemon.status.disk_error);
  }
  if (daemon.status.job == JobId()) {
    throw Failure(PSET_NOT_YET, "the daemon in {} has no job yet; see pset init",
                  daemon.dir.string());
  }
  return daemon;
}

}  // namespace pset::cli
