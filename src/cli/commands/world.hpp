// The flags with which a command that restarts a world first waits for its next checkpoint.
#pragma once

#include "base/bitmap.hpp"
#include "cli/commands.hpp"
#include "directory/request.hpp"
#include "wire/stream.hpp"

namespace pset::cli {

class PlannedMove {
 public:
  void add_flags(CLI::App& app);
  [[nodiscard]] bool is_asked() const { return asked_; }
  // Returns when the move may be made: at once, without the flags. `drained` are the nodes that it
  // takes out, if it does no more. All calls share one timeout.
  std::optional<AfterCommit> await_checkpoint(const std::filesystem::path& dir,
                                              const Bitmap& drained = {}) const;

 private:
  bool asked_ = false;
  std::optional<std::string> signal_;
  Duration timeout_ = std::chrono::hours(1);
  Time began_ = current_time();
};

}  // namespace pset::cli
