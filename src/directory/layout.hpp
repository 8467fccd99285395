// The first sets of a job, named by rank in launch 0.
#pragma once

#include <string>
#include <vector>

#include "base/runs.hpp"

namespace pset {

struct LayoutSet {
  std::string name;
  Runs ranks;                        // empty for a union
  std::vector<std::string> parents;  // a union's, each listed before it
  pset_repair repair = PSET_REPAIR_REPLACE;
  PSET_FIELDS(name, ranks, parents, repair)
};

// The first process to attach as rank r gets the id r + 1, so these sets stay a few runs long.
struct Layout {
  std::vector<LayoutSet> sets;
  Runs spares;  // ranks in no set that wait as spares, as do all ranks above the highest named
  Duration startup_limit = std::chrono::seconds(60);  // then ranks that never came are replaced
  PSET_FIELDS(sets, spares, startup_limit)
};

// Names the first thing wrong with it.
[[nodiscard]] Result<> check_layout(const Layout& layout);
[[nodiscard]] Result<> check_name(std::string_view name);

}  // namespace pset
