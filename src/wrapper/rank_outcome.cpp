#include "wrapper/rank_outcome.hpp"

#include <sysexits.h>

#include <csignal>
#include <span>

#include "local/rank_report.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;
using Role = ProcessRecord::Role;

Verdict verdict_for(const Death& death, bool may_be_tolerated = false) {
  if (!death.exit) return {Kind::kVanished, 1, death.time, may_be_tolerated};
  return {death.exit->killed ? Kind::kSignalled : Kind::kExited, death.exit->status, death.time,
          may_be_tolerated};
}

bool is_of_the_world(const ProcessRecord& process) {
  return process.role == Role::kCaller && !process.has_wrong_size;
}

bool lacks_finalize(const RankHistory& rank, const VerdictRules& rules) {
  if (rules.in_place || rank.mpi.stage == Stage::kUnknown) return false;
  return rank.mpi.stage == Stage::kInitialized ||
         (!rules.is_alone &&
          rank.mpi.finalizations < std::ranges::count_if(rank.processes, is_of_the_world));
}

// The last caller of MPI_Init, if there is one, and all that started after it.
std::span<const ProcessRecord> last_turn(const RankHistory& rank) {
  size_t start = rank.processes.size();
  while (start > 0 && !is_of_the_world(rank.processes[--start])) continue;
  return std::span(rank.processes).subspan(start);
}

// A wrapper may start a monitor beside the program, and end it with `kill` or leave it behind.
bool is_second_program(const ProcessRecord& process, const RankHistory& rank) {
  if (!process.is_wrappers || !process.end) return false;
  const int status = process.end->exit.value_or(Exit()).status;
  if (status == status_for(SIGKILL))
    return !process.is_dismissed && (!rank.first_end || process.end->time < rank.first_end->time);
  constexpr std::array kRequests{SIGTERM, SIGINT, SIGHUP};
  return std::ranges::count(kRequests, status, status_for) == 0;
}

std::optional<Verdict> first_failure(const RankHistory& rank, const VerdictRules& rules) {
  bool may_be_helper = false;  // of an older process, which may yet call MPI_Init
  // What has failed beside it may be only a tool, so it may finish its work first.
  const bool has_running_caller = std::ranges::any_of(rank.processes, [](const ProcessRecord& one) {
    return is_of_the_world(one) && one.is_awaited();
  });
  for (const ProcessRecord& process : rank.processes) {
    const bool is_caller = process.role == Role::kCaller;
    const bool is_program = !(process.stands_aside || may_be_helper) ||
                            (is_second_program(process, rank) && !has_running_caller);
    const bool counts = is_caller
                            ? is_program || !process.has_wrong_size
                            : is_program && process.role >= Role::kLoading && !rules.trusts_wrapper;
    if (counts && process.end && process.has_wrong_size)
      return Verdict{Kind::kSingleton, 1, process.end->time};
    if (counts && process.end && process.end->has_failed()) {
      const bool is_passed_on =
          process.pid == rank.first || rank.first_end.value_or(Death()).has_failed();
      return verdict_for(*process.end, !is_caller && !is_passed_on);
    }
    may_be_helper = may_be_helper || (!process.end && !rank.first_end);
  }
  return std::nullopt;
}

// Other ranks wait for such a program, so its wrapper is not waited for.
std::optional<Verdict> end_inside_mpi(const RankHistory& rank, const VerdictRules& rules) {
  const auto is_in_doubt = [](const ProcessRecord& process) {
    return is_of_the_world(process) && process.end && !process.has_finalized;
  };
  // The servers only count finalizations. Those that nobody has claimed clear all or none.
  if (std::ranges::count_if(rank.processes, is_in_doubt) +
          std::ranges::count_if(rank.processes, &ProcessRecord::has_finalized) <=
      rank.mpi.finalizations)
    return std::nullopt;
  for (const ProcessRecord& process : rank.processes) {
    if (!is_in_doubt(process)) continue;
    if (!process.end->exit) return verdict_for(*process.end);
    if (lacks_finalize(rank, rules)) return Verdict{Kind::kUnfinalized, 1, process.end->time};
  }
  return std::nullopt;
}

// A shell passes on a signal as 128 + its number, and Python as its negative. Programs exit with
// such numbers too, so the signal must really have killed a process of this rank.
Verdict wrappers_failure(const RankHistory& rank, const Death& first) {
  const Verdict own = verdict_for(first);
  for (const int status : {own.status, status_for(256 - own.status)}) {
    if (own.kind == Kind::kExited && rank.fatal.contains(status))
      return {Kind::kSignalled, status, first.time};
  }
  return own;
}

bool is_death_by_warning(const Verdict& verdict) {
  return verdict.kind == Kind::kSignalled && is_warning(verdict.status - status_for(0));
}

// A program may answer a warning with any status, which its wrapper turns into a wish for a
// requeue.
Verdict heed_wrappers_75(Verdict programs, const RankHistory& rank, const VerdictRules& rules) {
  const int wrappers = rank.first_end.value_or(Death()).exit.value_or(Exit()).status;
  if (!rules.was_warned || wrappers != EX_TEMPFAIL || !Ending{programs.kind}.is_failure())
    return programs;
  return {Kind::kExited, EX_TEMPFAIL, programs.time};
}

// Nothing runs any more, and no program is known to have failed.
Verdict weigh_evidence(const RankHistory& rank, const VerdictRules& rules, const Death& first) {
  // Scripts try tools that are missing, so a later MPI_Init clears a suspect.
  for (const ProcessRecord& process : last_turn(rank)) {
    if (rules.trusts_wrapper || !process.end || process.stands_aside) continue;
    if ((process.role == Role::kLinked && !process.end->exit) ||
        (process.role == Role::kSuspect && !first.has_failed()))
      return verdict_for(*process.end, true);
  }
  if (first.has_failed()) return wrappers_failure(rank, first);
  const bool is_unheard = rank.mpi.stage == Stage::kUnknown;
  if (!rules.is_alone && ((is_unheard && std::ranges::any_of(rank.processes, is_of_the_world)) ||
                          (rank.has_static_mpi && !rules.trusts_wrapper)))
    return {Kind::kSingleton, 1, first.time, !is_unheard};
  if (lacks_finalize(rank, rules)) return {Kind::kUnfinalized, 1, first.time};
  const auto is_unseen = [](const ProcessRecord& process) {
    return process.end && !process.end->exit && !process.stands_aside;
  };
  return {.time = first.time,
          .is_blind = !rules.trusts_wrapper &&
                      (rank.has_unknown_caller || std::ranges::any_of(rank.processes, is_unseen))};
}

}  // namespace

std::optional<Verdict> judge(const RankHistory& rank, const VerdictRules& rules) {
  // One that overlaps another is only its helper, unless it has joined the world in its own turn.
  if (std::ranges::any_of(rank.processes, &ProcessRecord::overlaps)) {
    RankHistory without = rank;
    std::erase_if(without.processes, std::mem_fn(&ProcessRecord::overlaps));
    if (rank.mpi.starts() <= std::ranges::count_if(without.processes, is_of_the_world))
      return judge(without, rules);
  }
  if (const auto failure = first_failure(rank, rules))
    return heed_wrappers_75(*failure, rank, rules);
  if (const auto failure = end_inside_mpi(rank, rules))
    return heed_wrappers_75(*failure, rank, rules);
  const std::optional<Death>& first = rank.first_end;
  const bool runs = std::ranges::any_of(rank.processes, &ProcessRecord::is_awaited);
  const bool is_cut_short =
      rank.is_cut_short || std::ranges::any_of(rank.processes, &ProcessRecord::is_cut_short);
  // A scheduler may warn every process, and the program needs the time to answer.
  if (first && runs && !is_cut_short && is_death_by_warning(wrappers_failure(rank, *first)))
    return std::nullopt;
  if (first && first->exit && first->exit->killed) return verdict_for(*first);
  if (first && !runs && !is_cut_short) return weigh_evidence(rank, rules, *first);
  if (first && first->has_failed()) return wrappers_failure(rank, *first);
  if (runs || (!first && !rank.is_cut_short)) return std::nullopt;
  return Verdict{Kind::kSuperseded};
}

}  // namespace pset::launch
