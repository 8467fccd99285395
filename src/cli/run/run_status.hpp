// The status of a job whose program has not ended it, by how its tasks exited.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "directory/layout.hpp"
#include "directory/request.hpp"

namespace pset::cli {

// The reasons of such an end.
constexpr const char* kAllHaveExited = "every process has exited";
constexpr const char* kOnlySparesAreLeft = "only idle spares are left";

[[nodiscard]] inline bool is_by_exits(const End& end) {
  return !end.by_program && (end.reason == kAllHaveExited || end.reason == kOnlySparesAreLeft);
}

// Whether the log shows each of these ranks in the layout as an idle spare.
[[nodiscard]] bool are_spares(const std::filesystem::path& state, const Layout& layout,
                              const std::set<uint32_t>& ranks);

// 0 if some task exited with 0, and every rank of every set that can't shrink was finished, by the
// process that it was launched as or by a spare in its place. One that has left the job but is
// still `running` has not. Otherwise the first failure among `exits`, or 1.
[[nodiscard]] int status_by_exits(const std::filesystem::path& state, const Layout& layout,
                                  const std::vector<RankExit>& exits,
                                  const std::set<uint32_t>& running);

struct LoggedExits {
  int status = 1;
  bool ends_in_node_loss = false;  // the last process to go went with its node
};
// The same for the exits that `pset task` has logged, if there are any.
[[nodiscard]] std::optional<LoggedExits> judge_logged_exits(const std::filesystem::path& dir);

}  // namespace pset::cli
