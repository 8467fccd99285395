#include "cli/which_run.hpp"

#include <thread>

#include "base/duration.hpp"
#include "base/own_folder.hpp"
#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/history/remote_log.hpp"
#include "cli/output.hpp"
#include "cli/words.hpp"
#include "local/end_note.hpp"
#include "local/given_mark.hpp"
#include "storage/data_directory.hpp"
#include "storage/stored_log.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;

// The note comes a moment after the end, and never if the disk is full. A copy of a log has no
// lock, and is no daemon's directory.
std::optional<End> end_shown_in(const fs::path& dir) {
  const auto status = admin::call(dir, admin::GetStatus{}, kQuickAnswer);
  if (status) return status->ended;
  const std::optional<int32_t> noted = read_end_note(dir);
  if (!noted && !has_had_daemon(dir)) return std::nullopt;
  const auto log = StoredLog::open_read_only(dir);
  std::optional<End> end =
      log ? (*log)->find_end((*log)->state().commit).value_or(std::nullopt) : std::nullopt;
  if (!end && noted) end = End{*noted};
  return end;
}

// No run starts in a copy of a log, and a local cluster's start claims the directory at once.
bool may_get_a_late_daemon(const fs::path& dir) {
  return has_had_daemon(dir) && !id_of(dir.parent_path() / kClusterLockName);
}

// Null if they can't be called from here.
std::unique_ptr<RemoteLog> call_hosts(const JobNote& note) try {
  if (note.some_hosts.size() < 2 || !fs::exists(note.key_file)) return nullptr;
  return std::make_unique<RemoteLog>(note, JobId(), note.some_hosts, Index());
} catch (const Failure&) {
  return nullptr;
}

}  // namespace

// Releases up to 0.4.0 gave the lock a name that a user's file may have too.
bool has_had_daemon(const fs::path& dir) {
  return id_of(dir / kLockName) || (id_of(dir / "lock") && read_job_note(dir));
}

JobId run_id_in(const fs::path& dir) {
  for (const fs::path& node : daemon_directories(dir)) {
    const auto status = admin::call(node, admin::GetStatus{}, kQuickAnswer);
    if (status && status->job != JobId()) return status->job;
    const auto first =
        StoredLog::open_read_only(node).and_then([](auto log) { return log->recall(Index()); });
    const std::optional<Genesis> genesis = first ? first->entry->genesis : std::nullopt;
    if (genesis) return genesis->job;
  }
  return {};
}

void await_run(const fs::path& dir, JobId run, Duration patience) {
  for (const Time until = current_time() + patience;; std::this_thread::sleep_for(kQuickAnswer)) {
    const JobId found = run_id_in(dir);
    // An empty daemon may yet join the run, but a local cluster that starts has a new one.
    if (found == run || (found == JobId() && daemon_directories(dir)[0] == dir)) return;
    if (current_time() < until) continue;
    throw Failure(PSET_CONFLICT, "{} has job {}, and not job {}", dir.string(), to_text(found),
                  to_text(run));
  }
}

void announce_wait_for_successor(const fs::path& dir, Duration patience) {
  progress(fmt::format("the job in {} has ended; waiting {} for a new job's daemon", dir.string(),
                       format_duration(patience)));
}

// The end is kept from the first look, since its daemon may leave no trace of it.
std::optional<End> await_successor(const fs::path& dir, std::string_view command,
                                   Duration patience) {
  const JobClaim claim = JobClaim::from_environment();
  const auto may_be_ours = [&] {
    return check_job(dir, claim, Intent::kTakePart) && check_owner(dir);
  };
  if (patience == Duration::zero() || !may_be_ours()) return std::nullopt;
  const Result<JobNote> first = read_job_note(dir);
  std::optional<End> end = end_shown_in(dir);
  if (!end) return std::nullopt;
  const JobId run = run_id_in(dir);
  std::string_view doubt =
      run_given(dir, command) == run ? "its status has been given already" : "";
  const auto limit = [&] { return doubt.empty() ? std::min(patience, kHandoverTime) : patience; };
  const auto hosts = first && may_get_a_late_daemon(dir) ? call_hosts(*first) : nullptr;
  announce_wait_for_successor(dir, limit());
  for (const Time start = current_time(); current_time() < start + limit();) {
    if (hosts && doubt.empty()) {
      std::ignore = hosts->watch(kQuickAnswer);
      if (hosts->shows_a_run_after(run)) doubt = "its other hosts have a later run";
    }
    std::this_thread::sleep_for(kPollInterval);
    const Result<JobNote> note = read_job_note(dir);
    const auto status = admin::call(dir, admin::GetStatus{}, kQuickAnswer);
    if (!may_be_ours() || (first && note && note->identity != first->identity) ||
        (status && (!status->ended || status->job != run))) {
      return std::nullopt;
    }
  }
  if (!doubt.empty()) {
    throw Failure(PSET_CONFLICT,
                  "no new run has come to {0}. Job {1} has ended there, and {2}; if that run is "
                  "meant, use pset wait --id {1}",
                  dir.string(), to_text(run), doubt);
  }
  // A daemon that has yet to answer may be a new one.
  return has_daemon(dir) ? end_shown_in(dir) : end;
}

void note_status_given(const fs::path& dir, std::string_view command) {
  if (!may_get_a_late_daemon(dir) || !end_shown_in(dir)) return;
  if (const Result<Descriptor> folder = open_own_folder(dir))
    std::ignore = replace_by_link(*folder, given_mark(command), to_text(run_id_in(dir)));
}

}  // namespace pset::cli
