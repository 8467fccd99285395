// The rules by which jobs commit checkpoints in a folder. A process may stop before any call to
// the disk, and go on at any later time, even while a later job uses the folder.
//
//   runs/8                        the id of the job that has taken this number
//   index/8.3.41                  lists the checkpoints to resume from; it is never rewritten
//   8.3.41-1200-k3f9q2/           a checkpoint, with its tar files and manifest.json
#pragma once

#include <functional>

#include "flush/disk.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

constexpr const char* kRunsFolder = "runs";
constexpr const char* kIndexFolder = "index";

// Its name, checksum and list. PSET_NOT_FOUND if the folder has never been used. An older index
// never stands in for a damaged one, since it could bring back what was rejected.
[[nodiscard]] Result<Findings> read_newest_index(Disk& disk);
// For a checkpoint's file that this node has not found. It fails with kDamaged if fresh listings
// lack the file too. Otherwise the node had only cached a miss, and should look again.
[[nodiscard]] Result<> check_listed(Disk& disk, const std::string& folder, const std::string& name);
// It is checked against the index.
[[nodiscard]] Result<Manifest> read_manifest(Disk& disk, const Flushed& checkpoint);
// Fails unless this node sees the folder in which the job has its run, and no later run is there.
[[nodiscard]] Result<> check_tenure(Disk& disk, const Tenure& tenure);
// Fails unless this node sees that very index; with kChanged if it sees only a later one.
[[nodiscard]] Result<> check_index(Disk& disk, IndexName name, const std::string& checksum);
// Calls `read` if the task has a checkpoint. A failure counts against that checkpoint only if the
// node sees the chosen index both before and after it.
[[nodiscard]] Result<Findings> read_chosen(Disk& disk, const Restore& task,
                                           const std::function<Result<Findings>()>& read);
// Removes what earlier flushes and claims have left in the share's way. What it can't remove stays.
void make_room(Disk& disk, const WriteShare& task);

// These carry out the tasks.
[[nodiscard]] Result<Findings> survey(Disk& disk, const Survey& task);
[[nodiscard]] Result<Findings> adopt(Disk& disk, const Adopt& task);
[[nodiscard]] Result<Findings> commit(Disk& disk, const CommitFlush& task);
[[nodiscard]] Result<Findings> relist(Disk& disk, const Relist& task);
[[nodiscard]] Result<Findings> prune(Disk& disk, const Prune& task);

}  // namespace pset::flush
