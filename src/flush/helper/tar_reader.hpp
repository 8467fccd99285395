// Reads ranks' files out of a tar file, and checks every byte. It is safe on any bytes: it makes
// only files and folders, and only in the folder that it is given.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"
#include "flush/helper/progress.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

// Both fail with kDamaged unless the bytes are as they were written.
// The table has a row for each of the file's ranks, and its rows cover all bytes before it.
[[nodiscard]] Result<Table> read_table(const Descriptor& file, const TarFile& expected,
                                       const Progress& progress);
// `to` is a folder that has none of the rank's files. Without it the bytes are only checked. The
// files are durable on success. After a failure the folder may hold anything.
[[nodiscard]] Result<> read_rank(const Descriptor& file, const TableRow& row,
                                 const std::optional<std::filesystem::path>& to,
                                 const Progress& progress);

}  // namespace pset::flush
