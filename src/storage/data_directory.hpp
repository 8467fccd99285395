// A daemon's directory, and the lock that keeps a second daemon out of it.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"

namespace pset {

// Makes the directory (mode 0700) if it is missing, and locks it until the descriptor is closed.
// Fails with PSET_CONFLICT if another process holds the lock.
[[nodiscard]] Result<Descriptor> lock_directory(const std::filesystem::path& dir);

// Makes the names in a directory durable.
[[nodiscard]] Result<> sync_directory(const std::filesystem::path& dir);

}  // namespace pset
