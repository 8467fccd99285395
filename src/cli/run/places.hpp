// Who has held each rank of a job, and whether its last holder has finished it.
#pragma once

#include <map>
#include <set>

#include "cli/history/replay.hpp"

namespace pset::cli {

// A task that answers a time limit with 75 asks for a requeue, whatever has become of the others.
[[nodiscard]] bool is_wish_for_requeue(const RankExit& exit);

class Places {
 public:
  explicit Places(Layout layout) : layout_(std::move(layout)) {}

  // Takes each event of the replay.
  void note(const Event& event, const Replay& replay);
  // Then what the log lacks: further exits, and the ranks whose tasks run, and not as spares.
  void close(Directory directory, const std::vector<RankExit>& exits, std::set<uint32_t> busy);
  // See planning/vigils.hpp.
  void note_standstill();

  // 0 if nobody works, every rank that can't shrink is finished, and so is some rank at all.
  // Otherwise the first failure, or 1.
  [[nodiscard]] int status() const;
  [[nodiscard]] std::optional<int> first_failure() const;
  [[nodiscard]] bool has_exits() const { return !exits_.empty(); }
  // A member lives, and is not just a spare that waits in the place of a finished rank.
  [[nodiscard]] bool has_workers() const;
  // One of the layout's has neither attached nor exited, and has not been given up on.
  [[nodiscard]] bool awaits_a_rank() const;
  // A member has gone, and a supervisor on one of these nodes may yet tell how it exited.
  [[nodiscard]] bool awaits_exit_from(const Bitmap& nodes) const;
  // Each is at a meeting that lacks only vacant ranks.
  [[nodiscard]] bool are_all_workers_blocked(const std::vector<StuckMeeting>& stuck) const;
  // Every rank is finished or at work, or its exit is awaited from one of these nodes, and no
  // worker's meeting waits for a vacant one.
  [[nodiscard]] bool can_go_on(const std::vector<StuckMeeting>& stuck, const Bitmap& nodes) const;

 private:
  using Sets = std::map<std::string, SetPointer>;
  // The job may give a rank to a spare of whose exit it has yet to hear.
  enum class Held : uint8_t { kUnknown, kNo, kYes };
  struct Enlistment {
    ProcessId predecessor;  // 0 if a publish placed it
    Index index;
    bool had_exited = false;
  };

  void note_exit(const RankExit& exit);
  void note_spares(const Event& event);
  void note_meeting(const Met& met, const View& view);

  [[nodiscard]] std::vector<ProcessId> last_holders() const;
  [[nodiscard]] const RankExit* exit_of(ProcessId process) const;
  [[nodiscard]] Held held(ProcessId process) const;
  [[nodiscard]] bool has_ended_cleanly(ProcessId process) const;
  [[nodiscard]] bool is_finished(ProcessId holder) const;
  [[nodiscard]] bool is_any_finished() const;
  [[nodiscard]] bool is_member(ProcessId process) const;
  [[nodiscard]] bool is_to_come(ProcessId holder) const;
  [[nodiscard]] bool is_working(ProcessId process) const;
  [[nodiscard]] bool is_exit_awaited(ProcessId process, const Bitmap& nodes) const;
  [[nodiscard]] bool any_process(const std::function<bool(ProcessId)>& test) const;

  Layout layout_;
  Directory directory_;
  std::vector<RankExit> exits_;
  std::map<ProcessId, size_t> exit_by_process_;
  std::map<Label, size_t> exit_by_label_;  // the worst of those that name no process
  std::set<uint32_t> busy_;
  std::set<ProcessId> came_as_spares_;
  std::map<ProcessId, Enlistment> enlistments_;  // by the spare
  std::map<ProcessId, ProcessId> successors_;
  std::set<ProcessId> unmet_;  // enlisted, and not known to have been at a meeting
  std::map<std::string, Version> last_met_;
  bool standstill_ = false;
  bool deserted_ = false;  // as in hindrance_of()
  Sets present_;
  Sets deleted_;  // the layout's, as they were then
};

}  // namespace pset::cli
