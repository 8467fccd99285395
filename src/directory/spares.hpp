// Which spare to use next.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "directory/directory.hpp"
#include "directory/id_set.hpp"

namespace pset {

// Hands out the spares for one change, each once. Lower ids go first, which keeps lists regular.
// Those on late or flapping nodes go last, and those on drained nodes never.
class SparePicker {
 public:
  // `pool` holds every spare, and may hold former ones, which this removes.
  SparePicker(std::vector<ProcessId>& pool, const Directory& directory, const Bitmap& late,
              Duration wall_time)
      : pool_(pool), directory_(directory), late_(late), wall_time_(wall_time) {}

  // The best spare left, of `launch` if one is given.
  [[nodiscard]] std::optional<ProcessId> take(std::optional<uint32_t> launch);
  // Takes a given spare. False if it has been taken.
  bool reserve(ProcessId spare) { return taken_.insert(spare); }

 private:
  [[nodiscard]] std::vector<ProcessId> worst_first(std::optional<uint32_t> launch);

  std::vector<ProcessId>& pool_;
  const Directory& directory_;
  const Bitmap& late_;
  Duration wall_time_;
  std::map<std::optional<uint32_t>, std::vector<ProcessId>> stacks_;  // each made when first needed
  IdSet taken_;
};

}  // namespace pset
