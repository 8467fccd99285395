// The decisions that differ for a program that is linked to the MPI library: events in, effects
// out. It stands in front of the Machine, to which each start of this node's ranks is a world.
//
// Such ranks are members themselves, and live through other nodes' faults. The node is the unit of
// failure: when the log puts one of its ranks out, all are killed, and new ones start as spares
// with a new block of numbers. The request for that block tells every launcher how the last ended.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "directory/change.hpp"
#include "launch/policy/group_lifecycle.hpp"

namespace pset::launch {

// Why a block ended. The log holds it, as Block::report.
struct BlockFailure {
  int64_t ending = 0;   // packed; its rank is the one in the launchers' set, which successors keep
  std::string culprit;  // "rank 21 (ocean/3, on node 2)"
  Duration lifetime{};
  Version met_on;  // by the last meeting before the failure
  PSET_FIELDS(ending, culprit, lifetime, met_on)

  // Of the block that this one follows; nothing if no rank of it failed.
  [[nodiscard]] static std::optional<BlockFailure> before(const Block& block);
  [[nodiscard]] std::string describe() const;
  // The job's, if this is to end it.
  [[nodiscard]] End end() const;
};

// The job's status for a rank that has failed after it had left, or else after the job's end.
[[nodiscard]] End loss_of_rank(std::string_view name, const Ending& ending, bool had_left);

class InPlaceMachine {
 public:
  // Where a process is, in the newest view.
  struct Seat {
    uint32_t rank = 0;  // in the launchers' set
    std::vector<Place> places;
  };

  struct AskForBlock {
    std::string report;
  };
  struct StartBlock {
    std::vector<uint32_t> numbers;
  };
  // The job can't succeed, though nothing is to be restarted.
  struct Loss {
    End end;
  };
  // Attach in the place of a layout's rank that has exited with 0 before it could, and leave.
  struct LeaveFor {
    uint32_t number = 0;
  };
  // An Event is for the Machine.
  using Effect = std::variant<Event, AskForBlock, StartBlock, EndJob, Loss, LeaveFor, Say>;

  InPlaceMachine(uint32_t layout_ranks, const Policy& policy);

  // Every change of the log, in order. `request` is that of the last AskForBlock.
  void learn(Time now, const Change& change, RequestId request);
  // After those changes. `seat_of` gives nothing for a process that is not in the set.
  void find_seats(const std::function<std::optional<Seat>(ProcessId)>& seat_of, bool is_set_whole);
  // Every event that would otherwise go to the Machine.
  void take(Event event);
  // The Machine's Arrive: the ranks are gone.
  void arrive(Time now, const Ending& ending);
  // The Machine's KillRanks. Returns the names of the ranks that have left, by position. Any that
  // outlives the others is then the business of Leavers.
  [[nodiscard]] std::map<size_t, std::string> spare_leavers();

  // The node has given up its first ranks, since it lacks the program. It stays for `limit`, or
  // until the job has a spare for them. Call await_spare() regularly meanwhile.
  [[nodiscard]] bool awaits_spare() const { return failed_start_ && !job_over_; }
  void await_spare(Time now, Duration limit, bool has_spares);

  // Ranks that have lost their places have had their last moment, and must go.
  void note_lease_over();

  // Of the block's ranks, by position; 0 for one that has not attached.
  [[nodiscard]] std::vector<uint32_t> ids() const;
  // By position: those that are in the job and in the launchers' set.
  [[nodiscard]] std::vector<std::optional<ProcessId>> members() const;
  [[nodiscard]] bool has_any_set_met() const { return met_on_ != Version(); }
  // Of checkpoints, in files or in memory, since this launcher has followed the log.
  [[nodiscard]] uint64_t commits() const { return commits_; }
  [[nodiscard]] bool has_members() const;
  // A rank that has left has yet to exit.
  [[nodiscard]] bool has_leavers() const;
  [[nodiscard]] bool is_last_chance() const { return crashes_.is_last_chance(); }
  // The log has evicted one of them, and they are not gone yet. Their successors wait for that.
  [[nodiscard]] bool is_evicted() const { return evicted_after_ && !ranks_.empty(); }
  // Those that are still in the job.
  [[nodiscard]] std::vector<ProcessId> processes() const;
  // From the first block on.
  [[nodiscard]] std::optional<NodeId> node() const { return node_; }
  // The job has gone on without this node's ranks, though none of them had gone by itself.
  [[nodiscard]] bool is_ousted() const { return ousted_; }
  [[nodiscard]] std::vector<Effect> take_effects();

 private:
  struct Rank {
    ProcessId id;              // 0 until it has attached
    std::optional<Seat> seat;  // its last
    std::optional<Cause> departure;
    std::optional<Event> death;  // held until the log says why the rank is out
    bool has_died = false;
    bool is_spared = false;
  };

  // The node's first ranks lack the program's file or a library, and are given up to spares.
  struct FailedStart {
    BlockFailure failure;
    Time given_up_at = kNever;  // by the log
  };

  void begin(Time now, const Block& block);
  void learn(Time now, const WorldNote& note);
  void learn(const FlushNote& note);
  void note_stuck(RankFailed stuck);
  void depart(uint32_t number, Cause cause);
  void note_death(uint32_t number, Event death);
  void judge_death(uint32_t number);
  void replace(const Ending& ending, Duration lifetime);
  void count(NodeId node, const BlockFailure& failure);
  [[nodiscard]] bool has_attached() const;
  [[nodiscard]] std::string name_of(uint32_t number) const;

  uint32_t layout_ranks_;
  bool tells_end_;
  bool speaks_ = false;  // of all launchers, this one would tell it
  std::optional<NodeId> node_;
  std::map<uint32_t, Rank> ranks_;           // by number; empty between two blocks
  std::map<ProcessId, std::string> killed_;  // names of the last block's, which may yet leave
  Time started_;
  std::map<ProcessId, std::string> killed_members_;  // of which the log does not know yet
  std::optional<Ending> crash_;                      // for which the log has evicted this block
  bool finished_ = false;    // a rank has exited after it had left, or with 0 before it attached
  bool was_needed_ = false;  // for the job to begin: a block has had ranks of the layout
  bool is_set_whole_ = false;
  bool lacked_file_ = false;  // as the last RanksGone has said
  std::optional<FailedStart> failed_start_;
  bool job_over_ = false;
  bool leaving_ = false;
  bool ousted_ = false;
  std::optional<RanksGone> gone_;  // held while a death is
  Version met_on_;
  Time met_at_;  // on it, first
  std::optional<Version> restarted_after_;
  std::set<NodeId> stuck_in_restart_;
  std::optional<Version> evicted_after_;
  std::map<std::string, int64_t> values_;  // the greatest that each set has met on or committed
  uint64_t commits_ = 0;
  Crashes crashes_;
  Crashes idle_crashes_;  // of this node's blocks that the job could do without
  // The last crash that was counted: a fault that makes ranks fail on many nodes counts once.
  Version counted_after_;
  std::set<NodeId> counted_nodes_;
  std::vector<Effect> effects_;
};

}  // namespace pset::launch
