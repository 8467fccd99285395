#include "cli/run/run_status.hpp"

#include <algorithm>

#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/history/replay.hpp"
#include "cli/observer.hpp"
#include "cli/run/places.hpp"
#include "directory/wholeness.hpp"

namespace pset::cli {
namespace {

constexpr int kRestPerReplay = 10;

std::set<uint32_t> other_than_spares(const Directory& directory, std::set<uint32_t> ranks) {
  for (const ProcessId spare : directory.processes().spares()) {
    const Label label = directory.process(spare).value_or(ProcessRecord()).label;
    if (label.launch == 0) ranks.erase(label.rank);
  }
  return ranks;
}

// A spare may have chosen its own label. Then no process shows under its rank, as for one that has
// yet to attach, and only a count tells: each needs an idle spare that is no other rank's.
bool are_spares_of_other_labels(const Directory& directory, const Layout& layout,
                                const std::set<uint32_t>& ranks, size_t known_spares) {
  bool doubtful = std::ranges::any_of(layout.sets, [&](const LayoutSet& set) {
    return std::ranges::any_of(expand(set.ranks),
                               [&](uint32_t rank) { return ranks.contains(rank); });
  });
  for (ProcessId id(1); id <= directory.processes().highest(); id = id.next()) {
    const std::optional<ProcessRecord> record = directory.process(id);
    if (!record || record->spare) continue;
    // One that has left may be any rank, which is still writing its results.
    doubtful |= record->label.launch == 0 ? ranks.contains(record->label.rank)
                                          : directory.processes().departure(id) == Cause::kLeft;
  }
  return !doubtful && known_spares + ranks.size() <= directory.spare_count();
}

ExitVerdict judge(Replay& replay, const admin::Status& status, const Layout& layout,
                  const std::vector<RankExit>& exits, const std::set<uint32_t>& running) {
  const Time start = current_time();
  Places places(layout);
  ExitVerdict verdict;
  replay.run([&](const Event& event) {
    places.note(event, replay);
    if (event.change == nullptr) return;
    for (const Departed& departed : event.change->departed)
      verdict.ends_in_node_loss = is_node_fault(departed.cause);
  });
  const Directory& directory = replay.directory();
  places.close(directory, exits, other_than_spares(directory, running));
  if (status.standstill && status.epoch == directory.view().epoch()) places.note_standstill();
  const Bitmap reporting =
      directory.job_status().awaited() & (replay.roster().voters() - status.late);
  Bitmap writing;
  reporting.for_each([&](NodeId node) {
    if (may_hold_results(directory, node)) writing.set(node);
  });
  // A task has a stake from its start, while its program may be long in attaching.
  const bool awaits_exit =
      places.awaits_exit_from(reporting) || (!reporting.empty() && places.awaits_a_rank());
  verdict.status = places.status();
  // An end with 0 is provisional, and itself waits for those who write their results.
  verdict.is_early = verdict.status != 0 && (places.has_workers() || awaits_exit);
  verdict.can_go_on = places.can_go_on(status.stuck, writing);
  verdict.is_blocked = !awaits_exit && places.are_all_workers_blocked(status.stuck);
  verdict.has_exits = places.has_exits();
  verdict.has_writers = places.awaits_exit_from(writing);
  verdict.epoch = directory.view().epoch();
  verdict.judge_again_at = start + kRestPerReplay * (current_time() - start);
  return verdict;
}

}  // namespace

bool are_spares(const std::filesystem::path& state, const Layout& layout,
                const std::set<uint32_t>& ranks) {
  try {
    Replay replay(state);
    if (replay.lacks_entries()) return false;
    replay.run([](const Event& /*event*/) {});
    const std::set<uint32_t> others = other_than_spares(replay.directory(), ranks);
    return others.empty() || are_spares_of_other_labels(replay.directory(), layout, others,
                                                        ranks.size() - others.size());
  } catch (const Failure&) {
    return false;  // then the patience decides
  }
}

ExitVerdict judge_logged_exits(const std::filesystem::path& dir) {
  const Daemon daemon = find_job(dir);
  std::ignore = Observer(daemon).latest();  // or this node might lack the last exits
  Replay replay(dir);
  if (!replay.gap().empty())
    throw Failure(PSET_SYSTEM_ERROR, "the tasks' exits can't be judged here: {}", replay.gap());
  return judge(replay, daemon.status, {}, {}, {});
}

bool have_tasks_finished(const std::filesystem::path& dir) {
  Replay replay(JobLog::with_unsure_entries(dir));
  Places places({});
  std::set<uint32_t> exited;
  std::set<uint32_t> unsignalled;
  replay.run([&](const Event& event) {
    places.note(event, replay);
    if (event.change == nullptr || !event.change->status) return;
    const StatusChange& status = *event.change->status;
    for_each_number(status.finished, [&](uint32_t id) { unsignalled.insert(id); });
    for (const RankExit& exit : status.exits) {
      if (exit.status == 0)
        for_each_number(exit.processes, [&](uint32_t id) { exited.insert(id); });
    }
  });
  const Directory& directory = replay.directory();
  places.close(directory, {}, {});
  bool is_one_writing = false;
  directory.job_status().awaited().for_each(
      [&](NodeId node) { is_one_writing = is_one_writing || may_hold_results(directory, node); });
  return places.has_exits() && places.status() == 0 && !is_one_writing &&
         !directory.job_status().loss() && std::ranges::includes(unsignalled, exited);
}

ExitVerdict judge_exits(const std::filesystem::path& state, const Layout& layout,
                        const std::vector<RankExit>& exits, const std::set<uint32_t>& running) {
  const admin::Status status = find_daemon(state).value_or(Daemon()).status;
  try {
    Replay replay(state);
    if (replay.lacks_entries()) throw Failure(PSET_SYSTEM_ERROR, "{}", replay.gap());
    return judge(replay, status, layout, exits, running);
  } catch (const Failure& failure) {
    if (status.in_touch && status.live > status.spares && running.empty())
      return {.is_early = true, .judge_again_at = current_time()};
    progress(failure.what());
    Places places(layout);
    places.close({}, exits, running);
    return {.status = places.first_failure().value_or(places.status())};
  }
}

}  // namespace pset::cli
