// The job's one status. It is 0 only if the job has finished and nothing was lost.
//
// A supervisor is a launcher, `pset run` or `pset task`: it sees how the job's processes exit, and
// whether their output is written. So an end with status 0 is provisional until every node's
// supervisors have reported. The log then gets the conclusion. Any other end is its own conclusion.
#pragma once

#include <sysexits.h>

#include <optional>
#include <vector>

#include "directory/folder_votes.hpp"
#include "directory/request.hpp"

namespace pset {

// The status of a job that would have had 0, but whose results or output may be incomplete.
constexpr int kResultsLost = EX_IOERR;

struct NodeStake {
  NodeId node;
  Stake stake = Stake::kNone;
  bool only_flushes = false;               // as in Supervision
  bool only_serves = false;                // as in Supervision
  std::optional<std::string> folder_mark;  // as in Supervision
  std::optional<bool> fences;              // as in Supervision
  [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
  PSET_FIELDS(node, stake, only_flushes, only_serves, folder_mark, fences)
};

// The caller of pset_end.
struct EndCaller {
  ProcessId process;
  Epoch seen;  // the newest that it had been given
  PSET_FIELDS(process, seen)
};

// The part of a Change that bears on the status.
struct StatusChange {
  std::optional<NodeStake> stake;
  std::optional<End> loss;
  std::vector<RankExit> exits;  // for readers of the log
  bool provisional = false;     // the change's `end` is
  std::optional<End> conclusion;
  std::optional<EndCaller> caller;  // of an end that lacks results, unless exits with 0 follow
  Runs finished;                    // as in Supervision
  Bitmap staked;                    // nodes without a stake, on which a spare gets a rank
  std::optional<End> deferred;      // only in log format 8: a launcher's wish for a requeue
  std::vector<std::string> lost_outputs;  // as in Supervision
  PSET_FIELDS(stake, loss, exits, provisional, conclusion, caller, finished, staked, deferred,
              lost_outputs)
};

class JobStatus {
 public:
  void apply(const StatusChange& change);
  // A member on that node has left the job.
  void note_leave(NodeId node);
  void note_enlistment(Epoch epoch) { last_enlistment_ = epoch; }

  // The last epoch in which a spare got a rank.
  [[nodiscard]] Epoch last_enlistment() const { return last_enlistment_; }
  // The nodes that have had supervisors, and have nothing at stake now.
  [[nodiscard]] Bitmap at_rest() const { return supervised_ - awaited_; }
  // The nodes whose supervisors have yet to report.
  [[nodiscard]] const Bitmap& awaited() const { return awaited_; }
  // Those of them on which a member has left since their last report.
  [[nodiscard]] const Bitmap& outdated() const { return outdated_; }
  // Those of them whose results are safe, and that stay only for the last flush.
  [[nodiscard]] const Bitmap& flushing() const { return flushing_; }
  // Those of them that wait only for their services' ranks.
  [[nodiscard]] const Bitmap& serving() const { return serving_; }
  [[nodiscard]] const FolderVotes& folders() const { return folders_; }
  // Never kMembers: a daemon logs that as kRanks, for as long as it holds.
  [[nodiscard]] Stake stake_of(NodeId node) const;
  // The first that was reported. It takes the place of an end with status 0.
  [[nodiscard]] const std::optional<End>& loss() const { return loss_; }
  [[nodiscard]] bool was_provisional() const { return provisional_; }
  [[nodiscard]] bool is_pending() const { return provisional_ && !conclusion_; }
  // Only of an end that was provisional: see Directory::concluded().
  [[nodiscard]] const std::optional<End>& conclusion() const { return conclusion_; }
  [[nodiscard]] const std::optional<EndCaller>& caller() const { return caller_; }

 private:
  Bitmap awaited_;
  Bitmap with_results_;
  std::optional<End> loss_;
  bool provisional_ = false;
  std::optional<End> conclusion_;
  std::optional<EndCaller> caller_;
  Bitmap supervised_;
  Epoch last_enlistment_;
  Bitmap outdated_;
  Bitmap flushing_;
  std::optional<End> deferred_;
  Bitmap serving_;
  FolderVotes folders_;

 public:
  PSET_ALL_FIELDS(awaited_, with_results_, loss_, provisional_, conclusion_, caller_, supervised_,
                  last_enlistment_, outdated_, flushing_, deferred_, serving_, folders_)
};

}  // namespace pset
