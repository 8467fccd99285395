#include "launch/ranks.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "base/overloaded.hpp"
#include "launch/audience.hpp"
#include "launch/proc_files.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

constexpr Duration kWakeInterval = std::chrono::milliseconds(20);
// Of a core. Until then a process may be on its way out of open(), or have had its pipe open only
// between two looks.
constexpr Duration kTimeToShowAPipe = std::chrono::milliseconds(500);

void time_while(bool holds, std::optional<Duration>& time, Duration elapsed) {
  time = holds ? std::optional(time ? *time + elapsed : Duration()) : std::nullopt;
}

// The living among `processes` that are of those sessions.
std::vector<pid_t> in_sessions(std::vector<pid_t> processes, const std::vector<pid_t>& sessions) {
  std::erase_if(processes, [&](pid_t pid) {
    const ProcessState state = state_of(pid);
    return state.dead || std::ranges::count(sessions, state.session) == 0;
  });
  return processes;
}

}  // namespace

Result<> Ranks::start(const Command& command) {
  ranks_.emplace_back();
  Result<> ordered = order_start(*warden_, command);
  // A warden that has been killed is noted when its socket is read.
  if (!ordered && ordered.error().status != PSET_UNREACHABLE && warden_->connection().is_open()) {
    return ordered;
  }
  starting_ = true;
  return {};
}

void Ranks::signal(int signal) {
  hear_warden();  // the id of a rank that has been reaped may be another's
  if (starting_) missed_.push_back(signal);
  for (Rank& rank : ranks_) {
    if (rank.pid != 0) this->signal(rank, signal);
    if (signal == SIGSTOP || signal == SIGCONT) rank.stopped_for.reset();
  }
  if (signal == SIGSTOP || signal == SIGCONT || signal == SIGKILL) signal_all_below(signal);
}

void Ranks::signal(const Rank& rank, int signal) {
  const std::vector<pid_t> audience =
      is_warning(signal) ? audience_of(rank.pid, signal) : std::vector<pid_t>();
  const bool asks = signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
  // Before the rank dies, and its children are its own no longer.
  const std::set<pid_t> groups = asks ? groups_of(rank.pid) : std::set{rank.pid};
  for (const pid_t pid : audience) kill(pid, signal);
  if (!audience.empty()) return;
  for (const pid_t group : groups) kill(-group, signal);
  if (asks) asked_.push_back(rank.pid);
}

void Ranks::owe(int warning) {
  for (Rank& rank : ranks_) rank.owed.insert(warning);
}

void Ranks::warn_late() {
  for (Rank& rank : ranks_) {
    if (rank.pid == 0) continue;
    std::erase_if(rank.owed, [&](int warning) {
      const std::vector<pid_t> handlers = handlers_of(rank.pid, warning);
      for (const pid_t pid : handlers) kill(pid, warning);
      return !handlers.empty();
    });
  }
}

void Ranks::signal_all_below(int signal) {
  if (!warden_->wake()) return;  // its id may be another's
  for (const pid_t warden : children_of(warden_->pid())) signal_descendants(warden, signal);
}

void Ranks::note_in_mpi(size_t position, bool in_mpi, Time now) {
  Rank& rank = ranks_[position];
  if (!in_mpi) rank.in_mpi.reset();
  if (!in_mpi || rank.in_mpi || rank.pid == 0) return;
  InMpi& program = rank.in_mpi.emplace();
  std::vector<pid_t> family = family_of(rank.pid);
  if (family.size() == 1) return;
  std::erase_if(family, [](pid_t pid) { return mpi_library_of(pid) == MpiLibrary::kNone; });
  if (family.empty() || family[0] == rank.pid) return;
  program.suspects = std::move(family);
  program.look(now);
}

void Ranks::InMpi::look(Time now) {
  if (suspects.empty()) return;
  std::erase_if(suspects, [](pid_t pid) { return state_of(pid).dying; });
  exit = suspects.empty() ? Descriptor() : watch_exit(suspects.back());
  if (suspects.empty()) died = now;
}

void Ranks::kill_living(Time now) {
  hear_warden();
  killing_ = true;
  if (starting_) missed_.push_back(SIGKILL);
  for (Rank& rank : ranks_) {
    if (rank.pid == 0) continue;
    std::optional<InMpi>& program = rank.in_mpi;
    if (program) program->look(now);
    rank.killed = !(program && program->died) && !state_of(rank.pid).dying;
  }
  if (starting_) ranks_.back().killed = true;
  for (const Rank& rank : ranks_) {
    if (rank.pid != 0 && rank.killed) kill(-rank.pid, SIGKILL);
  }
}

void Ranks::kill_all() {
  hear_warden();
  for (Rank& rank : ranks_) {
    if (rank.pid == 0 || rank.killed || state_of(rank.pid).dying) continue;
    if (rank.in_mpi && rank.in_mpi->died) {
      const pid_t pid = rank.pid;
      note_end(rank, {.status = 1});
      exits_.back().told = false;
      rank.pid = pid;
    }
    rank.killed = true;
  }
  asked_.clear();
  signal(SIGKILL);
}

void Ranks::watch(Poller& poller) {
  warden_->connection().watch(poller, [] {});
  for (Rank& rank : ranks_) {
    if (!rank.in_mpi) continue;
    poller.add(rank.in_mpi->exit.get(),
               [&program = *rank.in_mpi] { program.look(current_time()); });
  }
}

std::vector<Ranks::Exited> Ranks::collect(Time now) {
  if (now - woken_ >= kWakeInterval) {
    woken_ = now;
    warden_->wake();
  }
  hear_warden();
  return std::exchange(exits_, {});
}

void Ranks::hear_warden() {
  Connection& connection = warden_->connection();
  connection.exchange();
  while (const std::optional<FromWarden> message = connection.take<FromWarden>()) {
    std::visit(Overloaded{[&](const RankStarted& started) { note_start(started); },
                          [&](const RankEnded& ended) {
                            note_end(*std::ranges::find(ranks_, ended.pid, &Rank::pid),
                                     {ended.pid, ended.status, ended.killed});
                          },
                          [&](RanksHalted) { halted_ = true; }},
               *message);
  }
  if (!connection.is_open()) note_lost_warden();
}

void Ranks::note_start(const RankStarted& started) {
  starting_ = false;
  Rank& rank = ranks_.back();
  rank.pid = started.pid;
  if (rank.pid != 0) rank.sessions = {rank.pid};
  for (const int missed : std::exchange(missed_, {})) {
    if (rank.pid != 0) signal(rank, missed);
  }
  if (rank.pid != 0 || rank.killed) return;
  exits_.push_back({ranks_.size() - 1, {.status = kNotFound}});
  exits_.back().error = started.error;
}

void Ranks::note_end(Rank& rank, Exit exit) {
  rank.pid = 0;
  if (rank.killed) return;
  // Python passes on a signal as its negative. Programs exit with other negative numbers
  // themselves.
  const bool is_wrapper = rank.in_mpi && (rank.in_mpi->died || !rank.in_mpi->suspects.empty());
  for (const int signal : {SIGKILL, SIGTERM}) {
    if (is_wrapper && exit.status == static_cast<uint8_t>(-signal))
      exit.status = status_for(signal);
  }
  const Time now = current_time();
  const Time died = rank.in_mpi ? rank.in_mpi->died.value_or(now) : now;
  exits_.push_back({static_cast<size_t>(&rank - ranks_.data()), exit, rank.loaded_mpi, now - died});
}

// The kernel has killed its ranks. What they started is left if the backstop was killed too.
void Ranks::note_lost_warden() {
  for (Rank& rank : ranks_) {
    if (rank.pid != 0) {
      strays_.insert(strays_.end(), rank.sessions.begin(), rank.sessions.end());
    }
    if (rank.pid != 0 || (starting_ && &rank == &ranks_.back())) {
      note_end(rank, {rank.pid, status_for(SIGKILL), true});
    }
  }
  starting_ = false;
}

bool Ranks::clear(int input) {
  if (starting_ || !exits_.empty() || std::ranges::any_of(ranks_, &Rank::pid)) return false;
  if (warden_->connection().is_open()) {
    if (has_grace()) return false;
    awaits_filters_ = spare_filters(input);
    if (!awaits_filters_) shutdown(warden_->connection().descriptor(), SHUT_WR);
    return false;
  }
  if (strays_.empty()) return true;
  const std::vector<pid_t> left = in_sessions(all_processes(), strays_);
  for (const pid_t pid : left) kill(pid, SIGKILL);
  return left.empty();
}

// A shell dies at once of what asks the program behind it to save its state.
bool Ranks::has_grace() const {
  return !asked_.empty() && std::ranges::any_of(children_of(warden_->pid()), [&](pid_t warden) {
    return !in_sessions(family_of(warden), asked_).empty();
  });
}

// In a world that is killed, the program may be left too, behind `timeout` or a dead wrapper.
bool Ranks::is_spared(pid_t pid, int input) {
  const ProcessState state = state_of(pid);
  const auto rank = std::ranges::find_if(
      ranks_, [&](const Rank& one) { return one.sessions.contains(state.session); });
  const bool is_known = rank != ranks_.end();
  if (state.dying || (is_known ? rank->killed : killing_)) return false;
  const auto has_mpi = [](pid_t member) { return mpi_library_of(member) != MpiLibrary::kNone; };
  if (killing_ && std::ranges::any_of(family_of(pid), has_mpi)) return false;
  if (is_known ? rank->filters.admit(pid, input) : Filters().admit(pid, input)) return true;
  return !killing_ && state.running && state.cpu_time < kTimeToShowAPipe;
}

// False if there are none. Anything else is killed, since it may hold their pipes open.
bool Ranks::spare_filters(int input) {
  std::vector<pid_t> left;
  for (const pid_t warden : children_of(warden_->pid())) {
    const std::vector<pid_t> family = family_of(warden);
    left.insert(left.end(), family.begin() + 1, family.end());
  }
  std::set<pid_t> spared;
  for (const pid_t pid : left) {
    if (spared.contains(pid) || !is_spared(pid, input)) continue;
    const std::vector<pid_t> family = family_of(pid);
    spared.insert(family.begin(), family.end());
  }
  for (const pid_t pid : left) {
    if (!spared.contains(pid)) kill(pid, SIGKILL);
  }
  return !spared.empty();
}

std::vector<Ranks::Look> Ranks::look(Duration elapsed, int input,
                                     const std::function<bool(size_t)>& wanted) {
  std::vector<Look> looks;
  for (size_t position = 0; position < ranks_.size(); ++position) {
    Rank& rank = ranks_[position];
    if (rank.pid == 0) continue;
    const std::vector<pid_t> family = family_of(rank.pid);
    bool stopped = false;
    rank.sessions = {rank.pid};
    rank.filters.look(family, input, elapsed);
    for (const pid_t pid : family) {
      const ProcessState state = state_of(pid);
      stopped = stopped || state.stopped;
      if (state.session != 0) rank.sessions.insert(state.session);
    }
    time_while(stopped, rank.stopped_for, elapsed);
    MpiLibrary library = MpiLibrary::kNone;
    if (wanted(position)) {
      for (const pid_t pid : family) library = std::max(library, mpi_library_of(pid));
    }
    rank.loaded_mpi = rank.loaded_mpi || library != MpiLibrary::kNone;
    time_while(library != MpiLibrary::kNone, rank.loaded_for, elapsed);
    looks.push_back({position, rank.stopped_for.value_or(Duration()),
                     rank.loaded_for.value_or(Duration()), library == MpiLibrary::kCutOff});
  }
  return looks;
}

}  // namespace pset::launch
