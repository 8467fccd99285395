// The status of a job under `pset run` whose program has not ended it.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "directory/layout.hpp"

namespace pset::cli {

struct RankExit {
  int status = 0;
  Duration time{};  // when it was seen, by the clock of the log's entries
};
// By rank in the layout, for those that have exited.
using ExitStatuses = std::map<uint32_t, RankExit>;

// Whether the log shows each of these ranks in the layout as an idle spare.
[[nodiscard]] bool are_spares(const std::filesystem::path& state, const Layout& layout,
                              const std::set<uint32_t>& ranks);

// Whether every rank of every set that can't shrink was finished, by the process that it was
// launched as or by a spare in its place; and, without such ranks, whether any process finished.
// One that has left the job but is still `running` has not.
[[nodiscard]] bool has_succeeded(const std::filesystem::path& state, const Layout& layout,
                                 const ExitStatuses& exits, const std::set<uint32_t>& running);

}  // namespace pset::cli
