#include "launch/world/ranks.hpp"
#include <sys/socket.h>
#include <sys/wait.h>
#include <algorithm>
#include "base/overloaded.hpp"
#include "os/procfs.hpp"
#include "wire/stream.hpp"
#include "wrapper/static_mpi_scan.hpp"

namespace pset::launch {
namespace {

constexpr Duration kWakeInterval = std::chrono::milliseconds(20);
constexpr Duration kUsualTimeToStart = std::chrono::milliseconds(20);
// The warden never waits for its next order, and its socket never fills, which would block us.
constexpr size_t kMaxOpenOrders = 16;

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

pid_t Ranks::program_of(size_t position) const {
  const Rank& rank = ranks_[position];
  return rank.program.runs() ? rank.program.processes()[0] : rank.pid;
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

void Ranks::hear_warden() {
  Connection& connection = warden_->connection();
  connection.exchange();
  hear_reports();  // a process has sent its last before the warden tells of its end
  const Time now = current_time();
  const auto note_end = [&](const ProcessEnded& ended) {
    const Exit exit{ended.pid, ended.status, ended.killed, ended.has_reaped};
    const auto first = std::ranges::find(ranks_, exit.pid, &Rank::pid);
    if (first == ranks_.end()) {
      for (Rank& rank : ranks_) rank.program.note_reaped(exit, now);
      return commands_.note_orphans_exit(exit);
    }
    first->pid = 0;
    commands_.note_first_exit(exit);
    first->program.note_first_end(exit, now);
    first->program.note_reaped(exit, now);
    first->program.look(now, [this] { hear_reports(); });
  };
  while (const std::optional<FromWarden> message = connection.take<FromWarden>()) {
    std::visit(Overloaded{[&](const RankStarted& started) { note_start(started); }, note_end,
                          [&](NoneLeft) { reaped_through_ = answered_; }},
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
  for (auto& [sender, report, pidfd] : reports_.take()) {
    if (report.position >= started_) continue;
    const Time sent = time_of(report, earliest, current_time());
    if (report.kind == Report::Kind::kProgress) {
      note_progress(report.value, sent);
    } else if (const auto cause = static_cast<AbortCause>(report.value);
               report.kind == Report::Kind::kAborts && cause != AbortCause::kProgram) {
      if (!killing_) on_break(report.position, cause);
    } else {
      hear(ranks_[report.position], sender, report, sent, std::move(pidfd));
    }
  }
}

// It comes from a rank that can't map the marks itself.
void Ranks::note_progress(size_t mark, Time sent) const {
  if (plan_.marks != nullptr && mark < plan_.marks->size())
    (*plan_.marks)[mark].nanoseconds = std::chrono::nanoseconds(sent.time_since_epoch()).count();
}

void Ranks::hear(Rank& rank, pid_t sender, const Report& report, Time sent, Descriptor pidfd) {
  const bool introduces = report.kind <= Report::Kind::kCallsInit;
  const bool adds = report.kind == Report::Kind::kLoadsMpi ||
                    report.kind == Report::Kind::kSuspectEnded ||
                    report.kind == Report::Kind::kCannotRunFile;
  if ((introduces || adds) && killing_ && !rank.is_spared) return;
  if (introduces && !plan_.warn_wrapper && !rank.program.runs() &&
      !rank.program.has_called_init()) {
    // A program that has only just started may have its wrapper's id, by exec.
    const bool has_run = report.kind == Report::Kind::kCallsInit || report.value != 0;
    rank.warnings.owe_again(has_run ? sender : 0);
  }
  if (introduces || adds) rank.is_over = false;
  if (introduces || report.kind == Report::Kind::kLoadsMpi) has_seen_program_ = true;
  commands_.hear(sender, report);
  // A script ends its own monitors with a signal.
  if (rank.late_failure.empty() && rank.program.has_called_init() && !rank.program.runs() &&
      WIFEXITED(report.value))
    rank.late_failure = failure_in(report);
  if (report.kind == Report::Kind::kAborts) rank.aborted = sent;
  rank.program.hear(sender, report, sent, std::move(pidfd));
  if (report.kind <= Report::Kind::kExecs) rank.warnings.hear(sender, report);
  if (report.kind == Report::Kind::kSharedHandler) {
    rank.warnings.hear(
        sender, {plan_.warn_wrapper ? Report::Kind::kOwnHandler : report.kind, report.value});
  }
  if (report.kind != Report::Kind::kKills) return;
  // One rank's pkill ends the monitors of all.
  for (Rank& any : ranks_) any.program.note_kill(report.child, &any == &rank);
}

void Ranks::note_start(const RankStarted& started) {
  Rank& rank = ranks_[answered_++];
  answered_at_ = current_time();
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
  if (is_none_left()) return {};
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

void Ranks::dismiss_warden() {
  if (!std::exchange(dismissed_, true)) shutdown(warden_->connection().descriptor(), SHUT_WR);
}

void Ranks::spare_detached() {
  permit_->set(kNever);
  order_release(*warden_);
}

// How signals reach the ranks: warnings, stops, requests to exit and kills.
void Ranks::owe_to_starting(int signal) {
  for (size_t position = answered_; position < started_; ++position)
    ranks_[position].missed.push_back(signal);
}

void Ranks::signal(int signal, Time sent_to_all) {
  hear_warden();  // the id of a process that has been reaped may be another's
  const bool have_it = answered_ == started_ && answered_at_ < sent_to_all;
  if (is_warning(signal)) {
    for (size_t position = 0; position < ranks_.size(); ++position) {
      ranks_[position].warnings.assume_sent(have_it ? signal : 0);
      warn(position, signal);
      ranks_[position].warnings.assume_sent(0);
    }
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
  if (have_it) return;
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
  rules_.was_warned = true;
  ranks_[position].warnings.owe(warning);
  give_warnings(ranks_[position]);
}

void Ranks::run_until(Time until) {
  if (stopped_) until = {};
  if (until == permit_->until()) return;
  permit_->set(until);
  warden_->wake();
}

bool Ranks::has_failed_load() const {
  const auto is_unloaded = [](const ProcessRecord& process) {
    return process.role == ProcessRecord::Role::kLoading && process.end &&
           process.end->exit.value_or(Exit()).status == kNotFound;
  };
  return std::ranges::any_of(ranks_, [&](const Rank& rank) {
    return std::ranges::any_of(rank.program.history().processes, is_unloaded);
  });
}

bool Ranks::has_exit_with(int status) const {
  const auto has_exited = [&](const ProcessRecord& process) {
    return process.role >= ProcessRecord::Role::kLinked && process.end &&
           process.end->exit.value_or(Exit()).status == status;
  };
  return std::ranges::any_of(ranks_, [&](const Rank& rank) {
    const RankHistory& history = rank.program.history();
    return history.first_end.value_or(Death()).exit.value_or(Exit()).status == status ||
           std::ranges::any_of(history.processes, has_exited);
  });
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
  if (rank.warnings.has_withheld() && !std::exchange(has_withheld_, true))
    output_.say(kWithheldWarning);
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

}  // namespace pset::launch
