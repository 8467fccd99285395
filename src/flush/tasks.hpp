// Work in a world's folder on disk. Any of it may hang, so a helper process does it.
#pragma once

#include "directory/request.hpp"
#include "flush/format.hpp"
#include "flush/origin.hpp"

namespace pset::flush {

// A job's hold on the folder.
struct Tenure {
  std::string job;   // its id, and after a space the world's name if the job declares worlds
  uint64_t run = 0;  // 0 before it has one
  PSET_FIELDS(job, run)
};

// Finds the newest index, and the run's number that the job has or would take. A job whose log may
// have lost entries takes a new number, since those may have written indexes of any name.
struct Survey {
  Tenure tenure;
  IndexName next;            // that the job's next index would have in its present run
  bool has_skipped = false;  // its versions, since it took that run
  Origin origin;             // checked only while the job has no run
  PSET_FIELDS(tenure, next, has_skipped, origin)
};

// Finds the mark of the folder of all worlds, which is this task's folder.
struct Mark {};

// One rank's files in a folder of their own.
struct RankFolder {
  uint32_t rank = 0;
  std::string path;
  std::vector<SavedRole> roles;      // of the files; for a Restore, the one that the rank has now
  std::optional<uint64_t> checksum;  // as keep::checksum_folder() gave it at the seal
  PSET_FIELDS(rank, path, roles, checksum)
};

// Shows that this node sees the index which the world has chosen, and reads a checkpoint of it.
struct Restore {
  IndexName index;
  std::string checksum;
  std::optional<Flushed> checkpoint;
  std::vector<RankFolder> ranks;  // their folders are made anew
  bool only_checks = false;       // the ranks are another node's, and have no folders here
  PSET_FIELDS(index, checksum, checkpoint, ranks, only_checks)
};

// Takes the run's number, and writes a world's first index, if `newest` is still the newest.
struct Adopt {
  Tenure tenure;
  IndexName newest;
  IndexName name;
  std::vector<Flushed> list;
  PSET_FIELDS(tenure, newest, name, list)
};

// Writes files into a rescue folder: see flush/rescue.hpp.
struct Rescue {
  Tenure tenure;
  CheckpointId id;
  uint32_t size = 0;  // of the world
  IndexName after;    // as in Receipt
  bool are_second_copies = false;
  std::string word;  // that no other task has
  std::vector<RankFolder> ranks;
  PSET_FIELDS(tenure, id, size, after, are_second_copies, word, ranks)
};

// Removes what an index that the log has makes needless.
struct Prune {
  IndexName name;  // that index's, or a lower one
  std::vector<Flushed> list;
  Tenure tenure;
  PSET_FIELDS(name, list, tenure)
};

// Removes what earlier flushes and claims have left, and writes a tar file.
struct WriteShare {
  Tenure tenure;
  std::string folder;
  std::string name;
  std::vector<RankFolder> ranks;
  Prune earlier;  // by the last index that the log has
  // A rescue folder stays until that commit or a later one is flushed, unless its room is needed.
  CheckpointId flushed;
  bool may_lack_room = false;
  PSET_FIELDS(tenure, folder, name, ranks, earlier, flushed, may_lack_room)
};

// Writes the manifest and the index. The first of `list` is the new checkpoint.
struct CommitFlush {
  Tenure tenure;
  IndexName name;
  std::vector<Flushed> list;
  std::vector<TarFile> files;
  PSET_FIELDS(tenure, name, list, files)
};

// Writes an index that lacks what has been rejected.
struct Relist {
  Tenure tenure;
  IndexName name;
  std::vector<Flushed> list;
  PSET_FIELDS(tenure, name, list)
};

// Removes this node's files of a flush that has failed, and the folder with the last of them.
struct Discard {
  std::string folder;
  std::vector<std::string> names;
  PSET_FIELDS(folder, names)
};

// ---- These need no job ----

struct Inspect {
  bool verify = false;
  PSET_FIELDS(verify)
};

struct RejectOnDisk {
  std::optional<int64_t> from;
  bool starts_over = false;
  PSET_FIELDS(from, starts_over)
};

struct Unpack {
  std::optional<int64_t> number;
  Runs ranks;  // none for all
  bool flat = false;
  std::string to;
  PSET_FIELDS(number, ranks, flat, to)
};

struct Pack {
  std::string from;
  int64_t number = 0;
  PSET_FIELDS(from, number)
};

using Task = std::variant<Survey, Restore, Adopt, WriteShare, CommitFlush, Prune, Discard, Inspect,
                          RejectOnDisk, Unpack, Pack, Relist, Rescue, Mark>;

// What a task has found or made. Each fills in only what bears on it.
struct Findings {
  IndexName index;
  std::string checksum;  // of that index; after a commit, of the manifest
  std::vector<Flushed> list;
  uint64_t run = 0;
  TarFile file;
  std::vector<std::string> damage;  // for each of the list; empty if it is sound
  std::string refusal;              // as check_origin() gives it
  std::string mark;
  PSET_FIELDS(index, checksum, list, run, file, damage, refusal, mark)
};

// The helper reads an Order from its standard input. To its standard output it writes a zero byte
// for each step forward, and then a one and a Report.
struct Order {
  std::string folder;  // the world's
  Task task;
  PSET_FIELDS(folder, task)
};

struct Report {
  pset_status status = PSET_OK;
  std::string message;
  Findings findings;
  PSET_FIELDS(status, message, findings)
};

}  // namespace pset::flush
