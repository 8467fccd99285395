// pset wait
#include <sysexits.h>

#include <algorithm>
#include <thread>

#include "base/duration.hpp"
#include "cli/commands.hpp"
#include "cli/commands/node_watch.hpp"
#include "cli/commands/world_watch.hpp"
#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/run/run_status.hpp"
#include "cli/which_run.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// A paused daemon shows only after several looks. So many count at their usual length, or a pause
// of this command would spend its patience before they are done.
constexpr Duration kFirstLooks = 8 * kWaitInterval;

constexpr int kExitStalled = EX_TEMPFAIL;
// A status of its own, as timeout(1) has, so that a script can tell it from a job's 1.
constexpr int kExitUnknown = 125;

struct WaitOptions {
  Duration timeout{};  // 0 for none
  Duration patience = 30s;
  Duration stall{};  // 0 for none
  JobId id;          // 0 for whichever run is there, or comes
  std::string world;
};

// Idle spares keep `srun` from returning, so a script can't end such a job as `pset run` does.
// False if its tasks' exits don't explain the stall. A finished rank's vacancy is none.
bool end_by_exits(const fs::path& dir, Hindrance hindrance) try {
  if (hindrance == Hindrance::kNone) return false;
  while (true) {
    const ExitVerdict exits = judge_logged_exits(dir);
    if (exits.is_early) return exits.can_go_on && (exits.has_exits || exits.has_writers);
    if (!exits.has_exits) return false;
    // With other nodes, another run may succeed.
    if (exits.status != 0 && (hindrance == Hindrance::kVacancy || exits.ends_in_node_loss))
      return false;
    const Result<> ended = submit_end(dir, exits.end(kOnlySparesAreLeft), kTimeForDisks, [] {});
    if (ended || ended.error().status != PSET_CONFLICT) return ended.has_value();
  }
} catch (const Failure& failure) {
  return failure.status() == PSET_ENDED;
}

// Each run of a local cluster has addresses of its own.
std::optional<JobIdentity> run_in(const fs::path& state) {
  for (const fs::path& node : daemon_directories(state)) {
    if (const Result<JobNote> note = read_job_note(node)) return note->identity;
  }
  return std::nullopt;
}

// Every log of a local cluster is at hand. A new run may move them aside at any time.
class ClusterWatch {
 public:
  explicit ClusterWatch(fs::path dir) : dir_(std::move(dir)) {}

  // As await_successor() does for a daemon's directory.
  void await_next_run(Duration patience) {
    if (patience == Duration::zero()) return;
    const std::optional<JobIdentity> first = run_in(dir_);
    if (!look().end) return;
    announce_wait_for_successor(dir_, patience);
    for (Duration waited{};;) {
      const Time before = current_time();
      std::this_thread::sleep_for(kPollInterval);
      const bool claimed = is_claimed(dir_);  // first, since a claim outlasts the last run's place
      if (run_in(dir_) != first) return;
      waited += std::min(current_time() - before, kLongestLook);
      if (waited < patience) continue;
      if (!claimed) throw no_new_run(dir_, run_id_in(dir_));
      throw Failure(PSET_TIMED_OUT, "a new job has claimed {}, but has not started after {}",
                    dir_.string(), format_duration(patience));
    }
  }

  Sight look() {
    const std::optional<JobIdentity> here = run_in(dir_);
    const fs::path shelf = previous_directory(dir_);
    const bool moved = followed_ && here != followed_ && (here || run_in(shelf) == followed_);
    Sight sight = moved ? look_at(shelf, followed_) : look_at(dir_, here);
    if (!sight.end) std::this_thread::sleep_for(kWaitInterval);
    return sight;
  }

 private:
  // What it finds counts only if that run is still in its place afterwards.
  Sight look_at(const fs::path& state, const std::optional<JobIdentity>& run) {
    try {
      const Result<std::optional<End>> end = find_end(state);
      if (run_in(state) == run) {
        if (end && *end) return {*end};
        if (end && !followed_) followed_ = run;
        if (const Result<Daemon> daemon = end ? find_daemon(state) : tl::unexpected(end.error())) {
          return {
              .end = is_part_of_a_rank(daemon->status.job) ? end_in(daemon->status) : std::nullopt,
              .stall = stall_in(daemon->status)};
        }
        if (end || std::ranges::any_of(daemon_directories(state), has_daemon)) return {};
        return {.lost = end.error()};
      }
    } catch (const Failure&) {
      if (run_in(state) == run) throw;
    }
    if (!followed_) return {};
    return {.lost = Error{PSET_CONFLICT, fmt::format("another job has taken {}", dir_.string())}};
  }

  fs::path dir_;
  std::optional<JobIdentity> followed_;  // the first run that was seen before its end
};

// A daemon that was started just before makes it only once it has resolved its hosts.
void await_directory(const fs::path& dir, Duration patience) {
  if (!fs::exists(dir) && patience != Duration::zero()) {
    progress(fmt::format("{} does not exist; waiting up to {} for a daemon to make it",
                         dir.string(), format_duration(patience)));
  }
  for (Duration waited{}; waited < patience && !fs::exists(dir); waited += kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
  }
  if (!fs::is_directory(dir))
    throw Failure(PSET_BAD_ARGUMENT, "{} is not a directory", dir.string());
}

int await_status(const Context& context, const WaitOptions& options) {
  outlive_readers();
  const Duration for_the_start = options.timeout == Duration::zero()
                                     ? options.patience
                                     : std::min(options.patience, options.timeout);
  await_directory(context.dir, for_the_start);
  require_own_folder(context.dir);
  const auto is_cluster = [&] { return daemon_directories(context.dir)[0] != context.dir; };
  bool cluster = is_cluster();
  if (cluster) must(check_uncontested(context.dir, JobClaim::from_environment()));
  ClusterWatch nodes(context.dir);
  const JobId id = options.id != JobId() ? options.id : JobClaim::from_environment().run;
  const bool in_rank = is_part_of_a_rank(id != JobId() ? id : run_id_in(context.dir));
  if (id != JobId()) {
    claim_run(id);
    await_run(context.dir, id, for_the_start);
  } else if (!in_rank && !is_shelved(context.dir)) {
    // Whoever gives neither a name nor an id has not said which run is meant.
    if (const JobClaim claim = JobClaim::from_environment(); !cluster && claim.name().empty() &&
                                                             for_the_start != Duration() &&
                                                             has_had_daemon(context.dir))
      must(check_job(context.dir, claim, Intent::kJoin));
    cluster ? nodes.await_next_run(for_the_start) : await_successor(context.dir, for_the_start);
  }
  NodeWatch node(context.dir, options.patience, id);
  WorldWatch world(context.dir, options.world, id);
  const bool for_job = options.world.empty();
  const Time start = current_time();
  Duration lost_for{};
  Duration stalled_for{};
  bool told = false;
  bool was_over = false;
  while (true) {
    const Time before = current_time();
    // An empty directory may become one, but not for a run that has its id already.
    cluster = cluster || (id == JobId() && is_cluster());
    if (cluster && before - start < kHandoverTime) {
      must(check_uncontested(context.dir, JobClaim::from_environment()));
    }
    const Sight sight = !for_job ? world.look() : cluster ? nodes.look() : node.look();
    if (sight.end && !for_job) return conclude(context.out, *sight.end, options.world);
    if (sight.end && in_rank) return conclude(context.out, *sight.end);
    if (sight.end && !cluster) await_end_on_disk(context.dir);
    if (sight.end) return conclude(context.out, *sight.end);
    const Duration spent =
        std::min(current_time() - before, for_job ? kLongestLook : WorldWatch::kLongestLook);
    const Duration searched =
        for_job && lost_for < kFirstLooks ? std::min(spent, kWaitInterval) : spent;
    lost_for = sight.lost ? lost_for + searched : Duration();
    const bool may_show = sight.is_searching && lost_for < kFirstLooks;
    if (sight.lost && lost_for >= options.patience && !may_show) throw Failure(*sight.lost);
    if (lost_for > kHandoverTime && !std::exchange(told, true)) {
      progress(fmt::format("{}; waiting up to {}", sight.lost->message,
                           format_duration(options.patience)));
    }
    const Stall stall = options.stall == Duration::zero() ? Stall() : sight.stall;
    const bool finished = stall.hindrance == Hindrance::kFinished;
    const bool just_finished = !std::exchange(was_over, stall.is_over) && stall.is_over;
    stalled_for = stall.what.empty() ? Duration() : stalled_for + spent;
    const bool overdue = !stall.what.empty() && stalled_for >= std::max(options.stall, stall.doubt);
    if ((overdue || just_finished) && end_by_exits(context.dir, stall.hindrance)) {
      stalled_for = {};
    } else if (overdue) {
      context.out.print(
          Failure(PSET_TIMED_OUT, "the job {} for {}", stall.what, format_duration(options.stall)));
      return finished ? kExitUnknown : kExitStalled;  // to run a finished job again would not help
    }
    if (options.timeout != Duration::zero() && current_time() - start >= options.timeout) {
      throw Failure(PSET_TIMED_OUT, "{} has not ended after {}",
                    for_job ? "the job" : options.world, format_duration(options.timeout));
    }
  }
}

int wait(const Context& context, const WaitOptions& options) try {
  return await_status(context, options);
} catch (const Failure& failure) {
  if (failure.exit_code() == kExitBadInput) throw;
  context.out.print(failure);
  return kExitUnknown;
}

}  // namespace

void add_wait(Commands& commands) {
  auto [app, options] = commands.add("wait", "Wait for the job's end; exit with its status", wait);
  add_duration(app, "--timeout", options.timeout, "Give up after this long; 0 waits for ever");
  add_duration(app, "--patience", options.patience,
               "Give up when the job has had no daemon for this long");
  const auto read_id = [&id = options.id](const std::string& text) {
    id = parse_job_id(text).value_or(JobId());
    if (id == JobId())
      throw CLI::ValidationError("--id", "it takes a job's id, as pset init prints it");
  };
  app.add_option_function<std::string>("--id", read_id, "Answer only for the run with this id")
      ->type_name("ID");
  add_duration(app, "--stall", options.stall,
               "Exit with 75 after this long with a vacant rank or no quorum; 0 waits for ever");
  add_world_flag(app, options.world, "Wait for this world's end, and exit with its status")
      ->excludes("--stall");
}

}  // namespace pset::cli
