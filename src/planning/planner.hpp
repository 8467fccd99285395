// The coordinator's half of the directory: turns requests, arrivals and deaths into changes.
#pragma once

#include <memory>
#include <vector>

#include "base/bitmap.hpp"
#include "directory/directory.hpp"

namespace pset {

// A process keeps only so many views, twice over, and each may cost a pass over long lists.
constexpr uint32_t kMaxEpochsPerBatch = 64;

struct PlannerState;

// Lives for one term. It is made once the term's first entry has been applied, and only one of its
// entries is under way at a time: plan() is called only when the last is applied to `directory`. It
// may be called again for the same entry, at the same wall time, and the batches then go in it in
// turn. It plans on its own copy of the directory, so each must be logged unless the term ends.
// Any decodable input is safe, in any order and any number of times.
class Planner {
 public:
  // `applied` is the index that `directory` has reached.
  // `startup_spent` is that of the last coordinator's planner.
  Planner(const Directory& directory, Index applied, Time now, Duration startup_spent = {});
  Planner(Planner&& other) noexcept;
  Planner& operator=(Planner&& other) noexcept;
  ~Planner();

  // The weight of the further bulk requests that it should be given for now.
  [[nodiscard]] size_t room() const;
  void submit(Request request);
  void arrive(const Arrival& arrival, Time now);
  // Deaths given between two plans go out as one epoch. Only waiting commits of the versions that
  // they end come before them.
  void evict(const Death& death);
  void evict_node(NodeId node, Cause cause);
  // Whether evicting these nodes now would pass check_dispensable(). Never while deaths wait.
  [[nodiscard]] bool can_spare(const std::vector<NodeId>& nodes, Duration wall_time,
                               const Bitmap& late) const;

  struct Moment {
    Index index;  // of the entry that will hold the batch
    Time now;
    Duration wall_time;  // since the Unix epoch
    Bitmap late;         // nodes whose spares are the last choice
    // The most that bulk requests may make. With none, the batch has only what is urgent.
    uint32_t epochs = kMaxEpochsPerBatch;
    Bitmap unready;              // nodes whose daemons may be keeping arrivals waiting
    bool later_meetings = true;  // false keeps those after a version's first out of the batch
  };
  // About 64 KiB and 20,480 nodes' attaches at most, unless one change is larger; the rest waits
  // for the next call. Empty, and quickly so, if there is nothing to do yet. Call it as soon as the
  // last batch is applied.
  [[nodiscard]] Batch plan(const Moment& moment);
  // Until the next plan(), members may be waiting for the entry, and not late for a meeting.
  void begin_round(Time now);
  // When plan() may have urgent work although nothing more is submitted; kNever if not. It is in
  // the past while some waits. Attaches are urgent if they are all that the job lacks.
  [[nodiscard]] Time deadline(bool later_meetings = true) const;
  // Whether everyone has come to some meeting that is not its version's first.
  [[nodiscard]] bool has_later_meetings() const;
  // How much of the layout's start-up limit has gone; 0 once no set waits for its ranks.
  [[nodiscard]] Duration startup_spent(Time now) const;
  // With every batch that it has planned.
  [[nodiscard]] const View& view() const;
  [[nodiscard]] bool has_deaths() const;
  // Whether attaches, leaves or users' changes wait.
  [[nodiscard]] bool has_bulk() const;
  // Whether some wait, and all of them are commits of versions that were current when they came.
  [[nodiscard]] bool has_only_commits() const;
  [[nodiscard]] size_t waiting_changes() const;

  // Meetings that have been open for over 200 ms: the oldest, and a few dozen others in turn.
  [[nodiscard]] std::vector<StuckMeeting> stuck_meetings(Time now);

 private:
  std::unique_ptr<PlannerState> state_;
};

}  // namespace pset
