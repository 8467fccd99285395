// pset run
#include <map>
#include <set>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/daemons.hpp"
#include "cli/job_log.hpp"
#include "cli/local_cluster.hpp"
#include "cli/observer.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(100);

struct RunOptions {
  ClusterPlan cluster;
  uint32_t spares = 0;
  Duration patience = std::chrono::seconds(60);
  Duration grace = std::chrono::seconds(10);
  std::vector<std::string> program;
};

struct Ranks {
  std::set<uint32_t> all;
  size_t needed = 0;  // how many must finish: those whose sets can't shrink, and one at least
};

Ranks ranks_of(const Layout& layout, uint32_t extra_spares) {
  Ranks ranks;
  std::set<uint32_t> needed;
  for (const LayoutSet& set : layout.sets) {
    const std::vector<uint32_t> named = expand(set.ranks);
    ranks.all.insert(named.begin(), named.end());
    if (set.repair != PSET_REPAIR_SHRINK) needed.insert(named.begin(), named.end());
  }
  for (const uint32_t rank : expand(layout.spares)) ranks.all.insert(rank);
  if (ranks.all.empty()) throw Failure(PSET_BAD_ARGUMENT, "the layout names no rank to launch");
  for (uint32_t spare = 0; spare < extra_spares; ++spare) ranks.all.insert(*ranks.all.rbegin() + 1);
  ranks.needed = std::max<size_t>(needed.size(), 1);
  return ranks;
}

bool has_vacancy(const Daemon& daemon, const SetName& set) {
  try {
    return pset_set_vacancies(Observer(daemon).history(set).get()) > 0;
  } catch (const Failure&) {
    return false;  // the daemon has just gone; the next look asks another
  }
}

// Why the job can't go on as it is, or nothing if it can. It may yet mend. A meeting that waits for
// a live member is no obstacle: that member may be computing.
std::string obstacle(const Result<Daemon>& daemon, bool starting) {
  if (!daemon) return "no daemon answered";
  const admin::Status& status = daemon->status;
  if (!status.in_touch) return "there was no quorum";
  if (starting && status.epoch == Epoch()) return "";
  if (status.live <= status.spares) return "no working process was attached";
  for (const StuckMeeting& stuck : status.stuck) {
    if (has_vacancy(*daemon, stuck.set)) {
      return fmt::format("{} had a vacant rank and no spare for it", to_text(stuck.set));
    }
  }
  return "";
}

// One job from its launch to its end.
class Supervisor {
 public:
  Supervisor(const std::filesystem::path& state, const RunOptions& options)
      : options_(options),
        state_(state),
        init_(options.cluster.job.request()),
        ranks_(ranks_of(init_.layout, options.spares)),
        cluster_(state) {}

  End run() {
    End end;
    Duration grace = options_.grace;
    try {
      cluster_.start(options_.cluster, init_, children_, false);
      launch();
      end = await_end();
    } catch (const Interrupted& interrupted) {
      end = end_job({interrupted.exit_code(), "pset run was interrupted"});
      grace = Duration::zero();
    }
    try {
      await_exits(grace);
    } catch (const Interrupted&) {
      progress("stopping what is left of the job");
    }
    return end;
  }

 private:
  void launch() {
    for (const uint32_t rank : ranks_.all) {
      const Launch launch{
          .arguments = options_.program,
          .variables = {{"PSET_DIR", node_directory(state_, rank % options_.cluster.nodes)},
                        {"PSET_RANK", std::to_string(rank)},
                        {"PSET_LAUNCH", "0"}}};
      running_[children_.start(launch, state_ / fmt::format("rank{}.pid", rank))] = rank;
      children_.pause(Duration::zero());
    }
    launched_ = unhindered_ = working_ = current_time();
  }

  End await_end() {
    while (true) {
      children_.pause(kLookInterval);
      const std::vector<Exit> exits = children_.reap();
      const std::optional<End> ended = find_end(state_).value_or(std::nullopt);
      for (const Exit& exit : exits) note(exit, !ended);
      if (ended) return *ended;
      if (const std::optional<End> verdict = judge()) return end_job(*verdict);
    }
  }

  void note(const Exit& exit, bool tell) {
    const auto rank = running_.extract(exit.pid);
    if (rank && exit.status == 0) ++finished_;
    if (rank && first_failure_ == 0) first_failure_ = exit.status;
    if (!tell || exit.status == 0) return;
    progress(rank ? fmt::format("rank {} {}", rank.mapped(), exit.describe())
                  : fmt::format("node {}'s daemon {}", cluster_.node_of(exit.pid).value_or(0),
                                exit.describe()));
  }

  // Says once why nothing moves, since the patience is long.
  void warn_of(const std::string& why) {
    if (why.empty()) {
      unhindered_ = current_time();
      warned_ = false;
    } else if (current_time() - unhindered_ > kProgressInterval && !std::exchange(warned_, true)) {
      progress(fmt::format("for {}, {}; the job ends if that lasts {} (--patience)",
                           format_duration(kProgressInterval), why,
                           format_duration(options_.patience)));
    }
  }

  // How the job ends, if its program will never end it.
  std::optional<End> judge() {
    const int status = finished_ >= ranks_.needed ? 0 : std::max(first_failure_, 1);
    if (running_.empty()) return End{status, "every process has exited"};
    const Result<Daemon> daemon = find_daemon(state_);
    const std::string why =
        obstacle(daemon, current_time() - launched_ < init_.layout.startup_limit);
    warn_of(why);
    if (current_time() - unhindered_ > options_.patience) {
      return End{status, fmt::format("for {}, {}", format_duration(options_.patience), why)};
    }
    if (!daemon || daemon->status.live > daemon->status.spares ||
        running_.size() > daemon->status.spares) {
      working_ = current_time();
    }
    // A spare that has just been given a rank may not show as a member yet.
    if (current_time() - working_ > std::chrono::seconds(1))
      return End{status, "only idle spares are left"};
    return std::nullopt;
  }

  // The end that the log records, which is ours unless another came first or there is no quorum.
  End end_job(const End& end) {
    if (const Result<Daemon> daemon = find_daemon(state_); daemon && daemon->status.in_touch) {
      std::ignore = admin::call(daemon->dir, admin::Submit{end});
    }
    return find_end(state_).value_or(std::nullopt).value_or(end);
  }

  // Processes may have results to write, and daemons their logs. Frozen ones are woken for it.
  void await_exits(Duration grace) {
    if (!find_end(state_).value_or(std::nullopt)) return;
    children_.signal_all(SIGCONT);
    const Time start = current_time();
    while (!children_.empty() &&
           current_time() - start < std::max(running_.empty() ? Duration() : grace, kTimeToStop)) {
      children_.pause(kLookInterval);
      for (const Exit& exit : children_.reap()) note(exit, false);
    }
    if (!running_.empty()) {
      progress(
          fmt::format("stopping {} that outlived the job", counted(running_.size(), "process")));
    }
  }

  const RunOptions& options_;
  std::filesystem::path state_;
  admin::Init init_;
  Ranks ranks_;
  LocalCluster cluster_;
  Children children_;
  std::map<pid_t, uint32_t> running_;  // with their ranks
  size_t finished_ = 0;                // ranks that exited with 0
  int first_failure_ = 0;
  bool warned_ = false;  // of the present obstacle
  Time launched_;
  Time unhindered_;  // when the job last had no obstacle
  Time working_;     // when it last had more than idle spares
};

int run(const Context& context, const RunOptions& options) {
  const End end = Supervisor(state_directory(context.dir), options).run();
  return conclude(context.out, end);
}

}  // namespace

void add_run(Commands& commands) {
  auto [app, options] =
      commands.add("run", "Run a whole job on this machine; exit with its status", run);
  options.cluster.add_flags(app);
  app.get_option("--layout")->required();
  app.add_option("--spares", options.spares, "Spares to launch beyond the layout's")
      ->check(CLI::Range(0U, kMaxProcesses));
  add_duration(app, "--patience", options.patience, "End a job that can't go on for this long");
  add_duration(app, "--grace", options.grace, "How long processes may outlive the job's end");
  app.positionals_at_end();  // the program's flags are never ours, with or without "--"
  app.add_option("program", options.program, "After --, the program and its arguments")->required();
}

}  // namespace pset::cli
