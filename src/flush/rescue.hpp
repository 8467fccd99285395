// The rules of a rescue folder, into which nodes write a checkpoint when they can't reach the log.
//
//   8.3.0-1200-rescue/              checkpoint 1200 of version 3, in run 8
//     16-31-41.k3f9q2.1.tar         those ranks' files, from a node that knew of serial 41
//     16-31-41.k3f9q2.1.tar.json    a receipt, which is written once that file is on disk
//
// Nobody commits it. The next survey adopts it if the receipts cover every rank, and if no index is
// newer than the state of the log that its writers knew. A job that gets its majority back removes
// it. Whoever does either first makes its manifest.json, so only one of the two can happen.
#pragma once

#include <functional>

#include "flush/disk.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

[[nodiscard]] std::string rescue_folder(uint64_t run, CheckpointId id);
// The checkpoint, if the folder is a rescue folder of that run.
[[nodiscard]] std::optional<CheckpointId> parse_rescue_folder(uint64_t run,
                                                              const std::string& name);

// Makes the folder unless it is there, and writes a tar file of that name into it.
using WriteTar = std::function<Result<TarFile>(const std::string& folder, const std::string& name,
                                               const std::vector<RankFolder>& ranks)>;

// Carries out the task, for those of its ranks that no receipt covers yet.
[[nodiscard]] Result<Findings> rescue(Disk& disk, const Rescue& task, const WriteTar& write);
// The newest checkpoint that can be adopted after that index, with its manifest written.
[[nodiscard]] Result<std::optional<Flushed>> adopt_rescued(Disk& disk, const Findings& newest);
// For a writer of the flush with that serial. It removes the folder, unless a survey has adopted
// it, or some node wrote into it when that flush had already begun.
void remove_rescued(Disk& disk, const std::string& folder, uint64_t serial);

}  // namespace pset::flush
