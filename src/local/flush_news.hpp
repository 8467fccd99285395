// How a launcher follows its worlds' flushes on DIR/admin.sock. It has one question outstanding for
// all of them, which its daemon answers as soon as one of them changes.
#pragma once

#include <map>

#include "base/bitmap.hpp"
#include "directory/flush_state.hpp"
#include "directory/folder_votes.hpp"

namespace pset::flush_news {

constexpr std::string_view kBanner{"\0pset flush 1\n", 14};
// Without a change the answer comes after so long. So each side can tell that the other is there.
constexpr Duration kLongestWait = std::chrono::milliseconds(200);

struct Question {
  // By world, as in admin::GetStatus, the World::changed_at that the launcher has, if it has one.
  std::map<std::string, std::optional<Index>> seen;
  bool has_seen_end = false;  // of the job
  bool waits = false;
  PSET_FIELDS(seen, has_seen_end, waits)
};

struct World {
  Index changed_at;
  SetName set;  // of the last attempt that has met
  bool runs = false;
  bool lacks_ranks = false;  // so it can't start again until spares come
  bool has_ended = false;
  CheckpointId committed;  // the last, even if it has been lost since
  FlushState flush;        // as FlushState::excerpt_for() gives it
  std::string parameter;   // only until the world has first resumed
  PSET_FIELDS(changed_at, set, runs, lacks_ranks, has_ended, committed, flush, parameter)
};

struct Job {
  JobId id;
  std::optional<NodeId> self;
  bool in_touch = false;
  bool has_ended = false;
  bool is_concluded = false;
  int64_t ends_at = 0;                          // as in Settings
  Bitmap answering;                             // the nodes that are neither late nor retired
  FolderVerdict folder = FolderVerdict::kOpen;  // on this node's
  PSET_FIELDS(id, self, in_touch, has_ended, is_concluded, ends_at, answering, folder)
};

struct Answer {
  Job job;
  std::map<std::string, World> changed;
  PSET_FIELDS(job, changed)
};

}  // namespace pset::flush_news
