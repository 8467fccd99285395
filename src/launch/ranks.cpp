#include "launch/ranks.hpp"

#include <sys/wait.h>

#include <algorithm>

#include "launch/proc_files.hpp"

namespace pset::launch {
namespace {

void time_while(bool holds, std::optional<Duration>& time, Duration elapsed) {
  time = holds ? std::optional(time ? *time + elapsed : Duration()) : std::nullopt;
}

}  // namespace

Result<> Ranks::start(const Command& command) {
  Rank& rank = ranks_.emplace_back();
  return spawn(command).map([&](pid_t pid) { sessions_[ranks_.size() - 1] = rank.pid = pid; });
}

void Ranks::signal(int signal) {
  for (Rank& rank : ranks_) {
    if (rank.pid == 0) continue;
    kill(-rank.pid, signal);
    if (signal != SIGSTOP && signal != SIGCONT) continue;
    for (const pid_t pid : family_of(rank.pid)) kill(pid, signal);
    rank.stopped_for.reset();
  }
}

void Ranks::note_in_mpi(size_t position, bool in_mpi) {
  Rank& rank = ranks_[position];
  if (!in_mpi) rank.in_mpi.reset();
  if (!in_mpi || rank.in_mpi || rank.pid == 0) return;
  const std::vector<pid_t> family = family_of(rank.pid);
  const auto found = std::find_if(family.begin() + 1, family.end(), [](pid_t pid) {
    return mpi_library_of(pid) != MpiLibrary::kNone;
  });
  rank.in_mpi = found == family.end() ? rank.pid : *found;
}

void Ranks::kill_living() {
  for (Rank& rank : ranks_) {
    rank.killed = rank.pid != 0 && !state_of(rank.pid).dying &&
                  !(rank.in_mpi && state_of(*rank.in_mpi).dying);
  }
  for (const Rank& rank : ranks_) {
    if (rank.killed) kill(-rank.pid, SIGKILL);
  }
}

void Ranks::kill_all() {
  for (Rank& rank : ranks_) {
    rank.killed = rank.killed || (rank.pid != 0 && !state_of(rank.pid).dying);
  }
  signal(SIGKILL);
}

std::vector<Ranks::Exited> Ranks::reap() {
  std::vector<Exited> exits;
  siginfo_t info{};
  while (waitid(P_ALL, 0, &info, WEXITED | WNOHANG) == 0 && info.si_pid != 0) {
    const Exit exit = Exit::from(std::exchange(info, {}));
    const auto rank = std::ranges::find(ranks_, exit.pid, &Rank::pid);
    if (rank == ranks_.end()) continue;
    rank->pid = 0;
    const auto position = static_cast<size_t>(rank - ranks_.begin());
    if (!rank->killed) exits.push_back({position, exit.status, rank->loaded_mpi});
  }
  return exits;
}

bool Ranks::clear(std::span<const pid_t> spared) {
  if (std::ranges::any_of(ranks_, &Rank::pid)) return false;
  std::vector<pid_t> strays = children_of(getpid());
  std::erase_if(strays, [&](pid_t pid) { return std::ranges::count(spared, pid) > 0; });
  for (const pid_t pid : strays) kill(pid, SIGKILL);
  if (!strays.empty()) return false;
  ranks_.clear();
  std::ranges::fill(sessions_, 0);
  return true;
}

std::vector<Ranks::Look> Ranks::look(Duration elapsed, const std::function<bool(size_t)>& wanted) {
  std::vector<Look> looks;
  for (size_t position = 0; position < ranks_.size(); ++position) {
    Rank& rank = ranks_[position];
    if (rank.pid == 0) continue;
    const std::vector<pid_t> family = family_of(rank.pid);
    time_while(std::ranges::any_of(family, [](pid_t pid) { return state_of(pid).stopped; }),
               rank.stopped_for, elapsed);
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
