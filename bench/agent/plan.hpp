// What the harness tells its machine's agents, and what it hears back. Times are nanoseconds on
// this machine's monotonic clock.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pset::bench {

enum class Role {
  kNode,    // stands for one node's ranks, or for one of them
  kAuthor,  // publishes
  kReader,  // asks for the latest state at random times, whatever the step
  kVictim,  // a member, or a peer's client with a lease, until it is killed
  kSpare,   // pset only: takes the ranks of the fault with its number
};

// One OS process.
struct Part {
  Role role = Role::kNode;
  uint32_t number = 0;  // an author's, or the fault's that it is there for, from 1
  uint32_t node = 0;
  std::string directory;  // the node's
  uint32_t first_rank = 0;
  uint32_t ranks = 1;
};

struct Endpoint {
  std::string ip;
  uint16_t port = 0;
};

struct Setup {
  std::string system;        // pset, floor, etcd or zookeeper
  uint32_t nodes = 0;        // on all machines
  uint32_t ranks = 0;        // on each node
  uint32_t reads_per_s = 0;  // by all readers
  std::vector<Endpoint> servers;
};

// Of a node's OS processes, only this one reads and watches.
inline bool speaks_for_node(const Setup& setup, const Part& part) {
  return part.role == Role::kNode && part.first_rank % setup.ranks == 0;
}

enum class Action { kPrepare, kPublish, kRebuild, kLatest };

constexpr int64_t kNobody = -1;

struct Step {
  Action action = Action::kPrepare;
  int64_t start = 0;
  uint32_t news = 0;         // the newest publication's number, this step's included
  uint32_t crash = 0;        // likewise, the newest fault's
  uint32_t dead_rank = 0;    // one that the fault hits
  uint32_t readers = 1;      // on each node
  uint32_t author = 1;       // which one acts
  uint32_t leader = 0;       // a server's number, or for pset a node's
  bool silence = false;      // the leader is stopped at the start
  bool awaits_view = false;  // pset's processes sleep in pset_wait, not on their descriptor
  bool leased = false;       // a peer must notice the fault by itself
  int32_t server_pid = 0;    // of that leader or the lost node's daemon, if it runs on this machine
  int64_t absent = kNobody;  // a node that goes silent with the leader
  int64_t lost = kNobody;    // a node that is killed whole
};

struct Outcome {
  int64_t began = 0;     // when the publish, kill or stop was made, if on this machine
  int64_t finished = 0;  // when the slowest agent had its answer, if any had one
  uint64_t digest = 0;   // of that answer, which is the same for all
  uint32_t late = 0;     // agents that learned of the step only after its start
  uint32_t reads = 0;    // that readers have had answered, in all steps so far
};

}  // namespace pset::bench
