// Writes a node's share of a checkpoint as one tar file.
#pragma once

#include <filesystem>

#include "flush/helper/progress.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

// The file must be new. It is durable on success, and removed on failure. A rank with a checksum
// fails it unless its files still have that.
[[nodiscard]] Result<TarFile> write_tar(const std::filesystem::path& path,
                                        const std::vector<RankFolder>& ranks,
                                        const Progress& progress);

}  // namespace pset::flush
