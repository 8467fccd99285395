// What processes and operators ask of the coordinator.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/bitmap.hpp"
#include "base/runs.hpp"
#include "directory/flush_note.hpp"
#include "directory/node_speeds.hpp"
#include "directory/world_terms.hpp"

namespace pset {

struct Label {
  uint32_t launch = 0;
  uint32_t rank = 0;
  auto operator<=>(const Label&) const = default;
  PSET_FIELDS(launch, rank)
};

// A hash of the kernel's boot id; 0 if unknown. No process outlives the boot that it attached
// under.
using BootId = Tagged<struct BootTag, uint32_t>;
// A spare can stand in only for a process of its own family, such as the ranks of one `mpirun`.
// Processes that name none are family 0.
using Family = Tagged<struct FamilyTag, uint32_t>;

struct Attach {
  static constexpr uint32_t kMostProcesses = UINT8_MAX;

  Label label;
  std::string contact;
  bool spare = false;
  ProcessId previous;  // when rejoining: leaves first, if it is still in the job
  BootId boot;         // the desk fills this in
  Family family;
  // So many more attaches, each with a request id and a rank one higher than the last. They have
  // no `previous`. Each takes effect at most once, however they are grouped.
  uint32_t followers = 0;
  std::vector<std::string> contacts;  // theirs, up to the last that has one
  [[nodiscard]] bool valid() const {
    return followers < kMostProcesses && contacts.size() <= followers;
  }
  PSET_FIELDS(label, contact, spare, previous, boot, family, followers, contacts)
};

// The author leaves.
struct Leave {
  // It has not been told of its rejoin, nor of any rank since. So spares may take its ranks.
  bool unaware = false;
  PSET_FIELDS(unaware)
};

enum class EditKind : uint8_t {
  kCreate,
  kDelete,
  kAdd,
  kRemove,
  kReplace,
  kUnion,
  kIntersection,
  kDifference
};

struct SetName {
  std::string name;
  Version version;
  auto operator<=>(const SetName&) const = default;
  PSET_FIELDS(name, version)
};

struct Edit {
  EditKind kind = EditKind::kCreate;
  SetName set;                   // with the version that it must have; 0 if it must not exist
  Runs members;                  // ids, or PSET_ANY_SPARE
  uint32_t rank = 0;             // for kReplace
  std::vector<SetName> parents;  // for the three combinations
  pset_repair repair = PSET_REPAIR_REPLACE;
  bool inherits_repair = false;  // from its first parent, in place of `repair`
  PSET_FIELDS(kind, set, members, rank, parents, repair, inherits_repair)
};

struct Publish {
  std::vector<Edit> edits;
  PSET_FIELDS(edits)
};

// Gives a set a new version with the same members, if it still has this one. It has no outcome:
// the asker waits for the version. Equal renewals merge on their way up.
struct Renew {
  SetName set;
  PSET_FIELDS(set)
};

struct End {
  int32_t status = 0;
  std::string reason;
  bool by_program = false;  // by pset_end, whose callers go on to write their results
  // An end by exits was judged at this epoch. It fails with PSET_CONFLICT at any other.
  std::optional<Epoch> only_at;
  // The coordinator has given this end to a job that has no process left: see plan_requeue().
  bool when_deserted = false;
  // An operator's order to a job that is already ending: its status is to wait for nothing more,
  // not even for the last flush.
  bool cuts_short = false;
  PSET_FIELDS(status, reason, by_program, only_at, when_deserted, cuts_short)
};

// What would be lost with a supervisor (see job_status.hpp), in rising order.
enum class Stake : uint8_t {
  kNone,
  kMembers,  // the work of its node's members, if it has any
  kRanks,    // work that spares can do again, until the job has ended
  kResults   // those of a process that has left the job, and so will not be replaced
};

// How a command that `pset task` ran has exited.
struct RankExit {
  Label label;
  int32_t status = 0;  // 128 + the signal, if one killed it
  Index last_read;     // if it came as a spare, and its daemon saw it die: the last entry it read
  Runs processes;      // the ids under which it has attached
  bool names_all = false;  // or else it had no daemon to ask, or is from before log format 7
  int32_t stopped_by = 0;  // the signal after which it exited with 0, without having left
  PSET_FIELDS(label, status, last_read, processes, names_all, stopped_by)
};

// A daemon's word for all of its node's supervisors. It may be repeated.
struct Supervision {
  Stake stake = Stake::kNone;
  bool died = false;  // one went without a report
  std::optional<End> loss;
  std::vector<RankExit> exits;
  Runs finished;              // the processes of tasks that have exited with 0
  bool only_flushes = false;  // the stake is only a launcher's part in the last flush
  bool only_serves = false;   // the job has ended, and the node's only ranks are those of services
  std::vector<std::string> lost_outputs;   // the declared worlds whose output the node has lost
  std::optional<std::string> folder_mark;  // see folder_votes.hpp
  std::optional<bool> fences;  // whether the node's launcher has a --fence-command, if one is there
  PSET_FIELDS(stake, died, loss, exits, finished, only_flushes, only_serves, lost_outputs,
              folder_mark, fences)
};

// Stops or resumes evictions for silence.
struct Hold {
  bool held = true;
  PSET_FIELDS(held)
};

// Committed entries may have been lost, so no name's next version may be one that they could hold.
struct VersionSkip {
  Version beyond;
  bool renews_runs = false;  // in the worlds' folders on disk; false before log format 9
  [[nodiscard]] bool valid() const { return beyond.value < uint64_t{1} << 62; }
  PSET_FIELDS(beyond, renews_runs)
};

// The commit for which a planned move has waited.
struct AfterCommit {
  SetName world;  // that made it
  bool in_memory = false;
  PSET_FIELDS(world, in_memory)
};

// Bars some nodes' spares and replaces their members in one epoch, or lifts the bar. Unless it is
// forced, it fails with PSET_CONFLICT if it would leave a rank vacant or a set empty.
struct Drain {
  NodeId node;
  bool drained = true;
  bool forced = false;
  Bitmap others;       // more nodes; it may hold `node` too
  std::string reason;  // only if pset itself drains or frees a suspect: see Swap
  // It fails with PSET_SUPERSEDED if that world is over, or the checkpoint would not fit the next.
  // In a job that declares worlds, only that world's members are replaced.
  std::optional<AfterCommit> after;
  std::vector<int64_t> crashes;  // as in Swap
  std::string crashes_of;        // their world's name; entries from before log format 8 lack it
  // `node` must be below kMaxNodes.
  [[nodiscard]] Bitmap nodes() const;
  PSET_FIELDS(node, drained, forced, others, reason, after, crashes, crashes_of)
};

// Keeps a value, such as the number of a complete checkpoint, for the meetings on this name at
// which no member has one. Anyone may ask. It fails with PSET_SUPERSEDED unless the version is
// current, and with PSET_CONFLICT if a greater value was kept for that version.
struct Keep {
  SetName set;
  int64_t value = PSET_NO_VALUE;
  PSET_FIELDS(set, value)
};

// A checkpoint in the launchers' memory. The number alone is no name: two worlds can both seal
// step 120, with different bytes.
struct CheckpointId {
  Version version;  // of the world that sealed it
  int64_t number = 0;
  auto operator<=>(const CheckpointId&) const = default;
  PSET_FIELDS(version, number)
};

// A launcher's word on such a checkpoint. It fails with PSET_SUPERSEDED unless `world` is current.
struct MemoryCheckpoint {
  // A dropped one was never committed. A lost one was, and `world` could not restore it.
  enum class Fate : uint8_t { kDropped, kCommitted, kLost };

  SetName world;
  CheckpointId id;
  uint32_t ranks = 0;
  Fate fate = Fate::kCommitted;
  std::string why;  // it was dropped or lost
  Index sealed_at;  // the log's last entry when rank 0 sealed it; if unknown, the commit's own

  // Whether it takes the other's place as its world's last. A repeated or late request does not.
  [[nodiscard]] bool follows(const std::optional<MemoryCheckpoint>& last) const {
    return fate != Fate::kDropped && (!last || std::tie(id, fate) > std::tie(last->id, last->fate));
  }
  PSET_FIELDS(world, id, ranks, fate, why, sealed_at)
};

// Where a node's launcher serves its copies of those checkpoints, whether or not it is in a world.
struct DeclareKeeper {
  Address address;
  NodeId node;  // the coordinator fills this in
  PSET_FIELDS(address, node)
};

// The word of an operator or a scheduler. The nodes' processes go in one epoch, ahead of all
// waiting requests but commits, and even while the job is held.
struct DeclareDead {
  Bitmap nodes;
  PSET_FIELDS(nodes)
};

// Tells one launcher's standard input from another's.
struct InputMark {
  uint64_t size = 0;
  uint64_t digest = 0;   // of its first bytes
  bool partial = false;  // it is a stream, and more may follow
  bool terminal = false;
  PSET_FIELDS(size, digest, partial, terminal)
};

// A launcher is about to give this input to rank 0. It fails with PSET_SUPERSEDED unless the
// world's version is current.
struct GiveInput {
  SetName world;
  InputMark mark;
  PSET_FIELDS(world, mark)
};

// A launcher's word that its ranks are gone, so that nobody need wait for its node's lease. It
// covers the entries after `after`, which made its world's version, up to `through`.
struct Surrender {
  Index after;
  Index through;
  NodeId node;  // the coordinator fills this in
  PSET_FIELDS(after, through, node)
};

// A launcher's word on the fence for these nodes, as of the entry `through`. A later entry may have
// ousted other ranks there.
struct NodesFenced {
  enum class How : uint8_t {
    kDone,      // --fence-command has succeeded
    kNeedless,  // the node's own launcher has found those ranks gone
    kBegun      // the command is about to run, so from now on only kDone counts
  };

  Bitmap nodes;
  Index through;
  How how = How::kDone;
  bool operator==(const NodesFenced&) const = default;
  [[nodiscard]] bool valid() const { return how <= How::kBegun; }
  PSET_FIELDS(nodes, through, how)
};

// How many slots the launcher of the request's node has, so that later nodes can number theirs.
struct DeclareSlots {
  uint32_t count = 0;
  PSET_FIELDS(count)
};

// How a launcher runs a program that is linked to the MPI library.
struct BlockTerms {
  std::string set;     // whose versions are the worlds
  bool keeps = false;  // checkpoints in memory
  PSET_FIELDS(set, keeps)
};

// A launcher is about to start its node's ranks, and its earlier ones are gone: see blocks.hpp.
struct Reserve {
  Run ranks;           // of its slots, in the layout
  std::string report;  // on the end of the earlier ones, for the other launchers
  BlockTerms terms;
  PSET_FIELDS(ranks, report, terms)
};

// Some rank made progress so long ago, not counting the time in which the sender's could not run.
struct ProgressSeen {
  Duration quiet{};
  bool first = false;  // of the world on rank 0's node, which ends a fault's outage in the report
  Duration paused{};   // that time
  [[nodiscard]] bool valid() const {
    return std::min(quiet, paused) >= Duration() &&
           std::max(quiet, paused) <= std::chrono::years(2);
  }
  PSET_FIELDS(quiet, first, paused)
};

// It fails with PSET_CONFLICT if progress has been logged since the sender looked.
struct HangSeen {
  uint64_t reports = 0;  // as in WorldState
  Duration limit{};
  PSET_FIELDS(reports, limit)
};

// The node's --on-hang commands have ended.
struct HangInspected {};

enum class RestartCause : uint8_t { kCommand, kRejection, kLostFiles };

struct RestartAsked {
  std::string reason;
  RestartCause cause = RestartCause::kCommand;
  PSET_FIELDS(reason, cause)
};

struct SignalAsked {
  int32_t signal = 0;
  std::string set;       // whose ranks get it
  Runs ranks;            // those, as the world's, in rising order; the coordinator fills this in
  uint64_t dropped = 0;  // in a WorldState: how many requests just before it are left out
  PSET_FIELDS(signal, set, ranks, dropped)
};

// The node's ranks have waited in MPI_Init for --init-limit.
struct InitAwaited {};

// No rank of the node runs any more. Only a launcher that has to wait for the others says so.
struct RanksEnded {
  enum class How : uint8_t {
    kUnfinished,  // the world must be run again
    kFinished,    // all have exited with 0
    kDispensable  // all have exited with 0, and the node's loss would cost nothing
  };

  How how = How::kUnfinished;
  // Entries from before log format 9 lack it, and their worlds outlive no version that has shrunk.
  uint32_t world_size = 0;
  [[nodiscard]] bool valid() const { return how <= How::kDispensable; }
  PSET_FIELDS(how, world_size)
};

// A launcher has seen a sign of its attempt's end: see end_signs.hpp. It may come late, or twice.
struct EndSign {
  enum class Kind : uint8_t {
    kWarned,        // the launcher has had a scheduler's warning
    kRequeueAsked,  // a rank has answered a signal or a warning with 75
    kSealAwaited,   // the node would end the attempt, but for a seal that is not yet committed
    kSealGivenUp,   // the node's ranks have not joined that seal, and write no files for it
    kGraceOver      // on a node that stays in the job, and wound down for one that leaves
  };

  Kind kind = Kind::kWarned;
  int32_t signal = 0;  // with kWarned
  auto operator<=>(const EndSign&) const = default;
  [[nodiscard]] bool valid() const { return kind <= Kind::kGraceOver; }
  PSET_FIELDS(kind, signal)
};

// A word to all launchers of a world: see world_state.hpp. It fails with PSET_SUPERSEDED unless
// that world is running.
struct WorldNote {
  SetName world;
  std::variant<ProgressSeen, HangSeen, HangInspected, RestartAsked, SignalAsked, InitAwaited,
               RanksEnded, SpeedNote, EndSign>
      what;
  NodeId node;  // the coordinator fills this in
  [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
  PSET_FIELDS(world, what, node)
};

// A launcher suspects its own node, and asks for its drain. A suspect is freed when the world has
// no other spare. It fails like a WorldNote, or with PSET_CONFLICT if the node must stay.
// In a job that declares worlds, one world's suspicion moves only that world: see WorldSwapped.
struct Swap {
  SetName world;
  std::string reason;
  // The packed endings that its launcher has counted. No other launcher may have seen them.
  std::vector<int64_t> crashes;
  bool of_node = false;  // the fault is the node's own, as when its health check has failed
  PSET_FIELDS(world, reason, crashes, of_node)
};

// Declares a world, and makes its set from spare slots. It fails with PSET_CONFLICT only if too few
// are spare, so such a request may be tried again.
struct StartWorld {
  WorldTerms terms;
  uint32_t ranks = 0;
  uint32_t leave_spares = 0;  // so many usable slots must stay spare
  PSET_FIELDS(terms, ranks, leave_spares)
};

// Ends a declared world, deletes its set and frees its slots. A launcher names the last version
// that has met, or gets PSET_SUPERSEDED, and may repeat itself. An operator names version 0, and
// gets PSET_CONFLICT if the world has ended already.
struct EndWorld {
  SetName world;
  End end;  // only its status and reason count
  PSET_FIELDS(world, end)
};

// Applied at most once. The sender may repeat it until it sees an Outcome with its id in the log,
// each time with `base` set to an index through which it has seen none. The coordinator ignores a
// request whose base is before an earlier term's outcome, or before its last kRememberedOutcomes.
struct Request {
  RequestId id;
  Index base;
  NodeId node;       // where it came from; the node fills this in
  ProcessId author;  // 0 for an attach, an observer or an operator
  std::variant<Attach, Leave, Publish, Renew, End, Hold, Drain, Keep, DeclareDead, GiveInput,
               Surrender, Supervision, DeclareSlots, Reserve, MemoryCheckpoint, WorldNote, Swap,
               DeclareKeeper, NodesFenced, FlushNote, StartWorld, EndWorld, VersionSkip>
      action;
  Epoch seen;  // with an End or a Supervision: the newest that its sender had been given
  PSET_FIELDS(id, base, node, author, action, seen)
};

constexpr size_t kRememberedOutcomes = 1U << 16;  // three full batches

// How many requests it stands for: one, and an attach's followers.
[[nodiscard]] uint32_t count_of(const Request& request);
// `count` of those, after the first `skipped`.
[[nodiscard]] Request part_of(Request request, uint32_t skipped, uint32_t count);
// Makes `next` a follower of `request`, if it can be one.
[[nodiscard]] bool add_follower(Request& request, const Request& next);

// Renewals and operators' words never wait behind the other two kinds, which are bulk.
enum class Urgency : uint8_t { kUrgent, kComingOrGoing, kChange };
[[nodiscard]] Urgency urgency_of(const Request& request);
// About the bytes that it takes in memory.
[[nodiscard]] size_t weight_of(const Request& request);

// Processes that have come to one meeting. Repeating or merging arrivals does no harm.
struct Arrival {
  SetName set;
  uint64_t meeting = 0;           // from 1
  Runs processes;                 // ids, in any order, maybe repeated
  int64_t value = PSET_NO_VALUE;  // the least of theirs
  // If they came on an Alarm: its entry. They count only for the version that this entry makes.
  Index foretold;
  bool informed = false;  // some of them had been given the version before they came
  int64_t order = 0;      // of `value`: see take_least()
  PSET_FIELDS(set, meeting, processes, value, foretold, informed, order)
};

// A meeting returns the least of the values that have the lowest order. Only launchers give an
// order, below 0: the cause of a world's end and its time don't both fit into a value.
template <class Least>
void take_least(Least& least, const Arrival& arrival) {
  if (std::tie(arrival.order, arrival.value) >= std::tie(least.order, least.value)) return;
  least.order = arrival.order;
  least.value = arrival.value;
}

enum class Cause : uint8_t {
  kCrashed,  // its daemon saw it die, or it did not reattach
  kFrozen,   // its heartbeat stopped
  kNodeSilent,
  kNodeRetired,
  kDrained,
  kLeft,
  kNeverCame,
  kRejoined,       // it left to come back as a spare, so its ranks are refilled
  kNodeDead,       // see DeclareDead
  kNodeRebooted,   // its daemon runs under another boot id
  kMissedMeeting,  // see Layout::meeting_limit
  kNeighbour,      // another rank of its block failed: see blocks.hpp
  kMissing         // it has not come back to a restarted daemon, which can't tell if it lives
};
constexpr Cause kLastCause = Cause::kMissing;

// A few words for a log, such as "node silent".
[[nodiscard]] std::string_view to_string(Cause cause);
// "ocean@7".
[[nodiscard]] std::string to_string(const SetName& set);

// A daemon's word on one of its own processes. It may be repeated.
struct Death {
  ProcessId process;
  Cause cause = Cause::kCrashed;
  PSET_FIELDS(process, cause)
};

// A meeting that has been open for a while, and whom it lacks.
struct StuckMeeting {
  SetName set;
  uint64_t meeting = 0;
  uint32_t missing_count = 0;
  Runs missing_ranks;  // the first few dozen runs, vacant ranks included
  // One without a set is no meeting: see planning/vigils.hpp.
  [[nodiscard]] bool is_standstill() const { return set.name.empty(); }
  PSET_FIELDS(set, meeting, missing_count, missing_ranks)
};

}  // namespace pset
