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
  DiskTier* disk = nullptr;  // the Service puts it in, with --flush
};

}  // namespace pset::keep
