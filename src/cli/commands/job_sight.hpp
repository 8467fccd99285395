// What `pset wait` sees of a job at one look.
#pragma once

#include <optional>
#include <string>

#include "local/admin.hpp"

namespace pset::cli {

constexpr Duration kWaitInterval = std::chrono::milliseconds(250);
// A look that takes longer has been paused itself, and the rest counts against nobody.
constexpr Duration kLongestLook = std::chrono::seconds(1);

// Why the job can't go on, as far as a daemon here can tell.
struct Stall {
  std::string what;  // empty if it can
  Hindrance hindrance = Hindrance::kNone;
  Duration doubt{};      // for so long the daemon may be mistaken
  bool is_over = false;  // every member has left, and every supervisor has reported
};

// What one look at the job shows.
struct Sight {
  std::optional<End> end;
  std::optional<Error> lost;  // why no daemon is left, not even a paused one
  Stall stall;
  bool is_searching = false;  // a daemon may yet show
};

// The final status waits for every rank, so a rank's own script gets the provisional one.
[[nodiscard]] std::optional<End> end_in(const admin::Status& status);
[[nodiscard]] Stall stall_in(const admin::Status& status);

}  // namespace pset::cli
