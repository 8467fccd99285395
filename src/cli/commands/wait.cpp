// pset wait
#include <sys/stat.h>
#include <sysexits.h>

#include <algorithm>
#include <thread>

#include "base/duration.hpp"
#include "base/fresh_name.hpp"
#include "cli/commands.hpp"
#include "cli/commands/empty_watch.hpp"
#include "cli/daemons.hpp"
#include "cli/history/job_log.hpp"
#include "cli/history/remote_log.hpp"
#include "cli/run/local_cluster.hpp"
#include "cli/run/run_status.hpp"
#include "cli/which_run.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "local/end_note.hpp"
#include "wire/port_survey.hpp"

namespace pset::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kLookInterval = 250ms;
// A look that takes longer has been paused itself, and the rest counts against nobody.
constexpr Duration kLongestLook = 1s;
// A paused daemon shows only after several looks. So many count at their usual length, or a pause
// of this command would spend its patience before they are done.
constexpr Duration kFirstLooks = 8 * kLookInterval;

// Daemons wait for longer than this for a node that has not heard of the end.
constexpr Duration kSurelyTold = 10s;

constexpr int kExitStalled = EX_TEMPFAIL;
// A status of its own, as timeout(1) has, so that a script can tell it from a job's 1.
constexpr int kExitUnknown = 125;

struct WaitOptions {
  Duration timeout{};  // 0 for none
  Duration patience = 30s;
  Duration stall{};  // 0 for none
  JobId id;          // 0 for whichever run is there, or comes
};

// Why the job can't go on, as far as a daemon here can tell.
struct Stall {
  std::string what;  // empty if it can
  Hindrance hindrance = Hindrance::kNone;
  Duration doubt{};      // for so long the daemon may be mistaken
  bool is_over = false;  // every member has left, and every supervisor has reported
};

// What one look at the job shows.
struct Sight {
  std::optional<End> end;
  std::optional<Error> lost;  // why no daemon is left, not even a paused one
  Stall stall;
  bool is_searching = false;  // a daemon may yet show
};

// The final status waits for every rank, so a rank's own script must not wait for that.
std::optional<End> end_in(const admin::Status& status) {
  return status.ending && is_part_of_a_rank(status.job) ? status.ending : status.ended;
}

Stall stall_in(const admin::Status& status) {
  if (status.job == JobId()) return {"has not begun"};
  // A joiner whose disk takes no writes gets no seat, and so no beats. It still follows the log.
  const Duration time_to_find_a_hang = status.settings.process_timeout + kLongestLook;
  if (!status.in_touch && (status.self || status.disk_error.empty()))
    return {.what = "has had no quorum", .doubt = status.self ? Duration() : time_to_find_a_hang};
  // With no member left, a supervisor that answers waits only for results to be written.
  const bool writing = !status.deserted && !(status.supervised - status.late).empty();
  if (status.ending || (writing && status.hindrance != Hindrance::kVacancy)) return {};
  switch (status.hindrance) {
    case Hindrance::kVacancy:
      return {"has had a vacant rank", status.hindrance};
    case Hindrance::kOnlySpares:
      return {"has had no member left", status.hindrance};
    case Hindrance::kFinished:
      return {"has not been ended, though every member has left,",
              status.hindrance,
              {},
              status.supervised.empty()};
    case Hindrance::kNone:
      break;
  }
  return {};
}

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
    if (!sight.end) std::this_thread::sleep_for(kLookInterval);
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

// Watches the job through one node's daemon, and through the others when that can't tell.
class NodeWatch {
 public:
  NodeWatch(fs::path dir, Duration patience, JobId meant)
      : dir_(std::move(dir)), patience_(patience), meant_(meant) {}

  Sight look() {
    if (const Result<> ours = check_directory(); !ours) return look_elsewhere(ours.error());
    const auto status = admin::call(dir_, admin::GetStatus{peers_.empty()}, kLookInterval);
    if (!status && status.error().status == PSET_CONFLICT) return look_elsewhere(status.error());
    if (status && is_another(status->job)) {
      return look_elsewhere(
          Error{PSET_CONFLICT, fmt::format("another run has taken {}", dir_.string())});
    }
    if (status && end_in(*status)) return {end_in(*status)};
    if (status) learn_from(*status);
    if (status && status->end_nearby && status->end_nearby->job == run()) {
      return {End{status->end_nearby->status}};
    }
    if (status && job_ == JobId()) return look_beside_empty_daemon(*status);
    if (status && status->in_touch) {
      remote_.reset();
      survey_.reset();
      std::this_thread::sleep_for(kLookInterval);
      return {.stall = stall_in(*status)};
    }
    if (status || has_daemon(dir_)) {
      if (peers_.empty() && log_has_changed()) {
        if (std::optional<End> end = learn_from_log(status.has_value())) return {end};
      }
      std::optional<End> end = look_elsewhere(std::nullopt).end;
      if (!end && may_have_missed_the_end()) {
        return {.lost = Error{PSET_UNREACHABLE,
                              "the job's other daemons went while this node was out of touch, so "
                              "it may have ended; another node's log would tell"}};
      }
      return {.end = std::move(end), .stall = status ? stall_in(*status) : Stall()};
    }
    if (log_has_changed()) {
      if (std::optional<End> end = learn_from_log(false)) return {end};
    }
    // A slow disk may have kept the end from the log.
    if (const std::optional<int32_t> noted = read_end_note(dir_, run())) {
      const Result<> ours = check_owner(dir_);
      return ours ? Sight{End{*noted}} : look_elsewhere(ours.error());
    }
    return look_elsewhere(Error{
        PSET_UNREACHABLE,
        fmt::format("no daemon answers in {} or on the job's other nodes, and no log there shows "
                    "the job's end",
                    dir_.string())});
  }

 private:
  using LogStamp = std::tuple<ino_t, off_t, time_t, long>;

  [[nodiscard]] JobId run() const { return meant_ != JobId() ? meant_ : job_; }
  [[nodiscard]] bool is_another(JobId job) const {
    return meant_ != JobId() && job != JobId() && job != meant_;
  }

  // A job that may have ended must not be requeued.
  Sight look_beside_empty_daemon(const admin::Status& status) {
    std::this_thread::sleep_for(kLookInterval);
    const EmptyWatch::Verdict verdict =
        (empty_ ? *empty_ : empty_.emplace(dir_, patience_, kLookInterval)).look(status);
    return {.lost = verdict.lost,
            .stall = verdict.alone || was_told_of_its_end(status) ? Stall() : stall_in(status)};
  }

  bool finds_no_majority(const std::vector<Address>& among) {
    if (!survey_ && note_) {
      survey_.emplace(note_->address, among);
      if (const auto identity = launch::identity_in(*note_)) survey_->greet_as(*identity);
    }
    return survey_ && survey_->finds_no_majority();
  }

  // Daemons that are gone so soon after this one last heard them did not go for the job's end. Any
  // later, that looks just like their crash, or a restart of them all.
  bool may_have_missed_the_end() {
    if (peers_.empty() || !finds_no_majority(peers_)) return false;
    const Time now = current_time();
    if (now < accounted_until_) accounted_until_ = now + kSurelyTold;
    return now >= accounted_until_;
  }

  // An earlier job may still have it, and a later one may take it.
  Result<> check_directory() {
    const Result<JobNote> note = find_job_note(dir_);
    if (note_ && note && note->identity != note_->identity) {
      const bool was_over = remote_ && remote_->end() && !remote_->was_in_time();
      if (current_time() >= sure_at_ && !was_over) {
        return fail(PSET_CONFLICT, "another job has taken {}", dir_.string());
      }
      note_.reset();
      remote_.reset();
      survey_.reset();
      empty_.reset();
      peers_.clear();
      hosts_.clear();
      job_ = {};
      known_ = {};
    }
    if (note_) return {};
    return check_job(dir_, JobClaim::from_environment(), Intent::kTakePart).map([&] {
      if (note) note_ = *note;
    });
  }

  void follow(JobId job) {
    if (std::exchange(job_, job) == job) return;
    remote_.reset();
    survey_.reset();
  }

  void learn_from(const admin::Status& status) {
    if (!knows_its_job(status)) {
      if (hosts_.empty()) hosts_ = hosts_in(status);
      return;
    }
    follow(status.job);
    if (status.in_touch) meant_ = status.job;
    sure_at_ = Time();
    if (status.since_in_touch) {
      accounted_until_ =
          std::max(accounted_until_, current_time() - *status.since_in_touch + kSurelyTold);
    }
    // The remote log must not miss the entries that add seats.
    const std::pair sizes(status.roster_size, status.seats);
    if (sizes != std::exchange(sizes_, sizes)) peers_.clear();
    for (const admin::Seat& seat : status.roster) {
      if (!seat.retired) peers_.push_back(seat.host.address);
    }
    known_ = status.applied;
  }

  // A long log takes too long to read at every look.
  bool log_has_changed() {
    struct stat facts {};
    if (::stat((dir_ / "log").c_str(), &facts) != 0) return false;
    const LogStamp stamp{facts.st_ino, facts.st_size, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec};
    return std::exchange(log_stamp_, stamp) != stamp;
  }

  // The log may be damaged, or be moved as it is read. Other nodes can still tell. A second call
  // to a frozen daemon would last for longer than those stay after the job's end.
  std::optional<End> learn_from_log(bool has_answered) {
    if (is_another(run_id_in(dir_))) return std::nullopt;
    Roster roster;
    try {
      JobLog log = has_answered ? JobLog(dir_) : JobLog::from_files(dir_);
      if (log.lacks_entries()) progress(log.gap());
      if (std::optional<End> end = log.end(); end || !peers_.empty()) return end;
      known_ = log.last();
      for (auto next = log.after(Index()); next; next = log.after(next->index)) {
        const EntryPointer& entry = next->entry;
        if (entry->genesis) follow(entry->genesis->job);
        if (entry->roster) roster = roster.changed(*entry->roster);
      }
    } catch (const Failure& failure) {
      if (failure.status() == PSET_BAD_ARGUMENT) throw;
      progress(failure.what());
    }
    roster.voters().for_each([&](NodeId seat) { peers_.push_back(roster.host(seat).address); });
    return std::nullopt;
  }

  // `lost` is what to say if no daemon is there either.
  Sight look_elsewhere(const std::optional<Error>& lost) {
    const std::vector<Address>& hosts = hosts_.empty() && note_ ? note_->some_hosts : hosts_;
    const std::vector<Address>& peers = job_ == JobId() ? hosts : peers_;
    if (!remote_ && note_ && !peers.empty()) {
      try {
        remote_.emplace(*note_, run(), peers, known_);
      } catch (const Failure& failure) {
        // This node's address, or the key file, may be back at the next look.
        if (!std::exchange(told_of_no_calls_, true)) progress(failure.what());
      }
    }
    if (!remote_) {
      std::this_thread::sleep_for(kLookInterval);
      return {.lost = lost};
    }
    // Empty daemons stay for ever, but too few of them can begin no job.
    const bool alive =
        remote_->watch(kLookInterval) && (remote_->has_job() || !finds_no_majority(hosts));
    // This node has missed that end, but it is older than this command all the same.
    const bool is_meant = meant_ != JobId() || sure_at_ == Time() || remote_->was_in_time() ||
                          patience_ == Duration::zero() || is_part_of_a_rank(run()) ||
                          is_fresh_name(note_->identity.name);
    if (remote_->end() && !is_meant) {
      std::this_thread::sleep_for(kLookInterval);
      return {.lost = Error{PSET_CONFLICT, no_new_run(dir_, run()).what()}};
    }
    return {.end = remote_->end(),
            .lost = alive ? std::nullopt : lost,
            .is_searching = remote_->has_open_calls()};
  }

  fs::path dir_;
  Duration patience_;
  JobId meant_;  // as given, or else the first run that was seen at work
  Time began_ = current_time();
  std::optional<JobNote> note_;
  // Until then the note may be an earlier job's, unless its daemon has answered.
  Time sure_at_ = began_ + kHandoverTime;
  Time accounted_until_;  // the job can't have ended unheard before then
  JobId job_;
  std::pair<uint32_t, uint32_t> sizes_;  // voters and seats: no two rosters have both alike
  std::vector<Address> peers_;
  std::vector<Address> hosts_;  // those that its daemon was given, for as long as there is no job_
  Index known_;                 // no entry up to it ends the job
  LogStamp log_stamp_;
  bool told_of_no_calls_ = false;
  std::optional<RemoteLog> remote_;
  std::optional<PortSurvey> survey_;
  std::optional<EmptyWatch> empty_;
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
    const Sight sight = cluster ? nodes.look() : node.look();
    if (sight.end && in_rank) return conclude(context.out, *sight.end);
    if (sight.end && !cluster) await_end_on_disk(context.dir);
    if (sight.end) return conclude(context.out, *sight.end);
    const Duration spent = std::min(current_time() - before, kLongestLook);
    const Duration searched = lost_for < kFirstLooks ? std::min(spent, kLookInterval) : spent;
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
      throw Failure(PSET_TIMED_OUT, "the job has not ended after {}",
                    format_duration(options.timeout));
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
}

}  // namespace pset::cli
