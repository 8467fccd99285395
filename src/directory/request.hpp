// What processes and operators ask of the coordinator.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "base/runs.hpp"

namespace pset {

struct Label {
  uint32_t launch = 0;
  uint32_t rank = 0;
  auto operator<=>(const Label&) const = default;
  PSET_FIELDS(launch, rank)
};

struct Attach {
  Label label;
  std::string contact;
  bool spare = false;
  ProcessId previous;  // when rejoining: leaves first, if it is still in the job
  PSET_FIELDS(label, contact, spare, previous)
};

// The author leaves.
struct Leave {};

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
  PSET_FIELDS(kind, set, members, rank, parents, repair)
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
  PSET_FIELDS(status, reason)
};

// Stops or resumes evictions for silence.
struct Hold {
  bool held = true;
  PSET_FIELDS(held)
};

// Bars a node's spares and replaces its members, or lifts the bar.
struct Drain {
  NodeId node;
  bool drained = true;
  PSET_FIELDS(node, drained)
};

// Applied at most once. The sender repeats it until it sees an Outcome with its id in the log, each
// time with `base` set to an index through which it has seen none. The coordinator remembers recent
// ids, and ignores a request whose base is older than its memory.
struct Request {
  RequestId id;
  Index base;
  NodeId node;       // where it came from; the node fills this in
  ProcessId author;  // 0 for an attach, an observer or an operator
  std::variant<Attach, Leave, Publish, Renew, End, Hold, Drain> action;
  PSET_FIELDS(id, base, node, author, action)
};

// Processes that have come to one meeting. Repeating or merging arrivals does no harm.
struct Arrival {
  SetName set;
  uint64_t meeting = 0;           // from 1
  Runs processes;                 // ids, in any order, maybe repeated
  int64_t value = PSET_NO_VALUE;  // the least of theirs
  PSET_FIELDS(set, meeting, processes, value)
};

enum class Cause : uint8_t {
  kCrashed,  // its daemon saw it die, or it did not reattach
  kFrozen,   // its heartbeat stopped
  kNodeSilent,
  kNodeRetired,
  kDrained,
  kLeft,
  kNeverCame,
  kRejoined  // it left to come back as a spare, so its ranks are refilled
};

// A few words for a log, such as "node silent".
[[nodiscard]] std::string_view to_string(Cause cause);
// "ocean@7".
[[nodiscard]] std::string to_string(const SetName& set);

// A daemon's word on one of its own processes, repeated until the log shows it.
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
  PSET_FIELDS(set, meeting, missing_count, missing_ranks)
};

}  // namespace pset
