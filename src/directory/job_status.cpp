#include "directory/job_status.hpp"

namespace pset {

void JobStatus::apply(const StatusChange& change) {
  if (change.stake) {
    const auto& [node, stake, only_flushes, only_serves, folder_mark, fences] = *change.stake;
    stake != Stake::kNone ? awaited_.set(node) : awaited_.clear(node);
    stake == Stake::kResults ? with_results_.set(node) : with_results_.clear(node);
    only_flushes ? flushing_.set(node) : flushing_.clear(node);
    only_serves ? serving_.set(node) : serving_.clear(node);
    if (folder_mark) folders_.note(node, *folder_mark);
    supervised_.set(node);
    outdated_.clear(node);
  }
  awaited_.merge(change.staked);
  if (!loss_) loss_ = change.loss;
  provisional_ = provisional_ || change.provisional;
  if (!conclusion_) conclusion_ = change.conclusion;
  if (!deferred_) deferred_ = change.deferred;
  if (!caller_) caller_ = change.caller;
}

void JobStatus::note_leave(NodeId node) {
  if (stake_of(node) == Stake::kRanks) outdated_.set(node);
}

Stake JobStatus::stake_of(NodeId node) const {
  if (with_results_.test(node)) return Stake::kResults;
  return awaited_.test(node) ? Stake::kRanks : Stake::kNone;
}

}  // namespace pset
