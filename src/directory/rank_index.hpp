// Where each process is in one list.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "directory/id_table.hpp"
#include "directory/run_math.hpp"
#include "directory/run_tree.hpp"

namespace pset {

struct PlacedRun {
  Run run;
  uint32_t rank = 0;  // of its first slot

  [[nodiscard]] std::optional<uint32_t> rank_of(Slot slot) const {
    const std::optional<uint32_t> position = position_in(run, slot);
    return position ? std::optional(rank + *position) : std::nullopt;
  }
};

// Every OS process has its own, so its size follows the list's runs and not its ranks. It is built
// once scans have cost about as much as that will. Any number of threads may use it at once.
class RankIndex {
 public:
  // No process may be in the list twice.
  explicit RankIndex(RunTree list) : list_(std::move(list)) {}

  // Counts a scan if it does not.
  [[nodiscard]] bool pays() const;
  [[nodiscard]] std::optional<uint32_t> look_up(ProcessId process) const;

 private:
  // Runs that share a step and a residue can't interleave, so one search of them finds an id.
  using Key = std::tuple<uint32_t, uint32_t, Slot>;
  struct Entry {
    Key key;  // of its lowest slot
    PlacedRun placed;
  };

  [[nodiscard]] static Key key_of(Slot slot, uint32_t step) { return {step, slot % step, slot}; }
  // Whether a table of all ranks is the smaller.
  [[nodiscard]] bool is_irregular() const {
    return list_.size() * sizeof(uint32_t) <= list_.run_count() * sizeof(Entry);
  }
  void build() const;
  void add(const Run& run, uint32_t rank) const;

  RunTree list_;
  mutable std::atomic<uint32_t> scans_ = 0;
  mutable std::once_flag built_;
  mutable IdTable<uint32_t> ranks_;      // of an irregular list, each plus one
  mutable std::vector<Entry> entries_;   // of any other, in order of key
  mutable std::vector<uint32_t> steps_;  // that those have
};

}  // namespace pset
