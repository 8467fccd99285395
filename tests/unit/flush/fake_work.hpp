// What pset-flush does for each task, by the real rules but with a short text for each tar file.
#pragma once

#include "directory/flush_state.hpp"
#include "fake_disk.hpp"

namespace pset::flush {

// A checkpoint's bytes name it and all that it was computed from, as "1.4.7." does.
using Lineage = std::string;

// As Findings::run, it marks those of a Restore.
constexpr uint64_t kRead = UINT64_MAX;

// Gives the bytes as Findings::checksum.
[[nodiscard]] Result<Findings> read_rank(Disk& disk, const Flushed& checkpoint, uint32_t rank);
// `log` is as the task's node has it.
[[nodiscard]] SteppedTask::Work work_for(const Task& task, const FlushState& log,
                                         const std::map<CheckpointId, Lineage>& lineages);

}  // namespace pset::flush
