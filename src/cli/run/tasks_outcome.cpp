// How a task has ended, whatever its wrapper returned, and whether that counts for the job.
#include "cli/output.hpp"
#include "cli/run/run_status.hpp"
#include "cli/run/tasks.hpp"
#include "directory/job_status.hpp"
#include "wrapper/rank_outcome.hpp"

namespace pset::cli {
namespace {

using supervision::Program;
using supervision::Rank;
using supervision::Standing;

constexpr std::string_view kUnseenStop =
    "its program takes SIGTERM where pset can't see it, as a static one does, so its exit with 0 "
    "may have been a stop; have it call pset_leave when it has finished, or give --trust-wrapper";

bool speaks_for(const Rank& rank, const Program& program) {
  return program.standing >= Standing::kMember || &program == &rank.programs.back();
}

}  // namespace

void Tasks::adopt_failure(Task& task) const {
  const std::optional<Exit> early = exits_.first_failure_in(task.number);
  if (early && task.rank().programs.empty() && task.exit.status == 0 && !options_.trust_wrapper) {
    task.exit = *early;
    progress(
        fmt::format("{}: its program {} before it had attached; if its wrapper is to judge that, "
                    "give --trust-wrapper",
                    name_of(task.rank()), task.exit.describe()));
    task.is_judged = false;
  }
  for (const Program& program : task.rank().programs) {
    const Exit exit = exits_.of(program).value_or(Exit());
    if (!speaks_for(task.rank(), program) || exit.status == 0) continue;
    if (task.exit.status == 0) task.is_judged = false;
    task.exit = exit;
  }
  const std::optional<Exit> missing = exits_.missing_step_in(task.number);
  if (!missing || task.exit.status != 0 || options_.trust_wrapper) return;
  progress(
      fmt::format("{}: its wrapper could not start a command, which may be a program; if the "
                  "wrapper is to judge that, give --trust-wrapper",
                  name_of(task.rank())));
  task.exit = *missing;
  task.is_judged = false;
}

void Tasks::adopt_vanishing(Task& task) const {
  const Rank& rank = task.rank();
  const auto has_vanished = [&](const Program& program) {
    return speaks_for(rank, program) && exits_.has_vanished(program);
  };
  const bool is_unseen = rank.programs.empty() ? exits_.has_any_vanished_in(task.number)
                                               : std::ranges::any_of(rank.programs, has_vanished);
  if (task.exit.status != 0 || !is_unseen) return;
  progress(fmt::format("{}: {}", name_of(rank), launch::kUnseenExit));
  task.exit.status = kResultsLost;
  task.fate = "died, and its wrapper did not tell how,";
  task.is_judged = false;
}

void Tasks::demand_evidence(Task& task) const {
  if (task.gap.empty() || task.exit.status != 0 || task.stopped_by != 0 ||
      !task.rank().programs.empty())
    return;
  progress(fmt::format("{}: nothing loaded libpset, and {}", name_of(task.rank()), task.gap));
  task.exit.status = kResultsLost;
  task.fate = "exited with no sign of its program's success";
  task.is_judged = false;
}

RankExit Tasks::conclude(Task& task) {
  const Rank& rank = task.rank();
  task.phase = Phase::kOver;
  if (sweeper_) sweeper_->remove(rank.session);
  bool may_have_stopped = false;
  for (const Program& program : rank.programs) {
    if (!speaks_for(rank, program)) continue;
    if (task.stopped_by == 0) task.stopped_by = exits_.stop_of(program);
    may_have_stopped = may_have_stopped || exits_.may_have_missed_stop(program);
  }
  RankExit exit = exit_of(task);
  const bool has_work = rank.standing >= Standing::kDetached && rank.standing != Standing::kLeft &&
                        !task.link.notice().ended;
  if (exit.status == 0 && task.stopped_by == 0 && has_work && may_have_stopped &&
      !options_.trust_wrapper) {
    progress(fmt::format("{}: {}", name_of(rank), kUnseenStop));
    exit.status = kResultsLost;
  }
  if (exit.status == 0 && task.stopped_by == 0) task.link.note_finished(exit.processes);
  if (options_.is_one_of_many) task.link.log_exit(exit);
  return exit;
}

std::optional<int> Tasks::program_status(const Task& task) const {
  const std::vector<Program>& programs = task.rank().programs;
  const std::optional<Exit> exit = programs.empty() ? std::nullopt : exits_.of(programs.back());
  return exit ? std::optional(exit->status) : std::nullopt;
}

RankExit Tasks::exit_of(const Task& task) const {
  const Rank& rank = task.rank();
  RankExit exit{rank.label, task.exit.status, rank.last_read};
  for (const Program& program : rank.programs) {
    // A later program's success is not that of one which had failed before it.
    if (exit.status != 0 || exits_.of(program).value_or(Exit()).status == 0)
      append(exit.processes, program.process.value);
  }
  exit.names_all = task.knows_programs;
  const bool may_answer_signal = exit.status == 0 || exit.status == EX_TEMPFAIL;
  if (may_answer_signal && rank.standing != Standing::kLeft && !task.link.notice().ended)
    exit.stopped_by = task.stopped_by;
  return exit;
}

// The log's order decides: a member's failure counts unless the job learned of it before its end.
void Tasks::judge(Task& task) const {
  const Rank& rank = task.rank();
  const std::optional<End>& end = task.link.notice().ended;
  task.is_judged = task.exit.status == 0 || end || rank.standing != Standing::kMember;
  const bool counts = rank.standing == Standing::kLeft ||
                      (rank.standing == Standing::kDetached && program_status(task) == 0) ||
                      (rank.standing >= Standing::kExpected && end && !is_by_exits(*end));
  if (task.exit.status == 0 || !counts) return;
  const std::string fate = task.fate.empty() ? task.exit.describe() : std::string(task.fate);
  task.link.note_loss(
      {task.exit.status, fmt::format("{} {} after {}", name_of(rank), fate,
                                     end ? "the job's end" : "it had left the job")});
}

}  // namespace pset::cli
