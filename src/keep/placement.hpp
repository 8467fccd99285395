// Where a world's checkpoints go, and where its last one is. Every node works it out from the same
// inventories, so all agree.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "directory/request.hpp"

namespace pset::keep {

constexpr size_t kFanout = 16;

// What one node tells all others at a world's start.
struct Inventory {
  Address address;  // at which it takes copies
  std::string rack;
  Runs ranks;                            // that it runs, rising
  std::optional<MemoryCheckpoint> last;  // as its daemon has it
  Runs held;                             // the ranks of `last` of which it has a sound copy
  uint32_t slots = 0;
  [[nodiscard]] bool valid() const { return !ranks.empty(); }
  PSET_FIELDS(address, rack, ranks, last, held, slots)
};

struct Placement {
  // The tree along which checkpoints are committed. Its root has rank 0.
  std::optional<Address> parent;
  std::vector<Address> children;

  // The buddy of each of our ranks, as in buddies.hpp. In a world of one node there is none.
  std::map<uint32_t, Address> buddies;
  std::set<uint32_t> guests;    // the ranks whose buddy we are
  bool is_in_one_rack = false;  // the world is, so that buddies are only the second choice

  std::optional<MemoryCheckpoint> last;  // to restore
  std::string loss;                      // why it can't be, whoever has it
  std::set<Address> members;             // the world's nodes, if it can
  // For each of our ranks, the other nodes that have its part of `last`.
  std::map<uint32_t, std::vector<Address>> holders;
};

// `ranks` are our own, rising, and one of `nodes` must have them. `size` is the world's.
[[nodiscard]] Placement place(std::vector<Inventory> nodes, const std::vector<uint32_t>& ranks,
                              uint32_t size);

}  // namespace pset::keep
