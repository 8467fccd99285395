// `pset init --after`: a job that is run again leaves out the worlds that have finished.
#pragma once

#include <filesystem>

#include "directory/layout.hpp"
#include "directory/request.hpp"

namespace pset::cli {

// Those that the log in `dir` shows to have ended with 0, but no service.
[[nodiscard]] std::vector<FinishedWorld> finished_worlds_in(const std::filesystem::path& dir);
// Takes them and their sets out of the layout, and lists them as finished. Their ranks become
// spares.
void leave_out(Layout& layout, const std::vector<FinishedWorld>& finished);
// The end of a job for which that has left nothing to do.
[[nodiscard]] std::optional<End> end_at_once(const Layout& layout);

}  // namespace pset::cli
