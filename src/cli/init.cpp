// pset init
#include <thread>

#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/job_plan.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

// A batch script starts the daemons and this command at the same moment.
Daemon await_daemon(const std::filesystem::path& dir, Duration patience) {
  const Time start = current_time();
  bool told = false;
  while (true) {
    Result<Daemon> daemon = find_daemon(dir);
    if (daemon || current_time() > start + patience) return must(std::move(daemon));
    if (current_time() > start + kProgressInterval && !std::exchange(told, true)) {
      progress(fmt::format("waiting for a daemon to start in {}", dir.string()));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

int init(const Context& context, const JobPlan& plan) {
  const admin::Init request = plan.request();
  const Daemon daemon = await_daemon(context.dir, plan.wait);
  const admin::Status status = must(begin_job(daemon.dir, request));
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
