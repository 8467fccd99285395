// pset init
#include <thread>

#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/job_plan.hpp"
#include "cli/words.hpp"
#include "local/job_note.hpp"

namespace pset::cli {
namespace {

// The daemon that is there may be an earlier job's, whose place this job's is about to take.
Result<Daemon> find_own_daemon(const std::filesystem::path& dir) {
  return find_daemon(dir).and_then([](Daemon daemon) -> Result<Daemon> {
    if (daemon.status.ended) {
      return fail(PSET_CONFLICT, "the job in {} has ended; a new one needs another --dir or --job",
                  daemon.dir.string());
    }
    return check_job(daemon.dir, JobClaim::from_environment(), Intent::kTakePart).map([&] {
      return daemon;
    });
  });
}

// A batch script starts the daemons and this command at the same moment.
Daemon await_daemon(const std::filesystem::path& dir, Duration patience) {
  const Time start = current_time();
  std::optional<Error> conflict;
  bool told = false;
  while (true) {
    Result<Daemon> daemon = find_own_daemon(dir);
    if (daemon) return std::move(*daemon);
    const Duration waited = current_time() - start;
    const bool taken = daemon.error().status == PSET_CONFLICT;
    if (taken) conflict = daemon.error();
    if (waited > patience || (taken && waited > kHandoverTime)) {
      throw Failure(conflict.value_or(daemon.error()));
    }
    if (waited > kProgressInterval && !std::exchange(told, true)) {
      progress(fmt::format("waiting for a daemon to start in {}", dir.string()));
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
  const admin::Status status = must(begin_job(daemon.dir, request).map_error(with_advice));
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
