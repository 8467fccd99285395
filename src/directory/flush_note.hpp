// What launchers and operators tell the log about checkpoints on disk: see flush_state.hpp.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/runs.hpp"

namespace pset {

// Readers of the folder go by the index that has the highest name.
struct IndexName {
  uint64_t run = 0;  // each job that uses the folder takes the next number
  Version version;   // of the world
  uint64_t serial = 0;
  auto operator<=>(const IndexName&) const = default;
  PSET_FIELDS(run, version, serial)
};

// A checkpoint on disk, as an index lists it.
struct Flushed {
  std::string folder;
  int64_t number = 0;
  uint32_t ranks = 0;
  std::string manifest;  // its checksum
  bool operator==(const Flushed&) const = default;
  // Whether `pset pack` made it. Its folder's name then has version 0, which no world has.
  [[nodiscard]] bool is_packed() const {
    return folder.compare(std::min(folder.find('.'), folder.size()), 3, ".0.") == 0;
  }
  PSET_FIELDS(folder, number, ranks, manifest)
};

// One node's share of such a checkpoint.
struct TarFile {
  std::string name;
  Runs ranks;
  uint64_t bytes = 0;
  uint64_t table_offset = 0;   // of its last member, which has the ranks' checksums
  std::string table_checksum;  // of all bytes from there on
  bool operator==(const TarFile&) const = default;
  PSET_FIELDS(name, ranks, bytes, table_offset, table_checksum)
};

struct FlushTerms {
  uint32_t keep = 3;            // so many checkpoints stay on disk
  uint32_t width = 256;         // so many nodes write at one time
  uint32_t max_rejections = 5;  // by the program, with no progress between
  // A resume cuts the list to `keep`, and a trial's suspect counts. It is false before log
  // format 9.
  bool is_keep_strict = false;
  [[nodiscard]] bool valid() const { return keep >= 2 && width > 0; }
  PSET_FIELDS(keep, width, max_rejections, is_keep_strict)
};

// Why a flush began.
enum class Occasion : uint8_t {
  kRoutine,
  kUrgent,  // the copies in memory are in danger
  kOnlyTry  // up to log format 8, the flush at an end, whose failure gave the commit up
};

struct FlushBegun {
  Occasion occasion = Occasion::kRoutine;
  std::string word;       // a random one, for the folder's name
  bool replaces = false;  // the open flush, which is of an earlier commit
  PSET_FIELDS(occasion, word, replaces)
};

// The node will write these ranks' files. With the world's size as the one rank, it will commit.
struct ShareClaimed {
  Runs ranks;
  PSET_FIELDS(ranks)
};

// Up to log format 8, a node said so while it was at work on its claim.
struct ShareRenewed {
  uint64_t claim = 0;
  PSET_FIELDS(claim)
};

struct ShareWritten {
  uint64_t claim = 0;
  TarFile file;
  PSET_FIELDS(claim, file)
};

// Another node may claim those ranks.
struct ShareGivenUp {
  uint64_t claim = 0;
  std::string why;          // empty if the sender has only found that the claim's launcher is lost
  bool is_lasting = false;  // the folder has hung for all of --flush-limit, or is a later job's
  PSET_FIELDS(claim, why, is_lasting)
};

struct FlushFailed {
  std::string why;
  bool is_lasting = false;  // as in ShareGivenUp, or no live node has some rank's files
  PSET_FIELDS(why, is_lasting)
};

// Nobody need wait any longer for what the last flush has failed to write.
struct FlushGivenUp {};

// The flush's index is on disk.
struct FlushCommitted {
  std::string manifest;  // its checksum
  PSET_FIELDS(manifest)
};

// A world has no checkpoint in memory, and rank 0's launcher has read the newest index.
struct ResumeChosen {
  Version world;
  FlushTerms terms;
  uint64_t run = 0;  // that the job has, or is about to take
  IndexName index;
  std::string checksum;  // of that index
  std::vector<Flushed> list;
  bool is_last_chance = false;  // one more crash would end the job
  PSET_FIELDS(world, terms, run, index, checksum, list, is_last_chance)
};

// One node's word gives no checkpoint up, since its mount or its cache may be at fault.
enum class Reading : uint8_t {
  kFinal,
  kDoubted,  // the node can't read them, or sees a later index, and another node is to look
  kRefuted   // that other node finds no fault
};

// A node has read ranks' files of the checkpoint at that position in the list.
struct ResumeRead {
  uint32_t position = 0;
  Runs ranks;
  std::string damage;  // empty if they are sound, or if only the index is in doubt
  Reading reading = Reading::kFinal;
  bool is_unreadable = false;  // the disk gives errors, so the files may be sound all the same
  PSET_FIELDS(position, ranks, damage, reading, is_unreadable)
};

// The world's own index is on disk, so its ranks may start.
struct Resumed {};

// Gives up checkpoints, and restarts the world.
struct Rejection {
  Version world;
  std::optional<int64_t> from;  // without it, the last committed; the coordinator fills this in
  bool starts_over = false;     // if none is left
  bool by_program = false;
  std::string reason;
  // From log format 9 on, the coordinator sets this. The rejection then covers the whole list, and
  // reaches the disk by a flush of its own.
  bool is_flushed = false;
  PSET_FIELDS(world, from, starts_over, by_program, reason, is_flushed)
};

struct FlushNote {
  // FlushState::serial, as the sender knows it. So a late note does nothing to a later flush.
  uint64_t serial = 0;
  std::variant<FlushBegun, ShareClaimed, ShareRenewed, ShareWritten, ShareGivenUp, FlushFailed,
               FlushCommitted, ResumeChosen, ResumeRead, Resumed, Rejection, FlushGivenUp>
      what;
  NodeId node;        // the coordinator fills this in
  std::string world;  // its name; a job that declares no worlds needs none
  PSET_FIELDS(serial, what, node, world)
};

}  // namespace pset
