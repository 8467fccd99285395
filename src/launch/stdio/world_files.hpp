// The folder, output file and input file that --chdir, --output and --input give to a world.
#pragma once

#include "launch/policy/options.hpp"
#include "os/background_call.hpp"
#include "wire/stream.hpp"

namespace pset::launch {

// Fails if the path has a brace that is no part of "{world}" or "{node}".
[[nodiscard]] Result<> check_path_pattern(std::string_view pattern);
// The path with the names of the plan's world and node in place of those two.
[[nodiscard]] std::string expand_path(std::string_view pattern, const Plan& plan);

// Opens the files for one start of a world. It uses a thread, since a file system that hangs must
// not hold up the launcher's other worlds.
class WorldFiles {
 public:
  // Each is empty if the plan names none, or it was not wanted.
  struct Opened {
    std::string folder;  // absolute
    Descriptor output;
    Descriptor input;
  };
  struct Wanted {
    bool output = false;
    bool input = false;
  };

  WorldFiles(const Plan& plan, Wanted wanted);

  [[nodiscard]] bool is_opening() const { return opening_.is_out(); }
  // Gives the outcome once. It fails with PSET_BAD_ARGUMENT unless this machine is at fault.
  [[nodiscard]] std::optional<Result<Opened>> take() { return opening_.take(); }
  // When to call take() again.
  [[nodiscard]] Duration longest_wait(Time now) const;

 private:
  Errand<Result<Opened>> opening_;
  Time began_ = current_time();
};

}  // namespace pset::launch
