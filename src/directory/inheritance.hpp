// What is left to do of a layout, given the worlds that it inherits from earlier runs.
#pragma once

#include "directory/layout.hpp"

namespace pset {

// The layout's entry for that world; null if no earlier run had it.
[[nodiscard]] const InheritedWorld* find_inherited(const Layout& layout, std::string_view name);

// The layout as the job carries it out. Finished worlds are only listed as such, and their ranks
// leave every set and are spares. Each unfinished world from `pset start` is declared on the lowest
// ranks that no set has. Stored logs are replayed through this, so its choices must not change.
[[nodiscard]] Layout remaining_layout(const Layout& whole);

}  // namespace pset
