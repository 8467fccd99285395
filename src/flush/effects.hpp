// What the Flusher and the Resumer deal in. Both are pure, and are shown the log's state again and
// again. Each asks anew for whatever the log still lacks, so any note may be lost or come late.
#pragma once

#include "base/bitmap.hpp"
#include "directory/flush_state.hpp"
#include "directory/folder_votes.hpp"
#include "flush/settings.hpp"
#include "flush/tasks.hpp"

namespace pset::flush {

// What a daemon that is in touch has shown.
struct Facts {
  Duration now{};  // only time in which this node has run and been in touch counts
  NodeId self;
  std::string job;
  Version world;  // the last that has met
  bool does_world_run = false;
  bool has_job_ended = false;  // or this world has, for good
  FlushState log;
  bool lacks_ranks = false;           // the world waits for spares
  Bitmap answering;                   // the nodes that the coordinator hears
  CheckpointId committed;             // the last, even if it has been lost since
  std::optional<Duration> time_left;  // of the allocation, if that is known; negative after its end
  FolderVerdict folder = FolderVerdict::kShared;
  std::string parameter;  // of the world, until it has first resumed
};

struct Submit {
  FlushNote note;
};
struct StartTask {  // its owner hears progressed() and finished(); an earlier task is stopped
  Task task;        // the runner fills in the ranks' folders
};
struct StopTask {};
struct Say {
  std::string text;
};
struct GiveWay {  // to a spare: Resumer::must_stay() if there is none
  std::string why;
};
struct EndJob {  // among many worlds it ends only this one
  End end;
};
struct StartRanks {
  std::optional<int64_t> number;  // of the checkpoint that they have
};

using Effect = std::variant<Submit, StartTask, StopTask, Say, GiveWay, EndJob, StartRanks>;

// The one task that a machine has at a time.
class TaskSlot {
 public:
  [[nodiscard]] bool is_running() const { return is_running_; }
  [[nodiscard]] const std::optional<Result<Findings>>& outcome() const { return outcome_; }

  void start(Task task, std::vector<Effect>& effects) {
    outcome_.reset();
    is_running_ = has_moved_ = true;
    effects.emplace_back(StartTask{std::move(task)});
  }
  void progressed() { has_moved_ = true; }
  void finished(Result<Findings> outcome) {
    if (std::exchange(is_running_, false)) outcome_ = std::move(outcome);
  }
  // Forgets the task and its outcome.
  void clear(std::vector<Effect>& effects) {
    if (std::exchange(is_running_, false)) effects.emplace_back(StopTask{});
    outcome_.reset();
  }
  // Fails a task that hangs, with PSET_TIMED_OUT.
  void watch(Duration now, Duration limit, std::vector<Effect>& effects);

 private:
  bool is_running_ = false;
  bool has_moved_ = false;
  Duration moved_at_{};
  std::optional<Result<Findings>> outcome_;
};

// The error with the node and the folder that it is about, short enough for the log.
[[nodiscard]] std::string explain(const Error& error, const Facts& facts, const Options& options);

}  // namespace pset::flush
