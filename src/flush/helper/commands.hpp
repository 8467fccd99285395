// The tasks that need no job. A job may be flushing to the folder and pruning it meanwhile.
#pragma once

#include "flush/helper/posix_disk.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

[[nodiscard]] Result<Findings> inspect(PosixDisk& disk, const Inspect& task);
[[nodiscard]] Result<Findings> reject(PosixDisk& disk, const RejectOnDisk& task);
[[nodiscard]] Result<Findings> unpack(PosixDisk& disk, const Unpack& task);
// `ranks` are those that ranks_in() has found in the task's folder.
[[nodiscard]] Result<Findings> pack(PosixDisk& disk, const Pack& task,
                                    const std::vector<RankFolder>& ranks);

// The folder must have one for each rank from 0 on, and nothing else.
[[nodiscard]] Result<std::vector<RankFolder>> ranks_in(const std::filesystem::path& from);

}  // namespace pset::flush
