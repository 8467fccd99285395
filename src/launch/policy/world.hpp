// One MPI world: the ranks of one version of a set, as one node sees them.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "directory/request.hpp"
#include "directory/view.hpp"
#include "launch/policy/rank_map.hpp"

namespace pset::launch {

constexpr uint32_t kMaxWorldSize = 1U << 20;

struct LocalRank {
  uint32_t rank = 0;
  uint32_t slot = 0;
  std::vector<std::string> sets;  // that hold it, in byte order
  uint32_t program = 0;           // MPI_APPNUM
  std::vector<uint32_t> cpus;     // that it is bound to, if it is
  PSET_FIELDS(rank, slot, sets, program, cpus)
};

// For ranks that are linked to the MPI library. Their world is declared large, and has no versions:
// all that a node knows of it is its own block of ranks.
struct DeclaredWorld {
  uint32_t size = 0;
  std::string dir;  // the daemon's
  PSET_FIELDS(size, dir)
};

struct World {
  SetName set;
  uint64_t stamp = 0;
  uint64_t restarts = 0;  // how many worlds came before
  std::optional<int64_t> checkpoint;
  // A digest of the list alone. The set's own also depends on how the list came about.
  uint64_t shape = 0;
  NodeMap nodes;
  std::vector<LocalRank> local;  // in rank order
  std::optional<DeclaredWorld> in_place;
  bool long_pmi_lines = false;     // its ranks can read them
  std::optional<Address> root;     // of rank 0's daemon
  std::vector<std::string> hosts;  // the nodes' names, in their order; none if unknown
  PSET_FIELDS(set, stamp, restarts, checkpoint, shape, nodes, local, in_place, long_pmi_lines, root,
              hosts)

  // The launcher's helpers get none of these.
  NodeId self;                        // this node
  std::vector<uint32_t> ips;          // of those nodes' daemons
  View view;                          // at its meeting
  std::function<View()> latest_view;  // for any thread
  uint32_t root_port = 0;             // as in the log's Met
  bool follows_answer = false;        // the ranks ended the last attempt themselves, with no loss
  bool is_last_chance = false;        // see Crashes::is_last_chance()

  [[nodiscard]] uint32_t size() const { return in_place ? in_place->size : nodes.size(); }
  [[nodiscard]] bool is_local(uint32_t rank) const {
    return std::ranges::binary_search(local, rank, {}, &LocalRank::rank);
  }
  // In place, these know only our own node.
  [[nodiscard]] uint32_t node_of(uint32_t rank) const { return in_place ? 0 : nodes.node_of(rank); }
  [[nodiscard]] std::vector<uint32_t> ranks_by_node() const {
    if (in_place) return {static_cast<uint32_t>(local.size())};
    return nodes.ranks_by_node();
  }
  // What MPI libraries call it. They name their shared memory after it.
  [[nodiscard]] std::string name() const { return fmt::format("pset-{:016x}", stamp); }
};

}  // namespace pset::launch
