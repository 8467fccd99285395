// The flags with which a command that restarts a world first waits for its next checkpoint.
#pragma once

#include "base/bitmap.hpp"
#include "cli/commands.hpp"
#include "directory/request.hpp"
#include "wire/stream.hpp"

namespace pset::cli {

class PlannedMove {
 public:
  // `names_world` adds --world, for a command that can't tell which world it restarts.
  void add_flags(CLI::App& app, bool names_world);
  [[nodiscard]] bool is_asked() const { return asked_; }

  // Tries the move at each commit that suits it, until it returns true. `drained` are the nodes
  // that it takes out, if it does no more. If the job declares worlds, it is so tried for each one
  // that has ranks on those nodes, at that world's own commits, until none is left there.
  void make(const std::filesystem::path& dir, const Bitmap& drained,
            const std::function<bool(const AfterCommit&)>& move) const;

 private:
  bool asked_ = false;
  std::optional<std::string> signal_;
  std::string world_;
  Duration timeout_ = std::chrono::hours(1);
};

}  // namespace pset::cli
