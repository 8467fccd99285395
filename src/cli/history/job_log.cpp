#include "cli/history/job_log.hpp"

#include <algorithm>
#include <thread>

#include "cli/daemons.hpp"
#include "cli/which_run.hpp"
#include "local/end_note.hpp"
#include "storage/data_directory.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

// A daemon takes 10 s to give up a part that it can't read.
constexpr Duration kTimeToMend = std::chrono::seconds(30);
constexpr Duration kMendingInterval = std::chrono::milliseconds(100);
constexpr Duration kTimeToWrite = std::chrono::seconds(5);

// Those that have seen the end come first, and then those that were written last. In a copy the
// files' times say nothing.
std::vector<fs::path> likeliest_logs(const fs::path& dir) {
  std::vector<std::tuple<bool, fs::file_time_type, fs::path>> logs;
  for (const fs::path& candidate : daemon_directories(dir)) {
    std::error_code missing;
    logs.emplace_back(fs::exists(candidate / kEndNoteName, missing),
                      fs::last_write_time(candidate / "log", missing), candidate);
  }
  std::ranges::sort(logs, std::greater());
  std::vector<fs::path> dirs;
  dirs.reserve(logs.size());
  for (auto& [ended, time, path] : logs) dirs.push_back(std::move(path));
  return dirs;
}

// The disk's commit index lags the daemon's. An entry of the daemon's own term is its
// coordinator's, and so are all before it; those up to the daemon's commit index are committed.
// Without that check, the disk might still hold an entry that is about to be cut.
Index committed_through(StoredLog& log, const admin::Status& status) {
  const Index claimed = std::min(status.commit, log.state().last);
  if (claimed <= log.state().commit) return log.state().commit;
  const bool current = must(log.read(log.state().last))->term == status.term;
  return current ? claimed : log.state().commit;
}

// A daemon has the view before its disk has the history, by far if it has just joined.
std::unique_ptr<StoredLog> open_when_written(const Daemon& daemon) {
  constexpr int kMostLooks = 50;
  constexpr std::chrono::milliseconds kLookInterval(20);
  for (int looks = 1;; ++looks) {
    std::unique_ptr<StoredLog> log = must(StoredLog::open_read_only(daemon.dir));
    const bool hopeless = !daemon.status.disk_error.empty() || !log->damage().empty();
    if (log->state().last >= daemon.status.commit || hopeless || looks == kMostLooks) return log;
    std::this_thread::sleep_for(kLookInterval);
  }
}

}  // namespace

JobLog::JobLog(const fs::path& dir) {
  must(check_owner(dir));
  if (const Result<Daemon> daemon = find_daemon(dir)) {
    if (daemon->dir == dir) require_sure(*daemon);
    const admin::Status& status = daemon->status;
    if (status.in_touch && status.roster_size > 1) daemon_ = daemon->dir;
    log_ = open_when_written(*daemon);
    last_ = committed_through(*log_, status);
    if (!status.disk_error.empty() || log_->state().last < status.commit) {
      gap_ = fmt::format(
          "this node's log is behind the job, so ask on another node: {}",
          status.disk_error.empty() ? "it is still being fetched or written" : status.disk_error);
      is_behind_ = true;
    } else if (!status.in_touch && !status.ended) {
      gap_ = "this node has no quorum, so its log can't tell what has become of the job";
    }
    if (may_be_a_straggler(*daemon, dir)) {
      std::ignore = take_longest_log(dir);
      if (end()) gap_.clear();
    }
  } else {
    const std::optional<Error> first_error = take_longest_log(dir);
    if (!log_) throw Failure(first_error.value());
    if (!end() &&
        (has_had_daemon(dir) || std::ranges::any_of(daemon_directories(dir), has_daemon))) {
      gap_ = "this node's daemon does not answer, so its log can't tell what has become of the job";
    } else if (log_->state().last > last_ && !end()) {
      gap_ = "its daemons were stopped before they had noted whether the last entries count";
    }
    may_be_cut_short_ = has_roomless_copy_ && !end();
    if (may_be_cut_short_) gap_ = "this copy of the log has no end, and may be cut short";
  }
  last_ = std::min(last_, log_->state().last);
  if (is_damaged()) gap_ = "showing the log up to its damage: " + log_->damage();
}

void JobLog::warn() const {
  if (!gap_.empty() && (is_behind_ || may_be_cut_short_ || is_damaged())) progress(gap_);
}

std::optional<Error> JobLog::take_longest_log(const fs::path& dir) {
  std::optional<Error> first_error;
  for (const fs::path& candidate : likeliest_logs(dir)) {
    auto log = StoredLog::open_read_only(candidate);
    if (!log && !first_error) first_error = log.error();
    // A cut passes for a torn write. Only room at its tail shows that a copy has every record, and
    // any of a cluster's logs may have been the longest.
    if (log && (*log)->intact_size() < (*log)->end().offset + log_format::kRecordHeaderBytes)
      has_roomless_copy_ = has_roomless_copy_ || is_a_copy(candidate);
    if (!log || (log_ && (*log)->state().commit <= last_)) continue;
    log_ = *std::move(log);
    last_ = log_->state().commit;
    if (end()) break;
  }
  return first_error;
}

// Damage that the daemon has not met yet is shown to it. It then fetches a sound copy.
Result<IndexedEntry> JobLog::recall(Index after) {
  Result<IndexedEntry> next = log_->recall(after);
  if (next || next.error().status != PSET_SYSTEM_ERROR || !daemon_) return next;
  const fs::path dir = *std::exchange(daemon_, std::nullopt);
  if (!admin::call(dir, admin::CheckHistory{after})) return next;
  progress("this node's copy of the history is damaged; waiting for its daemon to fetch another");
  for (const Time until = current_time() + kTimeToMend; current_time() < until;) {
    std::this_thread::sleep_for(kMendingInterval);
    auto mended = StoredLog::open_read_only(dir);
    if (!mended || (*mended)->job() != log_->job() || (*mended)->state().commit < last_) continue;
    if (Result<IndexedEntry> found = (*mended)->recall(after)) {
      log_ = *std::move(mended);
      daemon_ = dir;
      return found;
    }
  }
  return next;
}

std::optional<IndexedEntry> JobLog::after(Index index) {
  Result<IndexedEntry> next = recall(index);
  if (next ? next->index > last_ : next.error().status == PSET_NOT_FOUND) return std::nullopt;
  return must(std::move(next));
}

EntryPointer JobLog::entry(Index index) { return must(only_at(index, recall(index.previous()))); }

std::optional<End> JobLog::end() { return must(log_->find_end(last_)); }

Result<std::optional<End>> find_end(const fs::path& dir) {
  const Result<Daemon> daemon = find_daemon(dir);
  if (!daemon && daemon.error().status == PSET_CONFLICT) return tl::unexpected(daemon.error());
  if (daemon && (daemon->status.in_touch || daemon->status.ended)) return daemon->status.ended;
  // In a local cluster, the daemon that answers may be one that missed the end.
  if (daemon && daemon->dir == dir) return std::nullopt;
  // Callers ask again and again, and reading all of a large cluster's logs would take too long.
  constexpr size_t kMostLogs = 3;
  std::vector<fs::path> candidates = likeliest_logs(dir);
  candidates.resize(std::min(candidates.size(), kMostLogs));
  for (const fs::path& candidate : candidates) {
    if (!fs::exists(candidate / "log")) continue;
    try {
      if (std::optional<End> end = JobLog(candidate).end()) return end;
    } catch (const Failure& failure) {
      // A node that is being refilled or mended says nothing of a job that has daemons.
      if (!daemon && failure.status() != PSET_NO_QUORUM) throw;
    }
  }
  if (daemon) return std::nullopt;
  // A slow disk may have kept the end from the log.
  for (const fs::path& candidate : candidates) {
    if (const std::optional<int32_t> noted = read_end_note(candidate)) return End{*noted};
  }
  return fail(PSET_UNREACHABLE, "no daemon answers in {}, and no log there shows the job's end",
              dir.string());
}

void await_end_on_disk(const fs::path& dir) {
  for (const Time until = current_time() + kTimeToWrite; current_time() < until;) {
    const auto log = StoredLog::open_read_only(dir);
    if (log && (*log)->find_end((*log)->state().commit).value_or(std::nullopt)) return;
    const Result<admin::Status> status = admin::call(dir, admin::GetStatus{}, kQuickAnswer);
    if (!status || !status->ended || !status->disk_error.empty()) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

int conclude(const Output& out, const End& end) {
  try {
    out.say({{"status", end.status}, {"reason", end.reason}},
            fmt::format("the job has ended with status {}{}{}", end.status,
                        end.reason.empty() ? "" : ": ", end.reason));
  } catch (const Failure& failure) {
    progress(failure.what());  // the status decides whether the job runs again
  }
  return end.status >= 0 && end.status <= 255 ? end.status : kExitFailure;
}

}  // namespace pset::cli
