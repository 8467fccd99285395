// The changes of --progress-file. No call waits for the file system.
#pragma once

#include <filesystem>
#include <vector>

#include "launch/policy/group_lifecycle.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class ProgressFile {
 public:
  // An empty path never changes.
  explicit ProgressFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Whether a look has found a new modification time. Looks are at least `pause` apart.
  [[nodiscard]] bool take_change(Time now, Duration pause = {});
  void drop_looks() { looks_.clear(); }

 private:
  using FileTime = std::filesystem::file_time_type;

  std::filesystem::path path_;
  std::vector<Errand<FileTime>> looks_;  // that are out, the oldest first
  Time looked_;
  std::optional<FileTime> seen_;
};

}  // namespace pset::launch
