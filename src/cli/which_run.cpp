#include "cli/which_run.hpp"

#include <algorithm>
#include <thread>

#include "base/duration.hpp"
#include "base/fresh_name.hpp"
#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/output.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/words.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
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

bool is_shelved_cluster(const fs::path& folder) {
  return is_local_cluster(folder.parent_path()) &&
         folder == previous_directory(folder.parent_path());
}

}  // namespace

// Releases up to 0.4.0 gave the lock a name that a user's file may have too.
bool has_had_daemon(const fs::path& dir) {
  return id_of(dir / kLockName) || (id_of(dir / "lock") && read_job_note(dir));
}

bool is_shelved(const fs::path& dir) {
  const fs::path folder = fs::weakly_canonical(dir);
  const fs::path above = folder.parent_path();
  return is_shelved_cluster(folder) || is_shelved_cluster(above) ||
         (above.filename() == kEarlierName && has_had_daemon(above.parent_path()) &&
          std::ranges::none_of(daemon_directories(folder), has_had_daemon));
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

void require_meant_run(const fs::path& dir) {
  const JobId meant = JobClaim::from_environment().run;
  if (meant == JobId() || is_shelved(dir) ||
      std::ranges::none_of(daemon_directories(dir), has_had_daemon)) {
    return;
  }
  must(check_owner(dir));
  if (const JobId found = run_id_in(dir); found != JobId()) require_run(dir, found, meant);
}

void await_run(const fs::path& dir, JobId run, Duration patience) {
  for (const Time until = current_time() + patience;; std::this_thread::sleep_for(kQuickAnswer)) {
    const JobId found = run_id_in(dir);
    // An empty daemon may yet join the run, but a local cluster that starts has a new one.
    if (found == run || (found == JobId() && daemon_directories(dir)[0] == dir)) return;
    if (current_time() >= until) require_run(dir, found, run);
  }
}

void announce_wait_for_successor(const fs::path& dir, Duration patience) {
  progress(fmt::format("the job in {} has ended; waiting {} for a new job's daemon", dir.string(),
                       format_duration(patience)));
}

Failure no_new_run(const fs::path& dir, JobId last) {
  return {PSET_CONFLICT,
          "no new run has come to {0}. Job {1} had ended there before this command began; if that "
          "run is meant, use pset wait --id {1}, or set PSET_JOB_ID",
          dir.string(), to_text(last)};
}

void await_successor(const fs::path& dir, Duration patience) {
  const JobClaim claim = JobClaim::from_environment();
  const auto may_be_ours = [&] {
    return check_job(dir, claim, Intent::kTakePart) && check_owner(dir);
  };
  if (patience == Duration::zero() || is_fresh_name(claim.name()) || !may_be_ours()) return;
  const Result<JobNote> first = read_job_note(dir);
  const JobId run = run_id_in(dir);
  if (!end_shown_in(dir)) return;
  announce_wait_for_successor(dir, patience);
  for (const Time until = current_time() + patience; current_time() < until;) {
    std::this_thread::sleep_for(kPollInterval);
    const Result<JobNote> note = read_job_note(dir);
    const auto status = admin::call(dir, admin::GetStatus{}, kQuickAnswer);
    if (!may_be_ours() || (first && note && note->identity != first->identity) ||
        (status && status->job != run)) {
      return;
    }
  }
  throw no_new_run(dir, run);
}

bool is_part_of_a_rank(JobId run) {
  const char* own = std::getenv("PSET_SUPERVISED");
  // A task that was started without a daemon does not know its run.
  return own != nullptr && (own == to_text(run) || own == to_text(JobId()));
}

}  // namespace pset::cli
