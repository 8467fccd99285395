// What a launcher needs to know to keep checkpoints in memory.
#pragma once

#include <filesystem>
#include <string>

#include "wire/handshake.hpp"

namespace pset::keep {

// For a call to the daemon. The launcher's exit waits for one that is under way.
constexpr Duration kCallLimit = std::chrono::seconds(1);

class DiskTier;

struct Settings {
  uint64_t limit_bytes = 0;   // for one rank's part of a checkpoint
  std::filesystem::path dir;  // the daemon's
  Identity identity;          // the daemon's too, until the Service puts in its own address
  std::string rack;
  // How long a rank's pset_leave waits for the commit of its last seal. Only the MPI library's
  // ranks wait, since their leave ends their world.
  Duration leave_limit{};
  DiskTier* disk = nullptr;  // the Service puts it in, with --flush
};

}  // namespace pset::keep
