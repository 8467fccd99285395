// pset up, pset down
#include <thread>

#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/local_cluster.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

// Disks that take longer are taken to hang.
constexpr Duration kTimeToCommit = std::chrono::seconds(20);

int up(const Context& context, const ClusterPlan& plan) {
  const std::filesystem::path state = state_directory(context.dir);
  const admin::Init init = plan.job.request();
  LocalCluster cluster(state);
  Children daemons;
  try {
    const JobId job = cluster.start(plan, init, daemons, true);
    cluster.confirm();
    daemons.release();
    context.out.say(
        {{"job", to_text(job)}, {"nodes", plan.nodes}, {"dir", state}},
        fmt::format("job {} is up on {}; processes attach with PSET_DIR={}", to_text(job),
                    counted(plan.nodes, "node"), node_directory(state, 0).string()));
    return kExitOk;
  } catch (const Interrupted& interrupted) {
    return interrupted.exit_code();
  }
}

void signal_daemons(const std::filesystem::path& state, int signal) {
  for (const pid_t pid : running_daemons(state)) kill(pid, signal);
}

// Ending the job first tells its processes, and leaves its log complete.
Result<> end_job(const std::filesystem::path& state, Duration patience) {
  return submit_end(state, {0, "pset down"}, patience,
                    [] { std::this_thread::sleep_for(kPollInterval); });
}

int down(const Context& context, const NoOptions& /*options*/) {
  const std::filesystem::path state = state_directory(context.dir);
  if (!is_local_cluster(state)) {
    throw Failure(PSET_BAD_ARGUMENT,
                  "{} is not a directory of pset up or pset run; pset end ends any job",
                  state.string());
  }
  require_own_folder(state);
  must(check_owner(state));
  const size_t running = running_daemons(state).size();
  signal_daemons(state, SIGCONT);
  // The daemon that is asked first may be just about to lose its seat.
  const Result<> ended =
      end_job(state, {}).or_else([&](const Error&) { return end_job(state, kTimeToCommit); });
  if (ended) {
    await_exits(state, kTimeToStop);
  } else if (running > 0) {
    progress("the job could not be ended, so its log shows no end: " + ended.error().message);
  }
  for (const int signal : {SIGTERM, SIGKILL}) {
    signal_daemons(state, signal);
    if (await_exits(state, std::chrono::seconds(5))) {
      context.out.say({{"stopped", running}}, "stopped " + counted(running, "daemon"));
      return kExitOk;
    }
  }
  throw Failure(PSET_TIMED_OUT, "processes {} will not stop",
                fmt::join(running_daemons(state), ", "));
}

}  // namespace

void add_up_down(Commands& commands) {
  auto [app, plan] = commands.add("up", "Start a cluster on this machine, and begin a job", up);
  plan.add_flags(app);
  commands.add("down", "End a local cluster's job and stop its daemons; its logs stay", down);
}

}  // namespace pset::cli
