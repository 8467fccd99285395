// pset up, pset down
#include <thread>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/which_run.hpp"
#include "cli/words.hpp"
#include "launch/policy/options.hpp"
#include "storage/data_directory.hpp"

namespace pset::cli {
namespace {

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

// The run that is in a cluster's folder now. The next may start there as soon as it has ended.
class Run {
 public:
  explicit Run(std::filesystem::path state) : state_(std::move(state)), hosts_(hosts()) {}

  [[nodiscard]] bool is_here() const { return hosts() == hosts_; }

  [[nodiscard]] std::vector<pid_t> daemons() const {
    std::vector<pid_t> running = running_daemons(state_);
    if (!is_here()) running.clear();
    return running;
  }

  void signal(int number) const {
    for (const pid_t pid : daemons()) kill(pid, number);
  }

  [[nodiscard]] bool await_exits(Duration limit) const {
    return cli::await_exits(state_, limit) || !is_here();
  }

  // A job that has been ended gets the usual grace to write its results, and so to keep its 0.
  void await_conclusion() const {
    const auto is_ending = [this] {
      const Result<Daemon> daemon = find_daemon(state_);
      return daemon && daemon->status.ending && daemon->status.in_touch && is_here();
    };
    if (!is_ending()) return;
    const Duration grace = launch::Policy().grace;
    progress(fmt::format("the job has been ended; waiting up to {} for its processes to exit",
                         format_duration(grace)));
    for (const Time limit = current_time() + grace; current_time() < limit && is_ending();)
      std::this_thread::sleep_for(kPollInterval);
  }

  // The launchers' grace is the limit.
  void await_ranks() const {
    if (!has_ranks()) return;
    progress("waiting for the launchers' ranks to exit");
    while (has_ranks()) std::this_thread::sleep_for(kQuickAnswer);
  }

 private:
  [[nodiscard]] bool has_ranks() const {
    const auto stays = [](const std::filesystem::path& dir) {
      const Result<admin::Status> status = admin::call(dir, admin::GetStatus{});
      return status && status->stays_for_ranks;
    };
    return std::ranges::any_of(daemon_directories(state_), stays) && is_here();
  }

  // Each run has a file of its own, which is set aside with it.
  [[nodiscard]] std::optional<FileId> hosts() const { return id_of(state_ / "hosts"); }

  std::filesystem::path state_;
  std::optional<FileId> hosts_;
};

// Ending the job first tells its processes, and leaves its log complete.
Result<> end_job(const std::filesystem::path& state, Duration patience) {
  const Result<Daemon> daemon = find_daemon(state);
  const bool finished = daemon && daemon->status.hindrance == Hindrance::kFinished &&
                        daemon->status.supervised.empty();
  return submit_end(state, {finished ? 0 : launch::status_for(SIGTERM), "pset down"}, patience,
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
  require_meant_run(state);
  const Run run(state);
  const size_t running = run.daemons().size();
  run.signal(SIGCONT);
  run.await_conclusion();
  // The daemon that is asked first may be just about to lose its seat.
  const Result<> ended = end_job(state, {}).or_else(
      [&](const Error&) { return run.is_here() ? end_job(state, kTimeForDisks) : Result<>(); });
  if (ended) {
    std::ignore = run.await_exits(kTimeToStop);
    run.await_ranks();
  } else if (running > 0) {
    progress("the job could not be ended, so its log shows no end: " + ended.error().message);
  }
  for (const int signal : {SIGTERM, SIGKILL}) {
    run.signal(signal);
    if (run.await_exits(std::chrono::seconds(5))) {
      context.out.say({{"stopped", running}}, "stopped " + counted(running, "daemon"));
      return kExitOk;
    }
  }
  throw Failure(PSET_TIMED_OUT, "processes {} will not stop", fmt::join(run.daemons(), ", "));
}

}  // namespace

void add_up_down(Commands& commands) {
  auto [app, plan] = commands.add("up", "Start a cluster on this machine, and begin a job", up);
  plan.add_flags(app);
  commands.add("down", "End a local cluster's job and stop its daemons; its logs stay", down);
}

}  // namespace pset::cli
