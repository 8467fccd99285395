// Why each MPI world ended. A rank is no member, so the log has no verdict on it. But launchers are
// known by their family, and the value of their next meeting is the cause that they agreed on.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "directory/directory.hpp"
#include "launch/policy/exit_cause.hpp"

namespace pset::cli {

struct WorldEnd {
  SetName world;
  launch::Ending cause;
  std::optional<NodeId> node;  // of the rank that failed, if one did
  std::string why;
  Duration time{};  // of the first version after the world's
};

// Empty for one that only launchers need.
[[nodiscard]] std::string explain_note(const WorldNote& note);
// Empty if it neither starts nor ends a declared world.
[[nodiscard]] std::string explain_worlds(const Change& change);
// Whether launchers end their declared world in it.
[[nodiscard]] bool is_by_launchers(const Change& change);
[[nodiscard]] bool is_first_progress(const WorldNote& note);
[[nodiscard]] bool is_launcher(const Directory& directory, ProcessId process);

class Worlds {
 public:
  // Call it for every change, with the directory after it. Returns the worlds whose ends it
  // explains; not those that a change of members explains.
  [[nodiscard]] std::vector<WorldEnd> advance(Duration time, const Change& change,
                                              const Directory& directory);
  // Whether launchers have met on this name.
  [[nodiscard]] bool has(const std::string& name) const { return last_.contains(name); }

 private:
  struct World {
    SetPointer set;
    std::optional<Duration> superseded;
  };

  std::map<std::string, World> last_;
};

}  // namespace pset::cli
