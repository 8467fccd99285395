// What the Machine deals in, and what it asks its runner to do.
#pragma once

#include <map>
#include <variant>

#include "directory/request.hpp"

namespace pset::keep {

// It grows with each failure.
[[nodiscard]] constexpr Duration retry_pause(uint32_t failures, Duration longest) {
  return std::min<Duration>(failures * std::chrono::milliseconds(200), longest);
}

using Checksum = uint64_t;

// One rank's files of one checkpoint.
struct Part {
  CheckpointId id;
  uint32_t rank = 0;
  auto operator<=>(const Part&) const = default;
  PSET_FIELDS(id, rank)
};

// What a node has in memory. A part has no checksum until it has been read once.
using Holdings = std::map<Part, std::optional<Checksum>>;

// A launcher that the log knows of.
struct Peer {
  Address address;
  bool live = false;  // it has a slot or a rank in the job
};

// From a child it is a report, and from the parent a verdict.
struct Message {
  Version world;
  uint64_t round = 0;
  CheckpointId id;      // in a roll call, the highest that can't be committed
  std::string failure;  // empty if every rank has both copies
  bool misfit = false;  // some rank has changed its sets between its start and its seal
  PSET_FIELDS(world, round, id, failure, misfit)
};

// ---- Effects. Some name the event that answers them. ----

struct Give {  // to the world's next fence: gathered()
  std::string bytes;
};
struct Verify {  // verified()
  Part part;
};
struct Fetch {  // received() if it works, and then transferred()
  Part part;
  Address from;
};
struct Survey {};  // surveyed(), once this node is in touch
struct Ask {       // for the ranks whose parts it has: answered()
  Address peer;
  CheckpointId id;
};
struct GiveWay {  // to a spare, if there is one
  std::string why;
};
struct Copy {  // transferred()
  Part part;
  std::optional<Address> to;  // none if the world has only this node: see SpareBuddy
  // Our last, for the receiver to learn() first: it may still hold what that frees.
  std::optional<Message> verdict;
  bool prefers_spare = false;  // in another rack, since the whole world is in ours
  bool is_repair = false;      // the ranks run, and the part is of the committed checkpoint
};
struct Record {  // in the log: recorded()
  MemoryCheckpoint checkpoint;
};
struct Send {
  Address to;
  Message message;
};
struct Drop {
  Part part;
};
struct StartRanks {
  std::optional<CheckpointId> last;
};
struct Seal {  // the rank's files become this part, and its call returns
  Part part;
};
struct Skip {  // they are thrown away, and its call says so
  Part part;
};
struct Committed {
  CheckpointId id;
};
struct Say {
  std::string text;
};

using Effect = std::variant<Give, Verify, Fetch, Survey, Ask, GiveWay, Copy, Record, Send, Drop,
                            StartRanks, Seal, Skip, Committed, Say>;

}  // namespace pset::keep
