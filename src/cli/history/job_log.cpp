#include "cli/history/job_log.hpp"

#include <algorithm>
#include <thread>

#include "base/lists.hpp"
#include "cli/which_run.hpp"
#include "local/end_note.hpp"
#include "storage/data_directory.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

// A daemon takes 10 s to give up a part that it can't read.
constexpr Duration kTimeToMend = std::chrono::seconds(30);
constexpr Duration kMendingInterval = std::chrono::milliseconds(100);
constexpr Duration kTimeToFetch = std::chrono::seconds(5);  // for each stretch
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

// The record of a commit lags, so processes may have heard of an end that lies beyond it.
bool may_have_been_ended(StoredLog& log, Index after) {
  const auto ends = [](const Change& change) {
    return conclusion_in(change) || (change.status && change.status->provisional);
  };
  for (auto next = log.recall(after); next; next = log.recall(next->index)) {
    const Result<Batch> batch = decode<Batch>(next->entry->batch);
    if (batch && std::ranges::any_of(batch->changes, ends)) return true;
  }
  return false;
}

}  // namespace

JobLog::JobLog(const fs::path& dir) {
  must(check_owner(dir));
  if (const Result<Daemon> daemon = find_daemon(dir)) {
    if (daemon->dir == dir) require_sure(*daemon);
    read_beside(*daemon);
    if (may_be_a_straggler(*daemon, dir)) {
      std::ignore = take_longest_log(dir);
      if (end()) gap_.clear();
    }
  } else {
    read_alone(dir);
    if (daemon.error().status == PSET_CONFLICT && !gap_.empty())
      gap_ += "; " + daemon.error().message;
  }
  note_damage();
}

JobLog JobLog::from_files(const fs::path& dir) {
  must(check_owner(dir));
  return of_earlier_run(dir);
}

JobLog JobLog::of_earlier_run(const fs::path& dir) {
  JobLog log;
  log.read_alone(dir);
  log.note_damage();
  return log;
}

JobLog JobLog::with_unsure_entries(const fs::path& dir) {
  JobLog log(dir);
  if (!log.log_ || !log.told_.empty()) return log;
  for (auto next = log.log_->recall(log.last_); next; next = log.log_->recall(log.last_)) {
    log.last_ = next->index;
    log.told_.push_back(*std::move(next));
  }
  return log;
}

void JobLog::note_damage() {
  if (log_ && !log_->damage().empty() && told_.empty())
    lack("showing the log up to its damage: " + log_->damage());
}

// The file spares the daemon the reading of a long history. A failing disk's may hang.
void JobLog::read_beside(const Daemon& daemon) {
  const admin::Status& status = daemon.status;
  if (status.in_touch && status.roster_size > 1) daemon_ = daemon.dir;
  if (status.disk_error.empty()) std::ignore = take_longest_log(daemon.dir);
  if (!fetch_rest(daemon)) std::ignore = take_longest_log(daemon.dir);
  if (last_ < status.commit && status.commit > Index(1)) {
    lack(fmt::format(
        "this node's log is behind the job, so ask on another node: {}",
        status.disk_error.empty() ? "it is still being fetched or written" : status.disk_error));
  } else if (!status.in_touch && !status.ended) {
    gap_ = "this node has no quorum, so its log can't tell what has become of the job";
  }
}

// Entry 1 is applied only with the next.
bool JobLog::fetch_rest(const Daemon& daemon) {
  if (daemon.status.commit <= Index(1)) return false;
  for (Time until = current_time() + kTimeToFetch; last_ < daemon.status.commit;) {
    Result<admin::Entries> more = admin::read_log(daemon.dir, {last_}, kTimeToFetch);
    if (!more || more->job != daemon.status.job) return false;
    if (more->entries.empty()) {
      if (current_time() >= until) return false;
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    last_ = more->entries.back().index;
    move_onto(told_, more->entries);
    until = current_time() + kTimeToFetch;
  }
  return true;
}

void JobLog::read_alone(const fs::path& dir) {
  const std::optional<Error> first_error = take_longest_log(dir);
  if (!log_) throw Failure(first_error.value());
  if (end()) return;
  const std::vector<fs::path> nodes = daemon_directories(dir);
  const auto has_end_note = [](const fs::path& node) { return read_end_note(node).has_value(); };
  if (std::ranges::any_of(nodes, has_end_note)) {
    lack("the job has ended, but this log stops before that: it was cut short, or its disk failed");
  } else if (has_roomless_copy_) {
    lack("this copy of the log has no end, and may be cut short");
  } else if (has_had_daemon(dir) || std::ranges::any_of(nodes, has_daemon)) {
    gap_ = "this node's daemon does not answer, so its log can't tell what has become of the job";
  } else if (std::ranges::any_of(nodes, is_a_copy)) {
    gap_ = "this copy of the log has no end, so it can't tell what has become of the job";
  } else {
    // Logs that went further may be lost or damaged, or be of nodes that were added elsewhere.
    gap_ = "its daemons were stopped in mid-work, so no log can tell what has become of the job";
  }
  if (const uint64_t more = log_->state().last.value - last_.value; more != 0)
    gap_ += fmt::format("; the last {} of its entries may be committed, and can't be shown", more);
  if (may_have_been_ended(*log_, log_->state().commit)) gap_ += "; one of them ends the job";
}

void JobLog::lack(std::string why) {
  gap_ = std::move(why);
  lacks_entries_ = true;
}

std::optional<Error> JobLog::take_longest_log(const fs::path& dir) {
  std::optional<Error> first_error;
  for (const fs::path& candidate : likeliest_logs(dir)) {
    auto log = StoredLog::open_read_only(candidate);
    if (!log && !first_error) first_error = log.error();
    // Any of a cluster's logs may have been the longest.
    if (log && !(*log)->ends_in_room())
      has_roomless_copy_ = has_roomless_copy_ || is_a_copy(candidate);
    if (!log || ((log_ || !told_.empty()) && (*log)->state().commit <= last_)) continue;
    told_.clear();
    log_ = *std::move(log);
    last_ = log_->state().commit;
    if (end()) break;
  }
  return first_error;
}

// Damage that the daemon has not met yet is shown to it. It then fetches a sound copy.
Result<IndexedEntry> JobLog::recall(Index after) {
  if (!log_ || after >= log_->state().commit) {
    const auto told = std::ranges::upper_bound(told_, after, {}, &IndexedEntry::index);
    if (told != told_.end()) return *told;
    return fail(PSET_NOT_FOUND, "no entry after {} is known to be committed", after.value);
  }
  Result<IndexedEntry> next = log_->recall(after);
  if (next || next.error().status != PSET_SYSTEM_ERROR || !daemon_) return next;
  const fs::path dir = *std::exchange(daemon_, std::nullopt);
  if (!admin::call(dir, admin::CheckHistory{after})) return next;
  progress("this node's copy of the history is damaged; waiting for its daemon to fetch another");
  for (const Time until = current_time() + kTimeToMend; current_time() < until;) {
    std::this_thread::sleep_for(kMendingInterval);
    auto mended = StoredLog::open_read_only(dir);
    if (!mended || (*mended)->job() != log_->job() ||
        (*mended)->state().commit < log_->state().commit)
      continue;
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

Layout JobLog::layout_in(const Entry& first) {
  for (Change& change : batch_of(first).changes) {
    if (change.layout) return *std::move(change.layout);
  }
  return {};
}

std::optional<End> JobLog::end() {
  for (const IndexedEntry& told : told_) {
    for (const Change& change : batch_of(*told.entry).changes) {
      if (std::optional<End> end = conclusion_in(change)) return end;
    }
  }
  return log_ ? must(log_->find_end(log_->state().commit)) : std::nullopt;
}

bool JobLog::may_have_an_end() { return log_ && may_have_been_ended(*log_, Index()); }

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

int conclude(const Output& out, const End& end, const std::string& world) {
  try {
    out.say({{"status", end.status}, {"reason", end.reason}},
            fmt::format("{} has ended with status {}{}{}", world.empty() ? "the job" : world,
                        end.status, end.reason.empty() ? "" : ": ", end.reason));
  } catch (const Failure& failure) {
    progress(failure.what());  // the status decides whether the job runs again
  }
  return end.status >= 0 && end.status <= 255 ? end.status : kExitFailure;
}

}  // namespace pset::cli
