// Where a run keeps its files.
#pragma once

#include <fmt/format.h>

#include <filesystem>

namespace pset::drill {

struct Folders {
  std::filesystem::path disks;   // the daemons' directories, their output, and the job's files
  std::filesystem::path memory;  // journals and boards, which must never wait for a disk

  std::filesystem::path key;  // the first daemon makes it, if it is missing

  // Two new folders: one in `place`, and one in /dev/shm.
  static Folders create(const std::filesystem::path& place);
  void remove() const;

  [[nodiscard]] std::filesystem::path node(uint32_t node) const {
    return disks / fmt::format("node{}", node);
  }
  [[nodiscard]] std::filesystem::path logs() const { return disks / "logs"; }
  [[nodiscard]] std::filesystem::path daemon_log(uint32_t node) const {
    return logs() / fmt::format("psetd{}.log", node);
  }
  [[nodiscard]] std::filesystem::path host_log() const { return logs() / "hosts.log"; }
  [[nodiscard]] std::filesystem::path journals() const { return memory / "journals"; }
  [[nodiscard]] std::filesystem::path board() const { return memory / "board"; }
  [[nodiscard]] std::filesystem::path disk_controls() const { return memory / "disks"; }
};

}  // namespace pset::drill
