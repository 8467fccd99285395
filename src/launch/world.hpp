// One MPI world: the ranks of one version of a set, as one node sees them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "directory/request.hpp"

namespace pset::launch {

constexpr uint32_t kMaxWorldSize = 1U << 20;

struct LocalRank {
  uint32_t rank = 0;
  uint32_t slot = 0;
  std::vector<std::string> sets;  // that hold it, in byte order
  uint32_t program = 0;           // MPI_APPNUM
  PSET_FIELDS(rank, slot, sets, program)
};

struct World {
  SetName set;
  uint64_t stamp = 0;
  uint64_t restarts = 0;  // how many worlds came before
  std::optional<int64_t> checkpoint;
  // A digest of the members. Equal shapes mean that no slot was lost, added or moved.
  uint64_t shape = 0;
  std::vector<uint32_t> nodes;   // by rank; numbered from 0 in the order of their first ranks
  std::vector<LocalRank> local;  // in rank order
  PSET_FIELDS(set, stamp, restarts, checkpoint, shape, nodes, local)

  [[nodiscard]] uint32_t size() const { return nodes.size(); }
  // What MPI libraries call it. They name their shared memory after it.
  [[nodiscard]] std::string name() const { return fmt::format("pset-{:016x}", stamp); }
};

}  // namespace pset::launch
