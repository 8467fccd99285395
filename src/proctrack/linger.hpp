// The rule for what ranks leave running: it has --linger to finish, and is then killed and named.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "os/procfs.hpp"

namespace pset::launch {

constexpr Duration kDefaultLinger = std::chrono::seconds(60);

// The living among `processes` that are of those sessions, and so have not detached from them.
[[nodiscard]] Processes living_in(Processes processes, const std::set<pid_t>& sessions);

class Leftovers {
 public:
  // Each is empty, or a line for the user.
  struct Step {
    std::string notice;
    std::string loss;  // the job must not end with 0
  };

  explicit Leftovers(Duration linger) : linger_(linger) {}

  // Call it with what is still `left`, `elapsed` after the last call, until nothing is.
  [[nodiscard]] Step wait_for(const std::vector<pid_t>& left, Duration elapsed);
  [[nodiscard]] bool has_killed() const { return killed_; }

 private:
  Duration linger_;
  Duration waited_{};
  bool told_ = false;
  bool killed_ = false;
};

}  // namespace pset::launch
