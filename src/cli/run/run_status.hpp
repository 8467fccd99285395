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
// Why it is put off.
constexpr const char* kWaitingForMembers = "waiting for the members that are still at work to exit";

[[nodiscard]] inline bool is_by_exits(const End& end) {
  return !end.by_program && (end.reason == kAllHaveExited || end.reason == kOnlySparesAreLeft);
}

// Whether the log shows each of these ranks in the layout as an idle spare.
[[nodiscard]] bool are_spares(const std::filesystem::path& state, const Layout& layout,
                              const std::set<uint32_t>& ranks);

// See places.hpp.
struct ExitVerdict {
  int status = 1;
  bool is_early = false;  // a member works, or an exit that may yet mend the status is to come
  bool can_go_on = false;
  bool is_blocked = false;  // no exit is to come, and every worker waits for a vacant rank
  bool has_exits = false;
  bool has_writers = false;        // a task goes on after its program has succeeded
  bool ends_in_node_loss = false;  // the last process to go went with its node
  std::optional<Epoch> epoch;
  Time judge_again_at;  // a long log takes long to read

  [[nodiscard]] End end(const char* reason) const {
    return {.status = status, .reason = reason, .only_at = epoch};
  }
};

// By the exits that `pset task` has logged. It throws if the log can't tell.
[[nodiscard]] ExitVerdict judge_logged_exits(const std::filesystem::path& dir);
// Whether the log shows that every rank's task has exited with 0, and that none had had a signal.
// It needs no daemon.
[[nodiscard]] bool have_tasks_finished(const std::filesystem::path& dir);
// By those of `pset run` too, whose other ranks are `running`. If the log can't tell, every exit
// counts.
[[nodiscard]] ExitVerdict judge_exits(const std::filesystem::path& state, const Layout& layout,
                                      const std::vector<RankExit>& exits,
                                      const std::set<uint32_t>& running);

}  // namespace pset::cli
