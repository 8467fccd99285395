// Copies a checkpoint out as plain files, for `pset unpack`.
#pragma once

#include "flush/helper/posix_disk.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

// The copy is durable on success, and removed on failure. A folder that is there already must be
// empty, and keeps its mode, group and striping.
[[nodiscard]] Result<> copy_out(PosixDisk& disk, const Flushed& checkpoint, const Unpack& task);

}  // namespace pset::flush
