// What a job begins with. `pset init`, `up` and `run` take the same flags for it.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "local/admin.hpp"

namespace pset::cli {

struct JobPlan {
  std::string layout_file;         // empty for a job with no sets at first
  std::vector<std::string> after;  // the directories of earlier runs
  Settings settings;
  bool has_election_timeout = false;  // if not, that follows the node timeout
  Duration arp_wait{};
  bool has_arp_wait = false;  // if not, the daemon chooses
  std::optional<std::string> ends_at;
  Duration wait = std::chrono::seconds(60);

  void add_flags(CLI::App& app);
  // Reads the layout and checks everything, so that bad input is refused before anything starts.
  [[nodiscard]] admin::Init request() const;
};

// Sends the request to the daemon in `dir`, and returns its status once the job has begun.
[[nodiscard]] Result<admin::Status> begin_job(const std::filesystem::path& dir,
                                              const admin::Init& request);

}  // namespace pset::cli
