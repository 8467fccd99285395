#include "launch/ranks.hpp"

#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <span>

#include "base/overloaded.hpp"
#include "launch/proc_files.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr Duration kWakeInterval = std::chrono::milliseconds(20);
constexpr Duration kUsualTimeToStart = std::chrono::milliseconds(20);
// The warden never waits for its next order, and its socket never fills, which would block us.
constexpr size_t kMaxOpenOrders = 16;
// The first looks at a world come often, for the sake of ranks that have not called us.
constexpr Duration kRestBetweenLooks = std::chrono::milliseconds(250);
// For `setsid ./model &` to come as far as the program's first instruction.
constexpr Duration kTimeToLoad = std::chrono::seconds(1);

constexpr std::string_view kMayBeTolerated =
    "a command behind a wrapper was missing, or failed before MPI_Init, and counts as its rank's "
    "program; if the wrapper is to judge that, give --trust-wrapper";
constexpr std::string_view kUnseenCommand =
    "no rank called MPI_Init, and nothing shows what ran without LD_PRELOAD; if the wrapper passes "
    "on its status, give --trust-wrapper";
constexpr std::string_view kDetached =
    "no rank has called MPI_Init, so what has detached may be the program; to leave it alone, give "
    "--trust-wrapper";

Duration time_while(bool holds, std::optional<Duration>& time, Duration elapsed) {
  time = holds ? std::optional(time ? *time + elapsed : Duration()) : std::nullopt;
  return time.value_or(Duration());
}

}  // namespace

Ranks::Ranks(const Plan& plan, Output& output, std::unique_ptr<Helper> warden,
             std::unique_ptr<Permit> permit, Reports reports, size_t count, Stages stages)
    : plan_(plan),
      output_(output),
      warden_(std::move(warden)),
      permit_(std::move(permit)),
      reports_(std::move(reports)),
      stages_(std::move(stages)),
      ranks_(count),
      leftovers_(plan.linger),
      rules_{.in_place = plan.in_place, .trusts_wrapper = plan.trust_wrapper},
      heard_(current_time()) {}

Result<> Ranks::start(Command command, uint32_t world_size) {
  command.variables[kLauncherVariable] = reports_.setting(started_, world_size);
  rules_.is_alone = world_size == 1;
  Result<> ordered = order_start(*warden_, command);
  // A warden that has been killed is noted when its socket is read.
  if (!ordered && ordered.error().status != PSET_UNREACHABLE && warden_->connection().is_open()) {
    return ordered;
  }
  ++started_;
  if (!is_starting()) return {};
  Poller answer;
  warden_->connection().watch(answer, [this] { hear_warden(); });
  answer.run(kUsualTimeToStart);
  return {};
}

bool Ranks::is_starting() const { return started_ - answered_ >= kMaxOpenOrders; }

void Ranks::owe_to_starting(int signal) {
  for (size_t position = answered_; position < started_; ++position)
    ranks_[position].missed.push_back(signal);
}

void Ranks::signal(int signal) {
  hear_warden();  // the id of a process that has been reaped may be another's
  if (is_warning(signal)) {
    for (size_t position = 0; position < ranks_.size(); ++position) warn(position, signal);
    return;
  }
  if (signal == SIGSTOP || signal == SIGCONT) {
    // The end of our own stop undoes nobody else's, unless the ranks are to exit.
    if (signal == SIGCONT && (!stopped_ || asked_)) permit_->ask_to_continue();
    stopped_ = signal == SIGSTOP;
    for (Rank& rank : ranks_) rank.stopped_for.reset();
    if (stopped_) run_until({});
    return;
  }
  const bool asks = signal != SIGKILL;
  if (asks) asked_ = true;
  owe_to_starting(signal);
  // By group, so that no process that is being forked misses it, and none gets it twice.
  std::set<pid_t> groups;
  std::vector<pid_t> asked = asks ? attached(all_below()).seen : std::vector<pid_t>();
  for (Rank& rank : ranks_) {
    if (rank.is_spared) continue;
    groups.insert(rank.pid);
    if (asks) std::ranges::copy(rank.program.processes(), std::back_inserter(asked));
  }
  for (const pid_t pid : asked) groups.insert(getpgid(pid));
  for (const pid_t group : groups) {
    if (group > 1) kill(-group, signal);
  }
  if (asks) return;
  for (const pid_t pid : all_below()) kill(pid, signal);
}

void Ranks::warn(size_t position, int warning) {
  ranks_[position].warnings.owe(warning);
  give_warnings(ranks_[position]);
}

pid_t Ranks::program_of(size_t position) const {
  const Rank& rank = ranks_[position];
  return rank.program.runs() ? rank.program.processes()[0] : rank.pid;
}

void Ranks::run_until(Time until) {
  if (stopped_) until = {};
  if (until == permit_->until()) return;
  permit_->set(until);
  warden_->wake();
}

bool Ranks::has_given(int warning) const {
  return std::ranges::any_of(ranks_,
                             [&](const Rank& one) { return one.warnings.has_given(warning); });
}

void Ranks::give_warnings(Rank& rank) {
  if (stopped_ || killing_) return;
  const auto catch_up = [this] { hear_reports(); };
  if (!plan_.warn_wrapper && (rank.program.runs() || rank.program.has_called_init())) {
    rank.warnings.give(rank.program.processes(), false, catch_up);
  } else if (rank.pid != 0 && (plan_.warn_wrapper || !plan_.is_wrapped ||
                               rank.program.history().mpi.stage != Stage::kUnknown)) {
    rank.warnings.give({rank.pid}, true, catch_up);
  }
}

void Ranks::kill_living() {
  hear_warden();
  killing_ = true;
  permit_->cancel_starts();  // the walk below finds a child that has passed this already
  owe_to_starting(SIGKILL);
  const auto is_dying = [](pid_t pid) { return state_of(pid).dying; };
  // What has died already may tell why the world ends. What we kill must tell nothing.
  for (Rank& rank : ranks_) {
    if (rank.is_spared) continue;
    rank.program.cut_short(rank.pid == 0 || !is_dying(rank.pid));
  }
  for (const pid_t pid : all_below()) {
    if (!is_dying(pid)) kill(pid, SIGKILL);
  }
}

void Ranks::resume_spared() {
  for (Rank& rank : ranks_) rank.is_spared = false;
  killing_ = false;
  stages_ = [](size_t /*position*/, bool /*afresh*/) { return MpiProgress{Stage::kInitialized}; };
  signal(SIGCONT);
}

void Ranks::note_pmi(size_t position, pid_t sender, bool begun) {
  hear_reports();  // those that were sent before the request
  Rank& rank = ranks_[position];
  if (rank.in_unseen_init) rank.warnings.doubt_handlers();
  rank.in_unseen_init = begun && !rank.program.has_called_init();
  if (begun) hear(rank, sender, {Report::Kind::kCallsInit}, current_time());
}

// A caller without the preloaded library has said nothing, and must be looked for.
void Ranks::note_pmix(size_t position) {
  hear_warden();
  Rank& rank = ranks_[position];
  const bool is_known =
      rank.program.has_called_init() &&
      (rank.program.runs() || rank.program.callers() >= stages_(position, false).starts());
  if (is_known || killing_) return;
  const Processes family = family_of(rank.pid);
  const std::vector<pid_t> below = all_below().seen;
  const auto caller = std::find_if(below.rbegin(), below.rend(), [&](pid_t pid) {
    return (getpgid(pid) == rank.group || std::ranges::count(family, pid) > 0) &&
           (contents_of(fmt::format("/proc/{}/maps", pid)).find("/libpmix") != std::string::npos ||
            has_mpi_linked_in(pid));
  });
  if (caller == below.rend()) return rank.program.note_unknown_caller();
  hear(rank, *caller, {Report::Kind::kCallsInit}, current_time());
}

Time Ranks::time_of_abort(size_t position) {
  hear_reports();
  return ranks_[position].aborted;
}

void Ranks::watch(Poller& poller) {
  warden_->connection().watch(poller, [] {});
  poller.add(reports_.descriptor(), [] {});
}

void Ranks::tend_warden(Time now) {
  if (now - woken_ >= kWakeInterval) {
    woken_ = now;
    warden_->wake();
  }
  hear_warden();
}

std::vector<Ranks::Ended> Ranks::collect(Time now) {
  // Time in which we or the ranks did not run counts against nobody.
  turn_ = std::min(now - std::exchange(collected_, now), stopped_ ? Duration() : 2 * kTickInterval);
  tend_warden(now);
  std::vector<Ended> ended;
  std::vector<Ended> failures;
  std::optional<Duration> time_to_show;
  const bool is_patient = !killing_ && !asked_;
  for (size_t position = 0; position < started_; ++position) {
    Rank& rank = ranks_[position];
    if (rank.is_over) continue;
    if (killing_) rank.program.look(now, [this] { hear_reports(); });
    const std::optional<Verdict> verdict = verdict_on(position);
    if (!verdict) continue;
    const bool finished = verdict->kind == Ending::Kind::kFinished;
    const bool called = rank.program.has_called_init();
    rank.is_over = verdict->kind == Ending::Kind::kSuperseded || (finished && killing_ && !called);
    if (rank.is_over) continue;
    if (finished && is_patient && !(called && plan_.in_place)) {
      if (!time_to_show) time_to_show = time_for_a_program_to_show();
      if (now - verdict->time < *time_to_show && *time_to_show != Duration()) continue;
      hear_warden();  // of orphans that have gone meanwhile
      if (verdict_on(position) != verdict) continue;
    }
    const bool may_speak = Ending{verdict->kind}.is_failure() && is_patient && !rank.program.runs();
    (may_speak ? failures : ended).push_back({position, *verdict});
  }
  if (!awaits_last_words(failures)) ended.insert(ended.end(), failures.begin(), failures.end());
  for (const Ended& one : ended) {
    ranks_[one.position].is_over = true;
    if (!asked_) explain(one.verdict);
  }
  return ended;
}

// A rank speaks to its MPI's server and to us on different sockets, which we read at different
// times. So a verdict holds only if it outlasts another look at both.
std::optional<Verdict> Ranks::verdict_on(size_t position) {
  RankProgram& program = ranks_[position].program;
  program.note_progress(stages_(position, false));
  std::optional<Verdict> verdict = judge(program.history(), rules_);
  for (std::optional<Verdict> last; verdict && verdict != last;) {
    program.note_progress(stages_(position, true));
    hear_reports();
    last = std::exchange(verdict, judge(program.history(), rules_));
  }
  return verdict;
}

void Ranks::explain(const Verdict& verdict) {
  if (verdict.may_be_tolerated && !std::exchange(has_advised_, true)) output_.say(kMayBeTolerated);
  if (verdict.kind != Ending::Kind::kFinished || killing_ || !output_.loss().empty()) return;
  if (verdict.is_blind) {
    output_.note_loss(kUnseenExit);
  } else if (lacks_library_ && is_without_mpi() && !plan_.trust_wrapper) {
    output_.note_loss(kUnseenCommand);
  }
}

// A rank that has exited may have left a program in the background.
Duration Ranks::time_for_a_program_to_show() const {
  const std::optional<pid_t> warden = warden_pid();
  Processes orphans = warden ? children_of(*warden) : Processes{.is_whole = false};
  for (const Rank& rank : ranks_) std::erase(orphans.seen, rank.group);
  // The warden is about to tell how that one has ended.
  if (std::ranges::any_of(orphans, [](pid_t pid) { return state_of(pid).dead; }))
    return Duration::max();
  if (orphans.is_none()) return {};
  return awaited(orphans).is_none() ? kTimeToLoad : plan_.linger;
}

// A failure has the world killed, and its message may still be on its way through a `tee`.
bool Ranks::awaits_last_words(const std::vector<Ended>& failures) {
  if (failures.empty()) return false;
  std::set<pid_t> groups;
  for (const Ended& failure : failures) groups.insert(ranks_[failure.position].group);
  Processes left = attached(all_below());
  std::erase_if(left.seen, [&](pid_t pid) { return !groups.contains(getpgid(pid)); });
  linger(left.seen, false);  // the world may yet be restarted, and then nothing is lost
  return !left.is_none() && !leftovers_.has_killed();
}

void Ranks::linger(const std::vector<pid_t>& left, bool is_clean_end) {
  // Like a rank, a leftover may wait for whoever reads our output for as long as that takes.
  const Leftovers::Step step =
      leftovers_.wait_for(left, output_.is_busy() ? Duration() : std::exchange(turn_, {}));
  if (!step.notice.empty()) output_.say(step.notice);
  if (!step.notice.empty() && attached({left}).seen.size() < left.size()) output_.say(kDetached);
  if (!step.loss.empty()) is_clean_end ? output_.note_loss(step.loss) : output_.say(step.loss);
}

void Ranks::hear_warden() {
  Connection& connection = warden_->connection();
  connection.exchange();
  hear_reports();  // a process has sent its last before the warden tells of its end
  const Time now = current_time();
  const auto note_end = [&](const ProcessEnded& ended) {
    const Exit exit{ended.pid, ended.status, ended.killed};
    const auto first = std::ranges::find(ranks_, exit.pid, &Rank::pid);
    if (first == ranks_.end()) {
      for (Rank& rank : ranks_) {
        rank.program.note_reaped(exit, now);
        // As after `nohup ./misspelt &`. Nothing tells whose orphan it was.
        if ((exit.status == kNotFound || exit.status == kCannotExecute) && rank.group != 0 &&
            !rank.program.has_called_init())
          hear(rank, exit.pid, {Report::Kind::kSuspectEnded, W_EXITCODE(exit.status, 0)}, now);
      }
      return;
    }
    first->pid = 0;
    first->program.note_first_end(exit, now);
    first->program.note_reaped(exit, now);
    first->program.look(now, [this] { hear_reports(); });
  };
  while (const std::optional<FromWarden> message = connection.take<FromWarden>()) {
    std::visit(Overloaded{[&](const RankStarted& started) { note_start(started); }, note_end},
               *message);
  }
  if (!connection.is_open()) answered_ = started_;
  if (!connection.is_open() && !dismissed_ && strays_.empty()) note_lost_warden();
}

void Ranks::hear_reports() {
  // We may hear of an end late, after another launcher has heard of a failure that it caused. The
  // bounds are for a program whose clock is faked.
  constexpr Duration kLongestWay = std::chrono::seconds(1);
  const Time earliest = std::exchange(heard_, current_time()) - kLongestWay;
  for (const auto& [sender, report] : reports_.take()) {
    if (report.position < started_)
      hear(ranks_[report.position], sender, report, time_of(report, earliest, current_time()));
  }
}

void Ranks::hear(Rank& rank, pid_t sender, const Report& report, Time sent) {
  const bool introduces = report.kind <= Report::Kind::kCallsInit;
  const bool adds =
      report.kind == Report::Kind::kLoadsMpi || report.kind == Report::Kind::kSuspectEnded;
  if ((introduces || adds) && killing_ && !rank.is_spared) return;
  if (introduces && !plan_.warn_wrapper && !rank.program.runs() &&
      !rank.program.has_called_init()) {
    // A program that has only just started may have its wrapper's id, by exec.
    rank.warnings.owe_again(report.kind == Report::Kind::kCallsInit ? sender : 0);
  }
  if (introduces || adds) rank.is_over = false;
  if (report.kind == Report::Kind::kDropsLibrary) lacks_library_ = true;
  if (report.kind == Report::Kind::kAborts) rank.aborted = sent;
  rank.program.hear(sender, report, sent);
  if (report.kind <= Report::Kind::kExecs) rank.warnings.hear(sender, report);
}

void Ranks::note_start(const RankStarted& started) {
  Rank& rank = ranks_[answered_++];
  rank.pid = rank.group = started.pid;
  rank.program.note_first(started.pid);
  if (started.has_static_mpi) rank.program.note_static_mpi();
  for (const int missed : std::exchange(rank.missed, {})) {
    if (rank.pid != 0) kill(-rank.pid, missed);
  }
  if (rank.pid != 0 || killing_) return;
  if (!started.is_commands_fault) {
    trouble_ = started.error;
    rank.program.cut_short(true);
    return;
  }
  if (std::exchange(last_error_, started.error) != started.error) output_.say(started.error);
  rank.program.note_first_end({.status = kNotFound}, current_time());
}

// The kernel has killed its ranks. What they started is left if the backstop was killed too.
void Ranks::note_lost_warden() {
  strays_ = {warden_->pid()};
  for (Rank& rank : ranks_) {
    strays_.merge(rank.sessions);
    rank.pid = 0;
    // That is a crash even of a rank that had exited, since what it left has not finished.
    if (!killing_) rank.is_over = false;
    if (!killing_ || !rank.program.history().first_end)
      rank.program.note_first_end({.status = status_for(SIGKILL), .killed = true}, current_time());
  }
}

std::optional<pid_t> Ranks::warden_pid() const {
  if (!warden_->wake()) return 0;  // the backstop's id may be another's
  const Processes children = children_of(warden_->pid());
  for (const pid_t child : children) {
    if (getpgid(child) == warden_->pid() && !state_of(child).dying) return child;
  }
  return children.is_whole ? std::optional(0) : std::nullopt;
}

Processes Ranks::all_below() const {
  const std::optional<pid_t> warden = warden_pid();
  if (!warden) return {.is_whole = false};
  Processes below = family_of(*warden);
  std::erase(below.seen, *warden);
  for (const Rank& rank : ranks_) {
    if (!rank.is_spared) continue;
    // By group, since a process that is orphaned meanwhile leaves its family.
    std::set<pid_t> groups{rank.group};
    std::vector<pid_t> roots = rank.program.processes();
    if (rank.pid != 0) roots.push_back(rank.pid);
    for (const pid_t root : roots)
      std::ranges::transform(family_of(root), std::inserter(groups, groups.end()), getpgid);
    std::erase_if(below.seen, [&](pid_t pid) { return groups.contains(getpgid(pid)); });
  }
  return below;
}

Processes Ranks::attached(Processes processes) const {
  return living_in(std::move(processes), {warden_->pid()});
}

bool Ranks::is_without_mpi() const {
  return std::ranges::all_of(ranks_, [](const Rank& rank) {
    return rank.program.history().mpi.stage == Stage::kUnknown && !rank.program.has_called_init();
  });
}

// Until an MPI program has shown itself, whatever has detached may be about to start it.
Processes Ranks::awaited(Processes processes) const {
  if (plan_.trust_wrapper || asked_ || !is_without_mpi()) return attached(std::move(processes));
  std::erase_if(processes.seen, [](pid_t pid) { return state_of(pid).dead; });
  return processes;
}

bool Ranks::clear() {
  const std::span started(ranks_.data(), started_);
  const auto runs = [&](const Rank& rank) {
    return !rank.is_spared && (rank.pid != 0 || (rank.program.runs() && !killing_));
  };
  if (answered_ < started_ || std::ranges::any_of(started, runs)) return false;
  if (!killing_) {
    Processes left = awaited(all_below());
    // The last one may have forked and exited between the walk and the look at it.
    if (left.is_none()) left = awaited(all_below());
    if (!asked_) linger(left.seen, true);
    if (!left.is_none()) return false;
    hear_reports();  // the last of them may have been a program
  }
  const auto is_awaited = [](const Rank& rank) { return !rank.is_over && !rank.is_spared; };
  if (std::ranges::any_of(started, is_awaited)) return false;
  if (std::ranges::any_of(started, &Rank::is_spared)) {
    if (all_below().is_none()) return true;
    signal(SIGKILL);
    return false;
  }
  if (!warden_->connection().is_open()) {
    if (strays_.empty()) return true;
    const Processes left = living_in(all_processes(), strays_);
    for (const pid_t pid : left) kill(pid, SIGKILL);
    return left.is_none();
  }
  reports_ = {};  // or what has detached would wait for us to read its reports
  // Without a warden the leftovers have not finished, but been killed.
  if (!killing_) return warden_pid().value_or(0) != 0;
  dismiss_warden();
  return false;
}

void Ranks::dismiss_warden() {
  if (!std::exchange(dismissed_, true)) shutdown(warden_->connection().descriptor(), SHUT_WR);
}

void Ranks::spare_detached() {
  permit_->set(kNever);
  order_release(*warden_);
}

std::vector<Ranks::Look> Ranks::look(Time now, Duration elapsed) {
  std::vector<Look> looks;
  for (Rank& rank : std::span(ranks_).first(started_)) {
    const bool is_silent = stages_(looks.size(), false).stage == Stage::kUnknown;
    looks.push_back(now < rank.look_at ? Look() : look_at(rank, is_silent, now, elapsed));
    give_warnings(rank);
  }
  return looks;
}

Ranks::Look Ranks::look_at(Rank& rank, bool is_silent, Time now, Duration elapsed) {
  std::map<pid_t, ProcessState> states = rank.program.look(now, [this] { hear_reports(); });
  if (rank.pid != 0 && !states.contains(rank.pid)) {
    for (const pid_t pid :
         states.empty() ? family_of(rank.pid, Threads::kFirst).seen : std::vector{rank.pid})
      states[pid] = state_of(pid);
  }
  bool stopped = false;
  bool dying = false;
  bool is_static = false;
  rank.sessions.clear();
  for (const auto& [pid, state] : states) {
    stopped = stopped || state.stopped;
    dying = dying || state.dying;
    is_static = is_static || (is_silent && has_mpi_linked_in(pid));
    if (state.session > 0) rank.sessions.insert(state.session);
  }
  if (is_static) rank.program.note_static_mpi();
  if (!is_silent && !stopped && !dying) rank.look_at = now + kRestBetweenLooks;
  return {time_while(stopped, rank.stopped_for, elapsed),
          time_while(is_static, rank.silent_for, elapsed)};
}

}  // namespace pset::launch
