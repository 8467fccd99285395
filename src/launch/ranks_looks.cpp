// What only /proc shows of a rank: that it is stopped, or has an MPI that does not call us.
#include <span>

#include "launch/linked_mpi.hpp"
#include "launch/ranks.hpp"

namespace pset::launch {
namespace {

// The first looks at a world come often, for the sake of ranks that have not called us.
constexpr Duration kRestBetweenLooks = std::chrono::milliseconds(250);

Duration time_while(bool holds, std::optional<Duration>& time, Duration elapsed) {
  time = holds ? std::optional(time ? *time + elapsed : Duration()) : std::nullopt;
  return time.value_or(Duration());
}

}  // namespace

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
  rank.sessions.clear();
  for (const auto& [pid, state] : states) {
    stopped = stopped || state.stopped;
    dying = dying || state.dying;
    if (is_silent && has_mpi_linked_in(pid)) {
      rank.program.note_static_mpi();
      is_deaf = is_deaf || !can_call_launcher(pid);
    }
    if (state.session > 0) rank.sessions.insert(state.session);
  }
  if (!is_silent && !stopped && !dying) rank.look_at = now + kRestBetweenLooks;
  return {time_while(stopped, rank.stopped_for, elapsed),
          time_while(is_deaf, rank.silent_for, elapsed)};
}

}  // namespace pset::launch
