// What a launcher needs to know to keep checkpoints in memory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "wire/handshake.hpp"

namespace pset::keep {

// For a call to the daemon. The launcher's exit waits for one that is under way.
constexpr Duration kCallLimit = std::chrono::seconds(1);

class DiskTier;
class LauncherCache;

struct Settings {
  uint64_t limit_bytes = 0;   // for one rank's part of a checkpoint
  std::filesystem::path dir;  // the daemon's
  Identity identity;          // the daemon's too, until the Service puts in its own address
  std::string rack;
  // How long a rank's pset_leave waits for the commit of its last seal. Only the MPI library's
  // ranks wait, since their leave ends their world.
  Duration leave_limit{};

  // ---- The Service puts these in ----
  std::string world;         // its name, or empty in a job that declares no worlds
  DiskTier* disk = nullptr;  // with --flush
  // As in Intake, for the ranks of all worlds on this node.
  std::function<bool(uint64_t footprint, uint64_t bytes_left)> spares_ranks;
  // The same, with room too for as many second copies as the node has ranks.
  std::function<bool(uint64_t footprint, uint64_t bytes_left)> spares_guests;
  std::shared_ptr<LauncherCache> launchers;
};

}  // namespace pset::keep
