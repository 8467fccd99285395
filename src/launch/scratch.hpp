// A launcher's folder in /dev/shm, and the janitor: a process that outlives the launcher only to
// kill what its ranks have started and to remove what they have left.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <span>

#include "base/descriptor.hpp"

namespace pset::launch {

class Scratch {
 public:
  // A link to the folder is kept in `dir`, for a scheduler that kills the janitor too. It forks, so
  // call it before any thread is started.
  [[nodiscard]] static Result<std::unique_ptr<Scratch>> open(const std::filesystem::path& dir,
                                                             size_t slots);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  // Returns when the janitor is done.
  ~Scratch();

  // The janitor kills every process of these sessions; 0 is none.
  [[nodiscard]] std::span<pid_t> sessions() const { return sessions_; }
  [[nodiscard]] pid_t janitor() const { return janitor_; }

  // An empty folder for one world.
  [[nodiscard]] std::filesystem::path make_folder();
  // Removes it, and what MPI libraries have left beside ours.
  static void remove(const std::filesystem::path& folder);

 private:
  Scratch() = default;
  void remove_all() const;
  [[noreturn]] void be_janitor(const Descriptor& lifeline) const;

  std::filesystem::path root_;
  std::filesystem::path link_;
  Descriptor lock_;      // on the root, to show that it is in use
  Descriptor lifeline_;  // the janitor begins when this closes
  std::span<pid_t> sessions_;
  pid_t janitor_ = 0;
  uint64_t folders_ = 0;
};

}  // namespace pset::launch
