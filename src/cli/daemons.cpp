#include "cli/daemons.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <charconv>

#include "base/own_folder.hpp"
#include "base/stride.hpp"
#include "cli/failure.hpp"
#include "cli/words.hpp"
#include "local/job_note.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

// Of a local cluster's daemons, in search of one that has a quorum.
constexpr size_t kMostAsked = 32;
constexpr size_t kMostAwaited = 8;

// After a restart nothing may have been applied yet.
auto knowledge(const admin::Status& status) {
  return std::tuple(!status.unsure, status.self.has_value(), status.applied, status.last);
}

// For a directory without a note. A shelf is there to be read from the next job.
Result<> check_logs_owner(const fs::path& dir, const JobClaim& claim) {
  if (claim.chosen.empty() || dir.parent_path().filename() == kEarlierName || read_job_note(dir))
    return {};
  const auto log = StoredLog::open_read_only(dir);
  const std::optional<JobIdentity> owner = log ? (*log)->job() : std::nullopt;
  if (!owner || owner->name == claim.chosen) return {};
  return fail(PSET_CONFLICT, "the log in {} belongs to {}, and this is {}", dir.string(),
              describe_job(owner->name), describe_job(claim.chosen));
}

}  // namespace

fs::path node_directory(const fs::path& state, uint32_t node) {
  return state / fmt::format("node{}", node);
}

bool is_node_directory(const fs::path& path) {
  if (id_of(path / kLockName) || id_of(path / kMessagesName)) return true;
  std::error_code error;
  return fs::is_directory(path, error) &&
         (read_log_header(path) || read_job_note(path) ||
          fs::directory_iterator(path, error) == fs::directory_iterator());
}

std::vector<fs::path> daemon_directories(const fs::path& dir) {
  constexpr std::string_view kPrefix = "node";
  std::vector<uint32_t> nodes;  // any may have been lost with its disk
  std::error_code error;
  for (fs::directory_iterator entry(dir, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint32_t node = 0;
    if (name.starts_with(kPrefix))
      std::from_chars(&name[kPrefix.size()], name.data() + name.size(), node);
    if (entry->path() == node_directory(dir, node) && is_node_directory(entry->path()))
      nodes.push_back(node);
  }
  if (nodes.empty() || read_log_header(dir)) return {dir};
  std::ranges::sort(nodes);
  std::vector<fs::path> found;
  found.reserve(nodes.size());
  for (const uint32_t node : nodes) found.push_back(node_directory(dir, node));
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
  const JobClaim claim = JobClaim::from_environment();
  return check_job(node, claim, Intent::kLook)
      .and_then([&] { return check_logs_owner(node, claim); })
      .map_error([&](Error error) {
        if (const fs::path shelves = node / kEarlierName; fs::exists(shelves)) {
          error.message +=
              fmt::format("; earlier jobs' logs are in the folders of {}", shelves.string());
        }
        return error;
      });
}

Result<Daemon> find_daemon(const fs::path& dir, admin::GetStatus request) {
  if (const Result<> ours = check_owner(dir); !ours) return tl::unexpected(ours.error());
  const std::vector<fs::path> candidates = daemon_directories(dir);
  std::optional<Daemon> out_of_touch;
  std::optional<fs::path> slow;
  std::string refusal;  // by another user's daemon or folder
  size_t asked = 0;
  size_t awaited = 0;
  // Neighbours in the list share a rack, and fail together.
  const size_t stride = scattering_stride(candidates.size());
  for (size_t turn = 0; turn < candidates.size(); ++turn) {
    const fs::path& candidate = candidates[turn * stride % candidates.size()];
    Result<admin::Status> status = admin::call(candidate, request, kQuickAnswer);
    // One that has been retired still counts as in touch for a moment.
    if (status && status->in_touch && status->self) return Daemon{candidate, std::move(*status)};
    if (!status && status.error().status == PSET_CONFLICT) return tl::unexpected(status.error());
    if (!status && status.error().status == PSET_BAD_ARGUMENT) refusal = status.error().message;
    if (!status && status.error().status != PSET_TIMED_OUT) continue;
    if (!status) slow = candidate;
    if (status && (!out_of_touch || knowledge(*status) > knowledge(out_of_touch->status))) {
      out_of_touch = Daemon{candidate, std::move(*status)};
    }
    if (status ? ++asked == kMostAsked : ++awaited == kMostAwaited) break;
  }
  if (out_of_touch) return *out_of_touch;
  if (!slow && !refusal.empty()) return fail(PSET_UNREACHABLE, "{}", refusal);
  if (!slow) {
    return fail(PSET_UNREACHABLE,
                "no daemon is running in {}; choose one with --dir, or see pset up", dir.string());
  }
  return admin::call(*slow, request).map([&](admin::Status status) {
    return Daemon{*slow, std::move(status)};
  });
}

Result<admin::Status> call_patiently(const std::filesystem::path& dir, admin::Request request) {
  auto* submit = std::get_if<admin::Submit>(&request);
  if (submit == nullptr) return admin::call(dir, request);
  submit->patience = kTimeForDisks;
  return admin::call(dir, request, kTimeForDisks + std::chrono::seconds(5));
}

Result<> submit_end(const fs::path& dir, const End& end, Duration patience,
                    const std::function<void()>& pause) {
  std::optional<JobId> job;  // the next may take its place between two tries
  for (const Time limit = current_time() + patience;; pause()) {
    Result<> ended = find_daemon(dir).and_then([&](const Daemon& daemon) -> Result<> {
      if (daemon.status.ended || job.value_or(daemon.status.job) != daemon.status.job) return {};
      job = daemon.status.job;
      if (daemon.status.ending && end.status == 0) return {};
      if (!daemon.status.in_touch) return fail(PSET_NO_QUORUM, "it has no quorum");
      return admin::call(daemon.dir, admin::Submit{end}).map([](const auto&) {});
    });
    if (!ended && ended.error().status == PSET_ENDED) return {};
    if (ended || ended.error().status != PSET_UNKNOWN || current_time() >= limit) return ended;
  }
}

bool may_be_a_straggler(const Daemon& daemon, const fs::path& dir) {
  return daemon.dir != dir && !daemon.status.in_touch && !daemon.status.ended;
}

void require_sure(const Daemon& daemon) {
  if (!daemon.status.unsure) return;
  throw Failure(PSET_NO_QUORUM,
                "the daemon in {} has had no quorum since its disk was emptied or damaged, so what "
                "it has copied may be an earlier run's log; ask on another node",
                daemon.dir.string());
}

Daemon find_job(const fs::path& dir, admin::GetStatus request) {
  Daemon daemon = must(find_daemon(dir, std::move(request)));
  if (daemon.status.job == JobId() && !daemon.status.disk_error.empty()) {
    throw Failure(PSET_UNREACHABLE, "the daemon in {} can't write its log: {}", daemon.dir.string(),
                  daemon.status.disk_error);
  }
  if (daemon.status.job == JobId()) {
    throw Failure(PSET_NOT_YET, "the daemon in {} has no job yet; see pset init",
                  daemon.dir.string());
  }
  require_run(daemon.dir, daemon.status.job, JobClaim::from_environment().run);
  return daemon;
}

void require_run(const fs::path& dir, JobId found, JobId meant) {
  if (meant == JobId() || found == meant) return;
  throw Failure(PSET_CONFLICT, "{} has job {}, and not job {}, which --id or PSET_JOB_ID names",
                dir.string(), to_text(found), to_text(meant));
}

}  // namespace pset::cli
