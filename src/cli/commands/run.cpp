// pset run
#include <map>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/commands/worlds.hpp"
#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/observer.hpp"
#include "cli/run/earlier_runs.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/run/run_status.hpp"
#include "cli/run/tasks.hpp"
#include "cli/run/workload.hpp"
#include "cli/words.hpp"

namespace pset::cli {
namespace {

constexpr Duration kLookInterval = std::chrono::milliseconds(100);
constexpr const char* kNoWorker = "no working process was attached";

struct RunOptions {
  ClusterPlan cluster;
  uint32_t spares = 0;
  Duration patience = std::chrono::seconds(60);
  Duration grace = std::chrono::seconds(10);
  bool mpi = false;
  uint32_t spare_nodes = 0;
  LaunchFlags launch;
};

Workload workload_for(const Context& context, const RunOptions& options, const Layout& layout) {
  const Venue venue{state_directory(context.dir), options.cluster.nodes, options.spare_nodes};
  if (venue.nodes + venue.spare_nodes > kMaxLocalNodes) {
    throw Failure(PSET_BAD_ARGUMENT, "a local cluster has {} nodes at most", kMaxLocalNodes);
  }
  if (layout.declares_worlds() && !options.mpi)
    throw Failure(PSET_BAD_ARGUMENT,
                  "the layout declares worlds, which only launchers run; give --mpi");
  return options.mpi ? launchers_for(venue, layout, options.launch, options.grace, context.program)
                     : ranks_for(venue, layout, options.spares, context.program);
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
std::string obstacle(const Result<Daemon>& daemon, bool starting, const Tasks& tasks) {
  if (!daemon) return "no daemon answered";
  const admin::Status& status = daemon->status;
  if (!status.in_touch) return "there was no quorum";
  if (status.ending || status.ended || (starting && status.epoch == Epoch())) return "";
  // One short world waits for the slots of the next that ends, and idle spares wait for pset start.
  if (status.declares_worlds)
    return status.hindrance == Hindrance::kVacancy ? "no world could run, for lack of spares" : "";
  if (status.live <= status.spares || status.deserted) return kNoWorker;
  for (const StuckMeeting& stuck : status.stuck) {
    if (has_vacancy(*daemon, stuck.set)) {
      return fmt::format("{} had a vacant rank and no spare for it", to_text(stuck.set));
    }
  }
  // To the daemons, a thread that listens beside other work looks like a member that only sleeps.
  if (status.standstill && !status.may_wake &&
      tasks.have_only_lone_threads(status.live - status.spares)) {
    return "all members waited for a vacant rank, with no spare for it";
  }
  return "";
}

// Daemons linger only to pass the end on.
bool all_know_of_the_end(const std::filesystem::path& state) {
  return std::ranges::all_of(daemon_directories(state), [](const std::filesystem::path& dir) {
    const Result<admin::Status> status = admin::call(dir, admin::GetStatus{}, kLookInterval);
    return status ? status->ended.has_value() : status.error().status == PSET_UNREACHABLE;
  });
}

// One job from its launch to its end.
class Supervisor {
 public:
  Supervisor(const Context& context, const RunOptions& options, admin::Init init)
      : options_(options),
        state_(state_directory(context.dir)),
        init_(std::move(init)),
        workload_(workload_for(context, options, init_.layout)),
        cluster_(state_),
        tasks_(children_, {options.launch.linger, options.launch.warn_wrapper,
                           options.launch.trust_wrapper, options.launch.preloads}) {}

  End run() {
    End end;
    bool interrupted = false;
    try {
      ClusterPlan plan = options_.cluster;
      plan.nodes += options_.spare_nodes;
      cluster_.start(plan, init_, children_, false);
      launch();
      end = await_end();
    } catch (const Interrupted& by) {
      end = {by.exit_code(), "pset run was interrupted"};
      interrupted = true;
    }
    try {
      if (interrupted) end = end_job_in_haste(end);
      if (options_.mpi) await_launchers();
      await_exits(interrupted ? Duration::zero() : options_.grace);
    } catch (const Interrupted&) {
      progress("stopping what is left of the job");
    }
    if (init_.layout.declares_worlds()) tell_of_worlds(state_);
    return end;
  }

 private:
  void launch() {
    for (const Workload::Process& process : workload_.processes) {
      if (process.rank) tasks_.add(process.launch.variables.at("PSET_DIR"), {0, *process.rank});
    }
    tasks_.await_log(options_.patience);
    for (size_t number = 0; number < workload_.processes.size(); ++number) {
      const Workload::Process& process = workload_.processes[number];
      running_[process.rank ? tasks_.start(number, process.launch, process.pid_file)
                            : children_.start(process.launch, process.pid_file)] = &process;
      if (number == 0) cluster_.confirm();
      tasks_.pause(Duration::zero());
    }
    launched_ = working_ = current_time();
  }

  End await_end() {
    // Daemons wake the tasks more often than they should be asked for their status.
    for (Time look_at = current_time();;) {
      const int warning = tasks_.pause(std::max(look_at - current_time(), Duration()));
      if (warning != 0 && options_.mpi) signal_workload(warning);
      const std::vector<Exit> exits = children_.reap();
      const bool looks = !exits.empty() || current_time() >= look_at || tasks_.conclusion();
      const std::optional<End> ended =
          looks ? find_end(state_).value_or(std::nullopt) : std::nullopt;
      note(exits, !ended);
      if (ended) return *ended;
      if (!looks) continue;
      if (const std::optional<End> own = judge()) {
        // After a conflict the job is judged again: a spare may have been given work.
        const Result<> ended = submit(*own, options_.patience);
        if (!ended && ended.error().status != PSET_CONFLICT) return logged_or(*own);
      }
      look_at = current_time() + kLookInterval;
    }
  }

  void signal_workload(int signal) const {
    for (const auto& [pid, process] : running_) children_.signal(pid, signal);
  }

  // A rank counts as running until all that it has left is gone too.
  void note(const std::vector<Exit>& exits, bool tell) {
    for (const Exit& exit : exits) {
      const auto found = running_.find(exit.pid);
      if (tell && exit.status != 0) {
        progress(found != running_.end()
                     ? fmt::format("{} {}", found->second->name, exit.describe())
                     : fmt::format("node {}'s daemon {}", cluster_.node_of(exit.pid).value_or(0),
                                   exit.describe()));
      }
      tasks_.note(exit);
      if (options_.mpi && running_.erase(exit.pid) != 0 && first_failure_ == 0)
        first_failure_ = exit.status;
    }
    for (const RankExit& exit : tasks_.serve()) {
      exits_.push_back(exit);
      sleepers_due_ = current_time() + options_.patience;
      std::erase_if(running_, [&](const auto& one) { return one.second->rank == exit.label.rank; });
    }
  }

  // Says once why nothing moves, since the patience is long.
  // Returns how long that has been seen: a suspension that came before does not count.
  Duration note_obstacle(const std::string& why) {
    if (why.empty()) {
      hindered_.reset();
      warned_ = false;
      return {};
    }
    hindered_ = hindered_.value_or(current_time());
    const Duration lasted = current_time() - *hindered_;
    if (lasted > kProgressInterval && !std::exchange(warned_, true)) {
      progress(fmt::format("for {}, {}; the job ends if that lasts {} (--patience)",
                           format_duration(kProgressInterval), why,
                           format_duration(options_.patience)));
    }
    return lasted;
  }

  [[nodiscard]] std::set<uint32_t> running_ranks() const {
    std::set<uint32_t> ranks;
    for (const auto& [pid, process] : running_) {
      if (process->rank) ranks.insert(*process->rank);
    }
    return ranks;
  }

  [[nodiscard]] ExitVerdict verdict() const {
    if (options_.mpi) return {.status = std::max(first_failure_, 1)};
    return judge_exits(state_, init_.layout, exits_, running_ranks());
  }

  // Nothing while a member works that somebody else has started.
  std::optional<End> end_by_exits(const char* reason) {
    if (current_time() < judge_at_) return std::nullopt;
    const ExitVerdict exits = verdict();
    if (!exits.is_early) return exits.end(reason);
    if (std::exchange(judge_at_, exits.judge_again_at) == Time()) progress(kWaitingForMembers);
    return std::nullopt;
  }

  // How the job ends, if its program will never end it, or no majority can conclude it.
  std::optional<End> judge() {
    const Result<Daemon> daemon = find_daemon(state_);
    // That daemon may not yet have the end for which the last rank has exited.
    const bool ending = tasks_.has_seen_end() || (daemon && daemon->status.ending);
    if (ending && !std::exchange(ending_, true)) children_.signal_all(SIGCONT);
    const bool are_gone = running_.empty() && !ending_;
    if (std::optional<End> end = are_gone ? end_by_exits(kAllHaveExited) : std::nullopt) return end;
    const bool starting = current_time() - launched_ < init_.layout.startup_limit;
    const std::string why = tasks_.is_writing() ? "" : obstacle(daemon, starting, tasks_);
    if (note_obstacle(why) > options_.patience) {
      const ExitVerdict exits = ending_ ? ExitVerdict{.status = kResultsLost} : verdict();
      if (exits.status == 0) return exits.end(kOnlySparesAreLeft);
      const bool others_write = are_gone && why == kNoWorker && exits.is_early;
      if (!others_write)
        return End{.status = exits.status,
                   .reason = fmt::format("for {}, {}", format_duration(options_.patience), why),
                   .cuts_short = ending_};
      note_obstacle("");
    }
    if (ending_ || are_gone) return std::nullopt;
    // A spare that sleeps in a finished rank counts as a member, and yet it has nothing to do.
    if (current_time() >= sleepers_due_ && !tasks_.is_writing()) {
      const ExitVerdict exits = verdict();
      sleepers_due_ = std::max(current_time() + options_.patience, exits.judge_again_at);
      if (exits.status == 0 && exits.has_exits) return exits.end(kOnlySparesAreLeft);
    }
    if (options_.mpi || !daemon || daemon->status.live > daemon->status.spares ||
        running_.size() > daemon->status.spares) {
      working_ = current_time();
    }
    // A spare that has just been given a rank may not show as a member yet.
    if (current_time() - working_ <= std::chrono::seconds(1)) return std::nullopt;
    working_ = current_time();
    // The count has those that an operator has added too.
    if (are_spares(state_, init_.layout, running_ranks())) return end_by_exits(kOnlySparesAreLeft);
    return std::nullopt;
  }

  Result<> submit(const End& end, Duration patience) {
    return submit_end(state_, end, patience, [this] { children_.pause(kLookInterval); });
  }

  // The job's status, or else `own`, which a lack of quorum has kept from the log.
  [[nodiscard]] End logged_or(const End& own) const {
    return find_end(state_)
        .value_or(std::nullopt)
        .value_or(own.status == 0 ? tasks_.loss().value_or(own) : own);
  }

  // SIGKILL may follow soon, so the ranks don't wait for slow disks to commit the end.
  End end_job_in_haste(const End& end) {
    const Result<> ended = submit_end(state_, end, Duration::zero(), [] {});
    if (ended || ended.error().status != PSET_UNKNOWN) return logged_or(end);
    options_.mpi ? await_launchers() : signal_workload(SIGTERM);
    std::ignore = submit(end, kTimeToCommit);
    return logged_or(end);
  }

  // Each gives its ranks their grace, and then passes on the last of their output.
  void await_launchers() {
    signal_workload(SIGTERM);
    signal_workload(SIGCONT);
    for (Time limit = kNever; !running_.empty();) {
      try {
        children_.pause(kLookInterval);
      } catch (const Interrupted& interrupted) {
        if (interrupted.signal == SIGINT) throw;
        // It takes none of the grace, which an outage can stretch, but ends a wait for our reader.
        limit = std::min(limit, current_time() + 2 * options_.grace);
      }
      if (current_time() >= limit) throw Interrupted{SIGTERM};
      note(children_.reap(), false);
    }
  }

  // Processes may have their state to save, and daemons their logs. Frozen ones are woken for it.
  void await_exits(Duration grace) {
    if (!find_end(state_).value_or(std::nullopt)) return;
    children_.signal_all(SIGCONT);
    const Time start = current_time();
    while (!children_.empty() &&
           current_time() - start < std::max(running_.empty() ? Duration() : grace, kTimeToStop)) {
      if (running_.empty() && all_know_of_the_end(state_)) return;
      children_.pause(kLookInterval);
      note(children_.reap(), false);
    }
    if (!running_.empty()) {
      progress(
          fmt::format("stopping {} that outlived the job", counted(running_.size(), "process")));
    }
  }

  const RunOptions& options_;
  std::filesystem::path state_;
  admin::Init init_;
  Workload workload_;
  LocalCluster cluster_;
  Children children_;
  Tasks tasks_;  // none with --mpi
  std::map<pid_t, const Workload::Process*> running_;
  std::vector<RankExit> exits_;
  int first_failure_ = 0;  // of a launcher
  bool ending_ = false;    // the job has had a provisional end
  bool warned_ = false;    // of the present obstacle
  Time launched_;
  Time sleepers_due_ = kNever;
  Time judge_at_;                 // when the exits are next judged
  std::optional<Time> hindered_;  // since when the job has had an obstacle
  Time working_;                  // when it last had more than idle spares
};

int run(const Context& context, const RunOptions& options) {
  outlive_readers();
  launch::raise_file_limit();  // each node takes one
  admin::Init init = options.cluster.job.request();
  if (const std::optional<End> end = end_at_once(init.layout)) return conclude(context.out, *end);
  const End end = Supervisor(context, options, std::move(init)).run();
  if (!options.mpi || context.out.is_json()) return conclude(context.out, end);
  // As under mpiexec, standard output is the program's alone.
  if (end.status != 0) {
    progress(fmt::format("the job has ended with status {}: {}", end.status, end.reason));
  }
  return launch::to_exit_status(end.status);
}

}  // namespace

void add_run(Commands& commands) {
  auto [app, options] =
      commands.add("run", "Run a whole job on this machine; exit with its status", run);
  options.cluster.add_flags(app);
  app.get_option("--layout")->required();
  CLI::Option* spares =
      app.add_option("--spares", options.spares, "Spares to launch beyond the layout's")
          ->check(CLI::Range(0U, kMaxProcesses));
  add_duration(app, "--patience", options.patience, "End a job that can't go on for this long");
  add_duration(app, "--grace", options.grace,
               "How long processes may run once the job has its status");
  CLI::Option* mpi =
      app.add_flag("--mpi", options.mpi, "Run an MPI program, with pset launch on each node");
  spares->excludes(mpi);
  app.add_option("--spare-nodes", options.spare_nodes, "Idle nodes, beyond --nodes")
      ->check(CLI::Range(0U, kMaxLocalNodes))
      ->needs(mpi);
  for (CLI::Option* flag : options.launch.add_flags(app, "as few as hold the layout")) {
    flag->needs(mpi);
  }
  add_program(app);
}

}  // namespace pset::cli
