#include "cli/run/tasks.hpp"

#include <sys/wait.h>

#include <algorithm>

#include "base/duration.hpp"
#include "cli/output.hpp"
#include "cli/run/run_status.hpp"
#include "cli/words.hpp"
#include "directory/job_status.hpp"
#include "os/procfs.hpp"
#include "wire/stream.hpp"
#include "wrapper/warning_delivery.hpp"

namespace pset::cli {
namespace {

using supervision::Program;
using supervision::Rank;
using supervision::Standing;

constexpr Duration kLookInterval = std::chrono::milliseconds(100);
// A daemon that takes longer is frozen, and a wrapper's status must then do.
constexpr Duration kTimeToAnswer = std::chrono::seconds(5);
// Most programs exit within this of the end, and are not worth a line.
constexpr Duration kQuietWait = std::chrono::seconds(5);

// We adopt orphans, so all that a task starts stays below us.
bool is_below_us(pid_t pid) {
  while (pid > 0 && pid != getpid()) pid = launch::state_of(pid).parent;
  return pid > 0;
}

// Its id, and that of a session of its own, may have passed to a stranger.
bool is_living(const Rank& rank, const Program& program) {
  return program.pid > 0 && getsid(program.pid) == program.session &&
         !launch::state_of(program.pid).dead &&
         (program.session == rank.session || is_below_us(program.pid));
}

std::vector<pid_t> living_programs(const Rank& rank) {
  std::set<pid_t> pids;
  for (const Program& program : rank.programs) {
    if (is_living(rank, program)) pids.insert(program.pid);
  }
  return {pids.begin(), pids.end()};
}

bool ignores_hangups(pid_t pid) { return (launch::state_of(pid).ignored >> (SIGHUP - 1) & 1) != 0; }

// libpset names its own threads "pset".
bool has_one_thread(pid_t pid) {
  const launch::Processes threads = launch::threads_of(pid);
  return threads.is_whole && std::ranges::count_if(threads, [&](pid_t thread) {
                               return launch::contents_of(fmt::format("/proc/{}/task/{}/comm", pid,
                                                                      thread)) != "pset\n";
                             }) == 1;
}

bool is_our_child(pid_t pid) {
  siginfo_t info{};
  return waitid(P_PID, pid, &info, WEXITED | WNOHANG | WNOWAIT) == 0;
}

}  // namespace

std::string Tasks::name_of(const Rank& rank) { return fmt::format("rank {}", rank.label.rank); }

Tasks::~Tasks() {
  const auto leftovers = find_leftovers();
  if (!leftovers) return;
  for (const auto& [session, left] : *leftovers) {
    for (const pid_t pid : left) kill(pid, SIGKILL);
  }
}

void Tasks::add(const std::filesystem::path& dir, Label label) {
  if (!bystander_) bystander_.emplace();
  launch::SupervisorLink& link = links_.try_emplace(dir, dir, Stake::kRanks).first->second;
  tasks_.push_back({link, link.add_rank(label), tasks_.size(), launch::Leftovers(options_.linger)});
}

pid_t Tasks::start(size_t number, Launch launch, const std::filesystem::path& pid_file) {
  Task& task = tasks_[number];
  launch.keeps_leftovers = true;
  launch.variables["PSET_SUPERVISED"] = to_text(task.link.notice().job);
  exits_.prepare(number, launch.variables);
  if (!sweeper_) sweeper_.emplace();
  const pid_t pid = children_.start(launch, pid_file);
  task.started = current_time();
  sweeper_->add(pid);
  children_.tie(pid);
  task.link.set_session(task.place, pid);
  exits_.note_session(number, pid);
  exits_.collect({});  // earlier tasks' processes can't start while the socket is full
  return pid;
}

void Tasks::note(const Exit& exit) {
  for (Task& task : tasks_) {
    if (task.phase != Phase::kRunning || task.rank().session != exit.pid) continue;
    exits_.collect({});
    exits_.note_first_exit(task.number, exit);
    task.exit = exit;
    task.phase = Phase::kAsking;
    task.link.ask();
  }
}

std::vector<RankExit> Tasks::serve() {
  const Time now = current_time();
  const Duration elapsed = std::min(now - std::exchange(served_, now), 2 * kLookInterval);
  for (auto& [dir, link] : links_) link.serve(now);
  auto leftovers = find_leftovers();
  collect_exits();  // after that, so that a wrapper which has gone has been heard
  pass_signals_on(now);
  std::map<const launch::SupervisorLink*, Stake> stakes;
  std::vector<RankExit> over;
  for (Task& task : tasks_) {
    if (!leftovers && task.is_exiting() && !give_up_looking(task, elapsed)) {
      stakes[&task.link] = std::max(stakes[&task.link], stake_of(task));
      continue;
    }
    const std::vector<pid_t> left =
        leftovers ? (*leftovers)[task.rank().session] : std::vector<pid_t>();
    // The daemon holds a stake for a spare that it has seen get a rank, until our next report.
    const bool is_spare = task.rank().standing <= Standing::kSpare;
    if (std::exchange(task.is_spare, is_spare) && !is_spare) task.link.ask();
    tie_programs(task);
    await_programs(task, left);
    // The program's parent may be among the leftovers, and reap it late.
    if (task.phase == Phase::kLingering && task.exit.status == 0) adopt_failure(task);
    // A command that we have killed ourselves has not failed.
    if (task.phase == Phase::kLingering && !task.leftovers.has_killed())
      task.gap = exits_.gap_in(task.number);
    if (task.phase == Phase::kLingering && left.empty() && !options_.trust_wrapper) {
      adopt_vanishing(task);
      demand_evidence(task);
    }
    if (task.phase >= Phase::kLingering && !task.is_judged) judge(task);
    if (task.phase == Phase::kLingering) linger(task, left, elapsed);
    if (task.phase == Phase::kLingering && left.empty()) over.push_back(conclude(task));
    deliver_warnings(task);
    stakes[&task.link] = std::max(stakes[&task.link], stake_of(task));
  }
  for (auto& [dir, link] : links_) {
    link.set_stake(stakes[&link]);
    link.send();
  }
  if (!options_.is_one_of_many) tell_of_waiting(elapsed);
  return over;
}

bool Tasks::give_up_looking(Task& task, Duration elapsed) const {
  const bool had_given_up = task.blind_for > options_.linger;
  task.blind_for += elapsed;
  if (had_given_up || task.blind_for <= options_.linger) return had_given_up;
  const std::string loss =
      fmt::format("{}: can't read /proc to find what it has left running", name_of(task.rank()));
  progress(loss);
  if (stake_of(task) != Stake::kNone) task.link.note_loss({kResultsLost, loss});
  return true;
}

std::optional<std::map<pid_t, std::vector<pid_t>>> Tasks::find_leftovers() const {
  std::map<pid_t, pid_t> owners;  // of sessions; each is a task's first process
  for (const Task& task : tasks_) {
    if (!task.is_exiting()) continue;
    const Rank& rank = task.rank();
    owners[rank.session] = rank.session;
    for (const Program& program : rank.programs) {
      if (program.session > 0) owners.try_emplace(program.session, rank.session);
    }
  }
  std::map<pid_t, std::vector<pid_t>> leftovers;
  if (owners.empty()) return leftovers;
  const launch::Processes all = launch::all_processes();
  if (!all.is_whole) return std::nullopt;
  for (const pid_t pid : all) {
    const auto found = owners.find(getsid(pid));
    if (found == owners.end() || (found->first != found->second && !is_below_us(pid))) continue;
    // A dead orphan counts until it is reaped, since only that gives its status.
    if (!launch::state_of(pid).dead || is_our_child(pid)) leftovers[found->second].push_back(pid);
  }
  return leftovers;
}

void Tasks::collect_exits() {
  const bool news = exits_.collect(children_.take_orphans());
  for (const auto& [number, job, program] : exits_.take_claims()) {
    // The daemons of pset run are its own children, and see all that it sees.
    if (!options_.is_one_of_many || number >= tasks_.size()) continue;
    Task& task = tasks_[number];
    if (job == static_cast<int32_t>(task.link.notice().job.value))
      task.link.claim(task.place, program);
  }
  for (const Task& task : tasks_) exits_.match(task.rank());
  if (!exits_.is_crowded()) return;
  if (news) {
    for (auto& [dir, link] : links_) link.ask();
  }
  if (std::ranges::all_of(links_, [](const auto& item) { return item.second.is_current(); }))
    exits_.drop_unmatched();
}

void Tasks::tie_programs(Task& task) {
  const Rank& rank = task.rank();
  for (; task.tied < rank.programs.size(); ++task.tied) {
    const Program& program = rank.programs[task.tied];
    const pid_t group = getpgid(program.pid);
    if (group != rank.session && is_living(rank, program)) children_.tie(group);
  }
}

void Tasks::await_programs(Task& task, const std::vector<pid_t>& left) const {
  if (task.phase != Phase::kOrphaned && task.phase != Phase::kAsking) return;
  const Rank& rank = task.rank();
  const auto runs = [&](const Program& one) { return std::ranges::count(left, one.pid) != 0; };
  if (task.exit.status == 0 && std::ranges::any_of(rank.programs, runs)) {
    task.phase = Phase::kOrphaned;
    return;
  }
  launch::SupervisorLink& link = task.link;
  if (std::exchange(task.phase, Phase::kAsking) == Phase::kOrphaned) return link.ask();
  if (!link.is_current() && link.descriptor() >= 0 && link.out_of_touch_for() < kTimeToAnswer)
    return;
  task.knows_programs = link.is_current();
  adopt_failure(task);
  task.phase = Phase::kLingering;
}

void Tasks::linger(Task& task, const std::vector<pid_t>& left, Duration elapsed) const {
  // A spare may be about to write the same files.
  if (task.exit.status != 0 || task.rank().standing == Standing::kEvicted) {
    for (const pid_t pid : left) kill(pid, SIGKILL);
    return;
  }
  const auto [notice, loss] = task.leftovers.wait_for(left, elapsed);
  if (notice.empty() && loss.empty()) return;
  progress(fmt::format("{}: {}{}", name_of(task.rank()), notice, loss));
  if (!loss.empty() && stake_of(task) != Stake::kNone) task.link.note_loss({kResultsLost, loss});
}

Stake Tasks::stake_of(const Task& task) const {
  if (task.phase == Phase::kOver && task.is_judged) return Stake::kNone;
  const Rank& rank = task.rank();
  const std::optional<End>& end = task.link.notice().ended;
  switch (rank.standing) {
    case Standing::kLeft:
      return Stake::kResults;
    case Standing::kDetached:
      if (const auto status = program_status(task))
        return *status == 0 ? Stake::kResults : Stake::kNone;
      return end && task.exit.status == 0 ? Stake::kResults : Stake::kRanks;
    case Standing::kExpected:
    case Standing::kMember:
      // After an end by exits, it can only be a spare in the place of a rank that has finished.
      return end && is_by_exits(*end) ? Stake::kNone : Stake::kRanks;
    default:
      return Stake::kNone;
  }
}

// Without a handler a warning would kill its receiver, as it does a wrapper's shell.
void Tasks::deliver_warnings(Task& task, int had) {
  if (task.phase > Phase::kOrphaned) task.warnings.clear();
  if (task.warnings.empty()) return;
  std::vector<pid_t> receivers;
  if (!options_.warn_wrapper) receivers = living_programs(task.rank());
  const bool attached = !receivers.empty();
  if (!attached && task.rank().session > 0) receivers = {task.rank().session};
  std::erase_if(task.warnings, [&](int warning) {
    bool sent = false;
    for (const pid_t pid : receivers) {
      const launch::ProcessState state = launch::state_of(pid);
      exits_.collect({});  // a handler is reported before it shows in /proc
      if (!attached && exits_.only_tidies_up(pid, warning)) {
        if (exits_.has_shared_handler(pid) && !std::exchange(has_withheld_, true))
          progress(std::string(launch::kWithheldWarning));
        continue;
      }
      // A program may block it for sigwait(). A shell blocks signals only while it forks.
      const uint32_t taken = state.caught | (attached ? state.blocked : 0);
      const bool is_ready =
          (taken >> (warning - 1) & 1) != 0 || (attached && exits_.awaits(pid, warning));
      if (is_ready && (warning == had || kill(pid, warning) == 0)) sent = true;
    }
    return sent;
  });
}

void Tasks::tell_of_waiting(Duration elapsed) {
  if (!has_seen_end() || conclusion()) return;
  if (std::exchange(waited_, waited_ + elapsed) >= kQuietWait || waited_ < kQuietWait) return;
  std::vector<std::string> names;
  for (const Task& task : tasks_) {
    if (stake_of(task) != Stake::kNone) names.push_back(name_of(task.rank()));
  }
  if (!names.empty())
    progress(fmt::format("the job has ended; waiting for {} to exit", list_some(names)));
}

int Tasks::pause(Duration limit) {
  std::vector<int> descriptors{exits_.descriptor()};
  bool must_look = std::ranges::any_of(
      tasks_, [](const Task& task) { return task.is_exiting() || !task.warnings.empty(); });
  for (const auto& [dir, link] : links_) {
    descriptors.push_back(link.descriptor());
    must_look = must_look || !link.is_current() || !link.notice().in_touch;
  }
  if (bystander_) descriptors.push_back(bystander_->descriptor());
  must_look = must_look || (bystander_ && !bystander_->is_idle());
  const int warning =
      children_.pause(must_look ? std::min(limit, kLookInterval) : limit, descriptors);
  if (warning != 0 && bystander_) bystander_->note(warning, current_time());
  return warning;
}

void Tasks::stop(int signal) {
  for (Task& task : tasks_) {
    const std::vector<pid_t> programs = living_programs(task.rank());
    const bool is_under_nohup =
        signal == SIGHUP &&
        std::ranges::all_of(programs.empty() ? std::vector{task.rank().session} : programs,
                            ignores_hangups);
    if (task.stopped_by == 0 && !is_under_nohup) task.stopped_by = signal;
  }
  if (bystander_) bystander_->note(signal, current_time());
}

void Tasks::pass_signals_on(Time now) {
  if (!bystander_) return;
  for (const auto& [signal, sent_to_all] : bystander_->take(now)) {
    for (Task& task : tasks_) {
      const bool has_it = task.started < sent_to_all;
      if (launch::is_warning(signal)) {
        task.warnings.insert(signal);
        deliver_warnings(task, has_it ? signal : 0);
      } else if (!has_it) {
        ask_to_exit(task, signal);
      }
    }
  }
}

void Tasks::ask_to_exit(const Task& task, int signal) const {
  if (task.phase > Phase::kOrphaned || task.rank().session <= 0) return;
  const std::vector<pid_t> programs = living_programs(task.rank());
  if (programs.empty() || options_.warn_wrapper) {
    kill(-task.rank().session, signal);
  } else {
    for (const pid_t pid : programs) kill(pid, signal);
  }
}

bool Tasks::is_writing() const {
  return std::ranges::any_of(tasks_, [this](const Task& task) {
    const Rank& rank = task.rank();
    return task.phase != Phase::kOver && stake_of(task) != Stake::kNone &&
           (rank.standing == Standing::kLeft || rank.standing == Standing::kDetached ||
            task.phase == Phase::kLingering || task.link.notice().ended);
  });
}

bool Tasks::have_only_lone_threads(uint32_t members) const {
  std::set<pid_t> sessions;
  std::set<pid_t> sleepers;  // the programs, and the wrappers that wait for them
  for (const Task& task : tasks_) {
    const Rank& rank = task.rank();
    if (task.phase == Phase::kOver || rank.standing == Standing::kSpare) continue;
    const std::vector<pid_t> programs = living_programs(rank);
    if (rank.standing != Standing::kMember || programs.size() != 1 || members-- == 0) return false;
    if (!has_one_thread(programs[0]) || !launch::children_of(programs[0]).is_none()) return false;
    sessions.insert(rank.session);
    for (pid_t pid = programs[0]; pid > 0 && pid != getpid(); pid = launch::state_of(pid).parent)
      sleepers.insert(pid);
  }
  const launch::Processes all = launch::all_processes();
  return members == 0 && all.is_whole && std::ranges::none_of(all, [&](pid_t pid) {
           return sessions.contains(getsid(pid)) && !sleepers.contains(pid);
         });
}

void Tasks::await_log(Duration patience) {
  const auto is_settled = [&](const Task& task) {
    return (task.link.is_logged() && (task.is_judged || task.phase != Phase::kOver)) ||
           task.link.notice().concluded || task.link.out_of_touch_for() >= patience;
  };
  for (std::ignore = serve(); !std::ranges::all_of(tasks_, is_settled); std::ignore = serve())
    pause(kLookInterval);
  for (const auto& [dir, link] : links_) {
    if (link.is_logged() || link.notice().concluded) continue;
    return progress(
        fmt::format("{} has had no daemon with a quorum for {} (--patience), so the job has not "
                    "heard from its task",
                    dir.string(), format_duration(patience)));
  }
}

std::optional<End> Tasks::loss() const {
  for (const auto& [dir, link] : links_) {
    if (link.loss()) return link.loss();
  }
  return std::nullopt;
}

bool Tasks::has_seen_end() const {
  return std::ranges::any_of(
      links_, [](const auto& item) { return item.second.notice().ended.has_value(); });
}

std::optional<End> Tasks::conclusion() const {
  for (const auto& [dir, link] : links_) {
    if (link.notice().concluded) return link.notice().concluded;
  }
  return std::nullopt;
}

}  // namespace pset::cli
