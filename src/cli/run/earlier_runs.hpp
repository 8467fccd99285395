// `pset init --after`: a job that is run again inherits the worlds of its earlier runs.
#pragma once

#include <string>
#include <vector>

#include "directory/layout.hpp"
#include "directory/request.hpp"

namespace pset::cli {

// Fills in Layout::inherited from the logs in those folders, which are in the order of their runs.
// It refuses a layout that contradicts them, and a last log that can't tell what has finished.
void inherit_worlds(Layout& layout, const std::vector<std::string>& dirs);
// The end of a job for which that has left nothing to do.
[[nodiscard]] std::optional<End> end_at_once(const Layout& layout);

}  // namespace pset::cli
