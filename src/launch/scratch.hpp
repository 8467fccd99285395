// A launcher's folder in /dev/shm, and the janitor: a process that outlives the launcher and its
// wardens only to remove what the ranks have left.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>

#include "base/descriptor.hpp"

namespace pset::launch {

class Scratch {
 public:
  // A link to the folder is kept in `dir`, for a scheduler that kills the janitor too. It forks, so
  // call it before any thread is started.
  [[nodiscard]] static Result<std::unique_ptr<Scratch>> open(const std::filesystem::path& dir);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch();

  // The janitor begins when no process has this open any more.
  [[nodiscard]] int lifeline() const { return lifeline_.get(); }

  // An empty folder for one world.
  [[nodiscard]] std::filesystem::path make_folder();
  // Writes a file in such a folder, and keeps its bytes for restore().
  [[nodiscard]] Result<> put(const std::filesystem::path& file, std::string bytes);
  // Removes the folder, and what MPI libraries have left beside ours.
  void remove(const std::filesystem::path& folder);

  // systemd-logind empties a user's /dev/shm when they log out. This brings back our own folder and
  // the files that were put in it, and returns whether any was missing. Other files stay lost.
  [[nodiscard]] Result<bool> restore();

 private:
  Scratch() = default;
  [[nodiscard]] bool has_root() const;
  [[nodiscard]] Result<> lock_root();
  void remove_all() const;
  [[noreturn]] void be_janitor(const Descriptor& lifeline) const;

  std::filesystem::path root_;
  std::filesystem::path link_;
  Descriptor lock_;  // on the root, to show that it is in use
  Descriptor lifeline_;
  std::map<std::filesystem::path, std::string> files_;
  pid_t janitor_ = 0;
  timespec made_{};
  uint64_t folders_ = 0;
};

}  // namespace pset::launch
