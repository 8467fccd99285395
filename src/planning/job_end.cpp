#include "planning/job_end.hpp"

#include <sysexits.h>

#include <algorithm>

#include "directory/limits.hpp"
#include "directory/wholeness.hpp"

namespace pset {
namespace {

// An end that has failed, and has only waited for the last flush, keeps its status.
End first_failure(const End& later, const Directory& directory) {
  const std::optional<End>& ended = directory.ended();
  return ended && ended->status != 0 ? *ended : later;
}

End with_name(const WorldRecord& world, const End& end) {
  std::string reason = fmt::format("the world {} failed", world.name());
  if (!end.reason.empty()) reason += ": " + end.reason;
  reason.resize(std::min(reason.size(), kMaxReasonBytes));
  return {end.status, std::move(reason)};
}

std::optional<End> failure_of_a_world(const Directory& directory) {
  const WorldRecord* failed = directory.first_failed_world();
  if (failed == nullptr || !failed->end) return std::nullopt;
  return with_name(*failed, *failed->end);
}

// Its work is only half done, and the job is run again only if it has that status too.
std::optional<End> request_for_requeue(const Directory& directory) {
  for (const auto& [name, world] : directory.worlds()) {
    if (world.end && world.end->status == EX_TEMPFAIL) return with_name(world, *world.end);
  }
  return std::nullopt;
}

// A world's last flush may come after its end, so the ended ones count too.
std::optional<End> loss_of_a_flush(const Directory& directory) {
  for (const auto& [name, world] : directory.worlds()) {
    if (std::optional<End> loss = world.flush.loss())
      return directory.declares_worlds() ? with_name(world, *loss) : loss;
  }
  return std::nullopt;
}

bool flushes(const Directory& directory) {
  return std::ranges::any_of(
      directory.worlds(), [](const auto& named) { return named.second.flush.terms.has_value(); });
}

// The word gives up a stake, but its node may have got a member since it was sent.
bool is_overtaken(const Request& request, const Supervision& word, const Directory& directory) {
  const JobStatus& status = directory.job_status();
  return word.stake == Stake::kNone && !word.died && status.awaited().test(request.node) &&
         request.seen < status.last_enlistment() && has_members_on(directory, request.node);
}

End end_for_requeue() {
  return {.status = EX_TEMPFAIL,
          .reason = "a rank exited with 75 when all launchers were signalled",
          .when_deserted = true};
}

bool has_attempt_asked_for_requeue(const Directory& directory) {
  return std::ranges::any_of(directory.worlds(), [](const auto& named) {
    return named.second.state.signs.asks_for_requeue;
  });
}

}  // namespace

// A failure takes the place of a provisional 0, unless the job waits only for its last flush.
bool changes_pending_end(const End& end, const Directory& directory) {
  if (end.status == 0 || end.by_program || end.only_at) return false;
  const JobStatus& status = directory.job_status();
  return end.cuts_short ||
         (directory.ended().value_or(End()).status == 0 && status.awaited() != status.flushing());
}

Result<Change> plan_end(End end, const EndCaller& caller, const Directory& directory) {
  if (end.only_at && end.only_at != directory.view().epoch())
    return fail(PSET_CONFLICT, "the job's sets have changed since its exits were judged");
  // Exits show only that the launchers have gone, and not what their ranks have asked for.
  if (end.only_at && end.status != 0 && has_attempt_asked_for_requeue(directory))
    end = end_for_requeue();
  if (end.only_at && end.status != 0) end = request_for_requeue(directory).value_or(end);
  if (directory.ended() && !end.cuts_short && flushes(directory))
    return Change{.status = {{.loss = end}}};
  const JobStatus& status = directory.job_status();
  std::optional<End> loss = failure_of_a_world(directory);
  // The callers of pset_end go on to write their results, so their end stays provisional.
  if (loss && end.status == 0 && !end.by_program) end = *loss;
  bool is_in_doubt = false;
  if (!loss && end.by_program) {
    loss = directory.open_repairs().loss(caller);
    // Supervisors may yet report that those members had finished.
    is_in_doubt = loss && !status.loss() && !status.awaited().empty();
    if (is_in_doubt) loss.reset();
  }
  if (!loss) loss = loss_of_a_program(directory, directory.only_world());
  if (!loss && status.awaited().empty()) loss = loss_of_a_flush(directory);
  if (!loss && status.awaited().empty()) loss = loss_of_world(directory, end);
  Change change{.end = end, .author = caller.process};
  if (directory.ended()) {
    change = {.status = {{.conclusion = first_failure(status.loss().value_or(end), directory)}}};
  } else if (end.status == 0 && (loss || status.loss() || !status.awaited().empty())) {
    change.status = {.loss = loss, .provisional = true};
    if (is_in_doubt) change.status->caller = caller;
    if (status.awaited().empty()) change.status->conclusion = status.loss() ? status.loss() : loss;
  } else if (!status.awaited().empty() && flushes(directory)) {
    change.status = {.provisional = true};  // the launchers flush before they report
  }
  return change;
}

StatusChange plan_supervision(const Request& request, const Supervision& word,
                              const Directory& directory) {
  const NodeId node = request.node;
  const Stake stake = is_overtaken(request, word, directory) ? Stake::kRanks : word.stake;
  StatusChange change{
      NodeStake{node, stake, word.only_flushes, word.only_serves, word.folder_mark, word.fences},
      word.loss, word.exits};
  change.finished = word.finished;
  change.lost_outputs = word.lost_outputs;
  // Before the end, results that are still at stake are another supervisor's.
  const bool others_hold_them = word.stake == Stake::kResults && !directory.ended();
  if (word.died && !word.loss && !others_hold_them && may_hold_results(directory, node))
    change.loss = loss_of_supervisor();
  if (change.loss) change.loss->reason.insert(0, fmt::format("on node {}, ", node.value));
  JobStatus next = directory.job_status();
  next.apply(change);
  if (next.is_pending() && next.awaited().empty()) {
    std::optional<End> loss;
    if (const std::optional<EndCaller>& caller = next.caller(); caller)
      loss = directory.open_repairs().loss(*caller, word.finished);
    if (!loss) loss = next.loss();  // which came later, and may be its consequence
    if (!loss) loss = loss_of_a_flush(directory);
    if (const auto& end = directory.ended(); !loss && end) loss = loss_of_world(directory, *end);
    change.conclusion = loss ? first_failure(*loss, directory) : directory.ended();
  }
  return change;
}

std::optional<Change> plan_requeue(const Directory& directory) {
  // Spares that could serve a job's only world would be members by now. Among many worlds they may
  // still be pooled.
  const size_t idle = directory.declares_worlds() ? 0 : directory.spare_count();
  if (directory.ended() || directory.live_count() != idle ||
      !has_attempt_asked_for_requeue(directory)) {
    return std::nullopt;
  }
  Result<Change> change = plan_end(end_for_requeue(), {}, directory);
  return change ? std::optional(*std::move(change)) : std::nullopt;
}

std::optional<End> end_after(const std::string& world, const Directory& directory) {
  const WorldRecord& ended = directory.world_table().meant_by(world);
  const bool has_failed = ended.end && ended.end->status != 0;
  const bool was_last =
      directory.layout().end == JobEnd::kAfterWorlds && directory.world_table().awaited() == 0;
  const bool ends_job = has_failed && ended.terms.ends_job;
  if (!was_last && !ends_job) return std::nullopt;
  if (!ends_job || ended.end->status == EX_TEMPFAIL) {
    if (std::optional<End> requeue = request_for_requeue(directory)) return requeue;
  }
  return failure_of_a_world(directory).value_or(End{0, "every world has finished"});
}

}  // namespace pset
