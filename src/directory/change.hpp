// What a committed entry does. The coordinator has made every choice already, so applying a change
// costs in proportion to its size, and a stored log means the same under any later repair policy.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runs.hpp"
#include "directory/attached.hpp"
#include "directory/job_status.hpp"
#include "directory/layout.hpp"
#include "directory/request.hpp"

namespace pset {

struct Departed {
  Runs processes;
  Cause cause = Cause::kCrashed;
  // Which of `some` it names. This costs in proportion to its runs, not to its processes.
  [[nodiscard]] std::vector<ProcessId> among(const std::set<ProcessId>& some) const;
  PSET_FIELDS(processes, cause)
};

// A spare stops being one.
struct Enlisted {
  ProcessId spare;
  ProcessId predecessor;   // whose ranks it takes; 0 if a publish placed it
  uint32_t followers = 0;  // so many more pairs, each with both ids one higher than the last
  [[nodiscard]] bool valid() const { return followers < kMaxProcesses; }
  PSET_FIELDS(spare, predecessor, followers)
};

// Adds a pair at the end, as a follower if it can.
void append(std::vector<Enlisted>& enlisted, ProcessId spare, ProcessId predecessor);

// At `rank`, takes out `removed` members and puts in `inserted`, which are slots (see slot.hpp).
struct Splice {
  uint32_t rank = 0;
  uint32_t removed = 0;
  Runs inserted;
  PSET_FIELDS(rank, removed, inserted)
};

// Part of a version's list, said again for those who read history (see history.hpp).
struct Excerpt {
  uint32_t rank = 0;  // where it begins
  Runs slots;
  uint32_t list_size = 0;
  PSET_FIELDS(rank, slots, list_size)
};

// One new version of one set. Deleting a set uses up no version.
struct SetChange {
  SetName set;
  bool deleted = false;
  bool whole = false;           // the splices start from an empty list, not the previous version
  std::vector<Splice> splices;  // applied in order
  uint64_t digest = 0;          // of the resulting list
  Index previous;               // the entry that made the version before
  pset_repair repair = PSET_REPAIR_REPLACE;
  std::vector<std::string> parents;  // a union's; given only with a whole list or a first excerpt
  Epoch epoch;                       // that this version belongs to
  std::optional<Excerpt> excerpt;
  [[nodiscard]] bool is_first() const { return previous == Index(); }
  PSET_FIELDS(set, deleted, whole, splices, digest, previous, repair, parents, epoch, excerpt)
};

// Every member arrived. The meeting's view is the one at this point of the log.
struct Met {
  SetName set;
  uint64_t meeting = 0;
  int64_t value = PSET_NO_VALUE;     // the least given, or else Directory::kept_value()
  std::optional<int64_t> committed;  // Directory::committed_value()
  bool offered = false;              // a member came by a standing offer, and so may not know of it
  uint32_t root_port = 0;  // for a declared world's rank 0; no other world on its node has it
  PSET_FIELDS(set, meeting, value, committed, offered, root_port)
};

// What a Reserve is granted.
struct Block {
  NodeId node;
  Runs numbers;  // rising
  std::string report;
  BlockTerms terms;
  PSET_FIELDS(node, numbers, report, terms)
};

struct Outcome {
  RequestId request;
  pset_status status = PSET_OK;
  std::string message;
  std::optional<Block> block;
  PSET_FIELDS(request, status, message, block)
};

// Processes that attach in the same change, and have this in common.
template <class Value>
struct Shared {
  Value value;
  Runs processes;
  PSET_FIELDS(value, processes)
};

// The values of the names that this change deletes stay. Entries from before log format 5 lack it.
struct ValuesStay {};

// A set has lost its last members.
struct Emptied {
  std::string name;
  std::optional<Family> family;  // if they had one in common
  bool lost = false;             // one failed or was put out; they did not all leave or make way
  bool unused = false;           // rather, it has had none, though its version is not the first
  PSET_FIELDS(name, family, lost, unused)
};

// Sets that have had members are deleted, or the job goes on without those that were. Entries of
// earlier releases don't tell.
struct Disbanded {
  bool lost = false;  // one of them lacked a process that had failed or was put out
  // It covers all deletions since the job last went on. Older marks tell only of their own.
  bool summed = false;
  PSET_FIELDS(lost, summed)
};

// The entry takes launchers' slots on these nodes out of a set, and their ranks may still run.
struct Ousted {
  Bitmap nodes;
  Duration lease_left{};  // with its margin, when the entry was made
  // Those of them that must surrender or be fenced. Before log format 9 it is missing, for all.
  std::optional<Bitmap> to_fence;
  [[nodiscard]] bool valid() const {
    return lease_left >= Duration() && lease_left <= std::chrono::years(1);
  }
  PSET_FIELDS(nodes, lease_left, to_fence)
};

// The waits of all earlier Ousted have ended, which may be sooner than they said. For readers.
struct LeasesOver {};

// See DeclareSlots.
struct NodeSlots {
  NodeId node;
  uint32_t count = 0;
  PSET_FIELDS(node, count)
};

// One of many commits in a change: see commit_rows.hpp.
struct CommitRow {
  Keep kept;
  ProcessId author;
  std::optional<NodeId> origin;
  PSET_FIELDS(kept, author, origin)
};

// A Swap has moved one world off a node, whose slots become spares for the other worlds.
struct WorldSwapped {
  std::string world;
  NodeId node;
  std::string reason;
  std::vector<int64_t> crashes;
  [[nodiscard]] bool valid() const { return node.value < kMaxNodes; }
  PSET_FIELDS(world, node, reason, crashes)
};

// Its parts take effect together. It is a new epoch if it has any `sets`.
struct Change {
  std::optional<Layout> layout;  // in the job's first entry
  Attachments attached;
  std::vector<Departed> departed;
  std::vector<SetChange> sets;
  std::vector<Met> met;
  std::vector<Outcome> outcomes;
  std::optional<End> end;
  std::optional<Hold> hold;
  std::optional<Drain> drain;
  ProcessId author;  // of a publish or a renewal
  std::vector<Enlisted> enlisted;
  std::optional<Keep> kept;
  std::vector<Shared<BootId>> boots;
  std::vector<Shared<Family>> families;
  std::optional<NodeId> origin;  // of the request that it carries out, if no process made that
  std::optional<ValuesStay> values_stay;
  std::vector<Emptied> emptied;
  std::optional<Duration> delay;  // after its entry's time, if the entry waited for it; for readers
  std::optional<Disbanded> disbanded;
  std::optional<InputMark> input;  // that a launched world's rank 0 is given
  Runs released;                   // launchers' slots that become spares again
  std::optional<Ousted> ousted;    // in the entry's first change
  std::optional<Surrender> surrendered;
  std::optional<StatusChange> status;
  std::vector<NodeSlots> slots;
  std::optional<MemoryCheckpoint> in_memory;
  std::optional<WorldNote> note;
  std::vector<DeclareKeeper> keepers;
  Runs latecomers;                  // spares that have attached as ranks which had been given up on
  std::optional<VersionSkip> skip;  // in a change that has no `sets`
  std::optional<LeasesOver> leases_over;
  std::vector<CommitRow> commits;  // in place of `kept`, each with the outcome at its position
  std::vector<NodesFenced> fenced;
  std::optional<FlushNote> flush;
  std::vector<WorldTerms> worlds_started;  // but not the layout's
  std::vector<EndWorld> worlds_ended;
  std::string input_of;  // the world that gets `input`; entries from before log format 8 lack it
  std::optional<WorldSwapped> swapped;
  PSET_FIELDS(layout, attached, departed, sets, met, outcomes, end, hold, drain, author, enlisted,
              kept, boots, families, origin, values_stay, emptied, delay, disbanded, input,
              released, ousted, surrendered, status, slots, in_memory, note, keepers, latecomers,
              skip, leases_over, commits, fenced, flush, worlds_started, worlds_ended, input_of,
              swapped)
};

// The job's final status, if this change gives it.
[[nodiscard]] std::optional<End> conclusion_in(const Change& change);

// The directory's part of one log entry. Empty bytes decode to an empty batch.
struct Batch {
  std::vector<Change> changes;
  PSET_FIELDS(changes)
};

}  // namespace pset
