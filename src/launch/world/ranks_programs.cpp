// When a rank has ended, and when nothing that the ranks have left is waited for any more.
#include <algorithm>
#include <span>
#include "base/text.hpp"
#include "launch/world/ranks.hpp"
#include "wrapper/static_mpi_scan.hpp"

namespace pset::launch {
namespace {

// For `setsid ./model &` to come as far as the program's first instruction.
constexpr Duration kTimeToLoad = std::chrono::seconds(1);

constexpr std::string_view kMayBeTolerated =
    "a command behind a wrapper was missing, or ended before MPI_Init, and counts as its rank's "
    "program; if the wrapper is to judge that, give --trust-wrapper";
constexpr std::string_view kNeverStarted =
    "no rank started the program that --wrapped names; if the wrapper is to judge that, give "
    "--trust-wrapper";
constexpr std::string_view kDetached =
    "no rank has called MPI_Init, so what has detached may be the program; to leave it alone, give "
    "--trust-wrapper";

}  // namespace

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
    if (!asked_) explain(ranks_[one.position], one.verdict);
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

void Ranks::explain(const Rank& rank, const Verdict& verdict) {
  if (verdict.may_be_tolerated && !std::exchange(has_advised_, true)) output_.say(kMayBeTolerated);
  if (verdict.kind != Ending::Kind::kFinished || killing_ || !doubt_.empty()) return;
  if (!rank.late_failure.empty() && !plan_.trust_wrapper && !std::exchange(has_told_of_step_, true))
    output_.say(fmt::format("after a rank's program had succeeded, {}, and its wrapper went on",
                            rank.late_failure));
  if (verdict.is_blind) {
    doubt_ = kUnseenExit;
  } else if (needs_evidence() && !commands_.gap().empty()) {
    doubt_ = "no rank called MPI_Init, and " + commands_.gap();
  } else if (plan_.is_wrapped && !plan_.in_place && !has_seen_program_ && is_without_mpi() &&
             !plan_.trust_wrapper) {
    doubt_ = kNeverStarted;
  }
  // In place, a rank that has finished does not run again.
  if (!doubt_.empty()) plan_.in_place ? output_.note_loss(doubt_) : output_.say(doubt_);
}

// A rank that has exited may have left a program in the background.
Duration Ranks::time_for_a_program_to_show() const {
  if (is_none_left()) return {};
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

void Ranks::give_up_looking() {
  constexpr std::string_view kWhy =
      "killed what ranks had left running (--linger), and had no descriptor to see what it was";
  plan_.linger == Duration() ? output_.say(kWhy) : output_.note_loss(kWhy);
  kill_living();
}

bool Ranks::is_without_mpi() const {
  return std::ranges::all_of(ranks_, [](const Rank& rank) {
    return rank.program.history().mpi.stage == Stage::kUnknown && !rank.program.has_called_init();
  });
}

// A spare of the MPI library may never call MPI_Init.
bool Ranks::needs_evidence() const {
  return !plan_.trust_wrapper && is_without_mpi() && !(plan_.in_place && has_seen_program_);
}

// Until an MPI program has shown itself, whatever has detached may be about to start it.
Processes Ranks::awaited(Processes processes) const {
  if (plan_.trust_wrapper || asked_ || !is_without_mpi()) return attached(std::move(processes));
  std::erase_if(processes.seen, [](pid_t pid) { return state_of(pid).dead; });
  return processes;
}

// It may be an agent, or a step that has yet to run.
void Ranks::tell_of_detached() {
  Processes left = all_below();
  std::erase_if(left.seen, [](pid_t pid) { return state_of(pid).dying; });
  if (left.seen.empty()) return;
  std::string name = contents_of(fmt::format("/proc/{}/comm", left.seen.front()));
  if (name.ends_with('\n')) name.pop_back();
  output_.say(fmt::format("the job does not wait for `{}` (process {}), which a rank has detached",
                          printable(name), left.seen.front()));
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
    blind_for_ = left.is_whole ? Duration() : blind_for_ + turn_;
    if (blind_for_ >= std::max(plan_.linger, plan_.frozen_limit)) give_up_looking();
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
  if (!killing_) {
    if (!is_none_left() && warden_pid().value_or(0) == 0) return false;
    if (!asked_ && !plan_.trust_wrapper) tell_of_detached();
    return true;
  }
  dismiss_warden();
  return false;
}

}  // namespace pset::launch

// What only /proc shows of a rank: that it is stopped, or has an MPI that does not call us.
namespace pset::launch {
namespace {

// The first looks at a world come often, for the sake of ranks that have not called us.
constexpr Duration kRestBetweenLooks = std::chrono::milliseconds(250);

Duration time_while(bool holds, std::optional<Duration>& time, Duration elapsed) {
  time = holds ? std::optional(time ? *time + elapsed : Duration()) : std::nullopt;
  return time.value_or(Duration());
}

// A signal that is blocked can be waited for, even if it is ignored.
bool ignores_sigterm(const ProcessState& state) {
  return ((state.ignored & ~state.blocked) >> (SIGTERM - 1) & 1) != 0;
}

}  // namespace

bool Ranks::ignore_sigterm(Time since) const {
  const auto has_ignored = [&](const Rank& rank) {
    return rank.program.has_called_init() && rank.ignores_sigterm_since <= since;
  };
  if (!std::ranges::all_of(ranks_, has_ignored)) return false;
  const Processes all = attached(all_below());
  return all.is_whole && std::ranges::all_of(all, ignores_sigterm, state_of);
}

uint64_t Ranks::bytes_written() const {
  uint64_t sum = 0;
  for (const pid_t pid : all_below()) sum += bytes_written_by(pid);
  return sum;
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
  bool is_deaf = false;
  bool heeds_sigterm = false;
  rank.sessions.clear();
  for (const auto& [pid, state] : states) {
    stopped = stopped || state.stopped;
    dying = dying || state.dying;
    heeds_sigterm = heeds_sigterm || (!state.dying && !ignores_sigterm(state));
    if (is_silent && has_mpi_linked_in(pid)) {
      rank.program.note_static_mpi();
      is_deaf = is_deaf || !can_call_launcher(pid);
    }
    if (state.session > 0) rank.sessions.insert(state.session);
  }
  if (heeds_sigterm) {
    rank.ignores_sigterm_since = kNever;
  } else if (!states.empty() && !dying) {
    rank.ignores_sigterm_since = std::min(rank.ignores_sigterm_since, now);
  }
  if (!is_silent && !stopped && !dying) rank.look_at = now + kRestBetweenLooks;
  return {time_while(stopped, rank.stopped_for, elapsed),
          time_while(is_deaf, rank.silent_for, elapsed)};
}

}  // namespace pset::launch
