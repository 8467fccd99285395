// pset init
#include <thread>

#include "base/address.hpp"
#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/run/earlier_runs.hpp"
#include "cli/run/job_plan.hpp"
#include "cli/words.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"

namespace pset::cli {
namespace {

constexpr Duration kSignInterval = std::chrono::seconds(1);  // see has_sign()

Error has_ended(const std::filesystem::path& dir) {
  return {PSET_ENDED, fmt::format("the job in {} has ended; for a new one, remove each daemon's "
                                  "directory, or start the daemons with another --dir or --job",
                                  dir.string())};
}

// A daemon that finds its job ended exits at once, so that it may never be seen.
bool holds_our_ended_job(const std::filesystem::path& dir, const JobClaim& claim) {
  const Result<JobNote> note = read_job_note(dir);
  return note && (claim.name().empty() || claim.name() == note->identity.name) &&
         read_end_note(dir);
}

// What is there may be an earlier job's, whose place this job's daemon is about to take.
Result<Daemon> find_own_daemon(const std::filesystem::path& dir, const JobClaim& claim) {
  Result<Daemon> daemon = find_daemon(dir);
  if (daemon ? daemon->status.ended.has_value() : holds_our_ended_job(dir, claim)) {
    return tl::unexpected(has_ended(dir));
  }
  if (!daemon) return daemon;
  return check_job(daemon->dir, claim, Intent::kTakePart).map([&] { return *daemon; });
}

// A running job that can't be told from the caller's. If it is another, the caller's daemons are
// about to mark its directories, and the rest of the script must not start processes before that.
bool may_be_another_job(const Daemon& daemon, const JobClaim& claim) {
  const Result<JobNote> note = read_job_note(daemon.dir);
  return daemon.status.job != JobId() && note &&
         (claim.name().empty() || note->identity.name.empty());
}

// An ended job's daemon stays while its ranks save, or for a node that has yet to hear. The next
// job's daemon waits for it.
bool has_parting_daemon(const std::filesystem::path& dir) {
  const Result<JobNote> note = read_job_note(dir);
  return has_daemon(dir) && (read_end_note(dir) || (note && has_end_sign(note->address)));
}

// A batch script starts the daemons and this command at the same moment.
Daemon await_daemon(const std::filesystem::path& dir, Duration patience) {
  const JobClaim claim = JobClaim::from_environment();
  const Time start = current_time();
  Time freed = start;
  bool told = false;
  while (true) {
    Result<Daemon> daemon = find_own_daemon(dir, claim);
    const Duration waited = current_time() - start;
    if (current_time() - freed > kSignInterval && has_parting_daemon(dir)) freed = current_time();
    if (daemon) {
      if (waited > kHandoverTime || !may_be_another_job(*daemon, claim)) return std::move(*daemon);
      if (!std::exchange(told, true)) {
        progress(fmt::format("the job in {} has begun; waiting {} for a new job's daemon",
                             dir.string(), format_duration(kHandoverTime)));
      }
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    const bool ended = daemon.error().status == PSET_ENDED;
    const bool taken = ended || (daemon.error().status == PSET_CONFLICT && has_daemon(dir));
    if (waited > patience || (taken && current_time() - freed > kHandoverTime)) {
      // Otherwise the rest of the script would take that job's end for its own.
      if (ended) contest(dir, claim, Obstacle::kAnEnd);
      throw Failure(daemon.error());
    }
    if ((ended || waited > kProgressInterval) && !std::exchange(told, true)) {
      progress(ended ? fmt::format("the job in {} has ended; waiting {} for a new job's daemon",
                                   dir.string(), format_duration(std::min(patience, kHandoverTime)))
                     : fmt::format("waiting for a daemon to start in {}", dir.string()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Error with_advice(Error error) {
  if (error.status == PSET_NO_QUORUM) error.message += "; they also need the same job name";
  if (error.status == PSET_CONFLICT) {
    error.message +=
        "; daemons with the same host list and name serve one job, so for a new one start them "
        "again with another --job";
  }
  return error;
}

int init(const Context& context, const JobPlan& plan) {
  const admin::Init request = plan.request();
  const Daemon daemon = await_daemon(context.dir, plan.wait);
  if (daemon.status.job == JobId() && !daemon.status.listed) {
    throw Failure(
        PSET_BAD_ARGUMENT,
        "this daemon's own address is not in its host list: it listens as {:?}, at {}. Give each "
        "psetd --listen with its node's name as that list has it; the daemon's stderr may name it",
        daemon.status.host.name, to_string(daemon.status.host.address));
  }
  const admin::Status status = must(begin_job(daemon.dir, request).map_error(with_advice));
  if (const std::optional<End> end = end_at_once(request.layout))
    must(submit_end(daemon.dir, *end, kTimeForDisks, [] {}));
  if (status.diskless != 0) {
    progress(fmt::format(
        "the log is only in memory on {} of {}; if half of the nodes lose theirs, as in a power "
        "cut, commits are lost",
        status.diskless, counted(status.roster_size, "node")));
  }
  context.out.say({{"job", to_text(status.job)}, {"nodes", status.roster_size}},
                  fmt::format("job {} has begun on {}", to_text(status.job),
                              counted(status.roster_size, "node")));
  return kExitOk;
}

}  // namespace

void add_init(Commands& commands) {
  auto [app, plan] = commands.add("init", "Begin a job on daemons that have none; run once", init);
  plan.add_flags(app);
}

}  // namespace pset::cli
