// One component's field, split over its ranks, and how cells travel between components.
#pragma once

#include <optional>
#include <pset.hpp>
#include <span>
#include <string>
#include <vector>

#include "communicator.hpp"

namespace tidewater {

// Bands of latitude, from pole to pole. All components use this grid, each with its own split.
inline constexpr int64_t kCells = 4096;

struct Cells {
  int64_t begin = 0;
  int64_t end = 0;
  size_t size() const { return end > begin ? end - begin : 0; }
};

// Every process describes every component, but has cells only of those that it is a member of.
struct Component {
  Component(const pset::Result& meeting, const std::string& set_name, uint32_t process);

  // A rank's cells, with `halo` more on each side where the grid has them.
  Cells cells_of(uint32_t rank, int64_t halo = 0) const;
  // This process's; none if it is not a member.
  Cells cells(int64_t halo = 0) const { return rank ? cells_of(*rank, halo) : Cells{}; }

  std::string name;
  std::optional<uint32_t> rank;
  std::vector<uint32_t> peers;  // for each rank here, its rank in the communicator
  std::vector<double> field;    // one value for each of cells()
};

// Called by all processes in the same order. Takes `values` for from.cells(), and returns those for
// to.cells(halo).
std::vector<double> redistribute(Communicator& communicator, const Component& from,
                                 std::span<const double> values, const Component& to,
                                 int64_t halo = 0);

}  // namespace tidewater
