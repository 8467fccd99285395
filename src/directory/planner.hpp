// The coordinator's half of the directory: turns requests, arrivals and deaths into changes.
#pragma once

#include <memory>
#include <vector>

#include "base/bitmap.hpp"
#include "directory/directory.hpp"

namespace pset {

// Lives for one term. It is made once the term's first entry has been applied, and only one of its
// batches is under way at a time: plan() is called only when the last is applied to `directory`.
// It plans on its own copy of the directory, so each batch must be logged unless the term ends.
// Any decodable input is safe, in any order and any number of times.
class Planner {
 public:
  // `applied` is the index that `directory` has reached.
  Planner(const Directory& directory, Index applied, Time now);
  Planner(Planner&& other) noexcept;
  Planner& operator=(Planner&& other) noexcept;
  ~Planner();

  // The weight of the further bulk requests that it should be given for now.
  [[nodiscard]] size_t room() const;
  void submit(Request request);
  void arrive(const Arrival& arrival, Time now);
  // Deaths given between two plans go out as one epoch, before anything else. Those for silence
  // (kFrozen, kNodeSilent) are dropped while the job is held.
  void evict(const Death& death);
  void evict_node(NodeId node, Cause cause);

  struct Moment {
    Index index;  // of the entry that will hold the batch
    Time now;
    Duration wall_time;  // since the Unix epoch
    Bitmap late;         // nodes whose spares are the last choice
  };
  // About 64 KiB and 20,480 attaches at most, unless one change is larger; the rest waits for the
  // next call. Empty, and quickly so, if there is nothing to do yet. Call it as soon as the last
  // batch is applied.
  [[nodiscard]] Batch plan(const Moment& moment);
  // When plan() may have work although nothing more is submitted; kNever if not. It is in the past
  // while work waits.
  [[nodiscard]] Time deadline() const;

  // Whether the node has lately started processes, and the job still waits for more. A slow verdict
  // on that node then costs little.
  [[nodiscard]] bool is_launching(Time now, NodeId node) const;

  // Whether no layout set and no vacant rank waits for a process, once all that is planned is done.
  [[nodiscard]] bool is_job_whole() const;
  // Whether the attaches and leaves that wait will take more than the next batch.
  [[nodiscard]] bool is_flooded() const;

  // The few oldest meetings that have been open for over 200 ms.
  [[nodiscard]] std::vector<StuckMeeting> stuck_meetings(Time now) const;

 private:
  struct State;
  class Round;
  std::unique_ptr<State> state_;
};

}  // namespace pset
