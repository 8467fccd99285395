// What the harness tells its machine's agents, and what it hears back. Times are nanoseconds on
// this machine's monotonic clock.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pset::bench {

enum class Role {
  kNode,    // stands for one node's ranks
  kAuthor,  // publishes
  kVictim,  // pset only: a member with an OS process of its own, until it is killed
  kSpare,   // pset only: attaches just before the victim with its number is killed
};

// One OS process.
struct Part {
  Role role = Role::kNode;
  uint32_t number = 0;    // a node's, from 0; of the others in their role, from 1
  std::string directory;  // of its pset daemon
};

struct Endpoint {
  std::string ip;
  uint16_t port = 0;
};

struct Setup {
  std::string system;  // pset, etcd or zookeeper
  uint32_t nodes = 0;  // on all machines
  uint32_t ranks = 0;  // on each node
  std::vector<Endpoint> servers;
  std::vector<Part> parts;  // on this machine
};

enum class Action { kPrepare, kPublish, kRebuild, kLatest };

constexpr int64_t kNobody = -1;

struct Step {
  Action action = Action::kPrepare;
  int64_t start = 0;
  uint32_t news = 0;         // the newest publication's number, this step's included
  uint32_t crash = 0;        // likewise, the newest crash's
  uint32_t readers = 1;      // on each node
  uint32_t author = 1;       // which one acts
  uint32_t leader = 0;       // a server's number, or for pset a node's
  bool silence = false;      // the leader is stopped at the start
  int32_t leader_pid = 0;    // if so, and if it runs on this machine
  int64_t absent = kNobody;  // a node that goes silent with it
};

struct Outcome {
  int64_t began = 0;     // when the publish, kill or stop was made, if on this machine
  int64_t finished = 0;  // when the slowest agent had its answer, if any had one
  uint64_t digest = 0;   // of that answer, which is the same for all
  uint32_t late = 0;     // agents that learned of the step only after its start
};

}  // namespace pset::bench
