// Watches one world for `pset wait --world`: through a daemon here, or else through its log.
#pragma once

#include <filesystem>
#include <string>

#include "cli/commands/job_sight.hpp"
#include "cli/daemons.hpp"

namespace pset::cli {

class WorldWatch {
 public:
  // A look at a frozen daemon lasts nearly so long. Any more is taken for a pause of this command.
  static constexpr Duration kLongestLook = std::chrono::seconds(6);

  // Without the id of a run, it follows the first that it sees.
  WorldWatch(std::filesystem::path dir, std::string name, JobId run)
      : dir_(std::move(dir)), name_(std::move(name)), run_(run) {}

  // The sight has the world's end. It fails if the job has no such world.
  [[nodiscard]] Sight look();

 private:
  [[nodiscard]] Sight ask(const Daemon& daemon);
  [[nodiscard]] Sight read_log(const Error& no_daemon);
  [[nodiscard]] bool follows(JobId job);

  std::filesystem::path dir_;
  std::string name_;
  JobId run_;
  Time read_at_;  // a long log takes too long to read at every look
};

}  // namespace pset::cli
