// Finds ranks in the tar files of a checkpoint on disk.
#pragma once

#include "flush/helper/posix_disk.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

using Visit = std::function<Result<>(const Descriptor& file, const TableRow& row)>;

// Visits each of the wanted ranks, which must be rising. With none it visits all.
[[nodiscard]] Result<> for_each_rank(PosixDisk& disk, const Flushed& checkpoint,
                                     const std::vector<uint32_t>& wanted, const Visit& visit);

}  // namespace pset::flush
