#include "cli/run_status.hpp"

#include <algorithm>

#include "cli/failure.hpp"
#include "cli/replay.hpp"
#include "directory/slot.hpp"

namespace pset::cli {
namespace {

class Places {
 public:
  Places(const std::filesystem::path& state, const ExitStatuses& exits) : exits_(exits) {
    try {
      Replay replay(state);
      replay.run([this](const Event& event) {
        if (event.change != nullptr) note_spares(*event.change);
      });
      directory_ = replay.directory();
    } catch (const Failure& failure) {
      progress(failure.what());  // then no spare is known to have taken a rank
    }
  }

  [[nodiscard]] bool are_finished(const Layout& layout) const {
    bool finished = true;
    directory_.view().for_each([&](const SetPointer& set) {
      if (!set->parents.empty() || set->repair == PSET_REPAIR_SHRINK) return;
      set->members.tree().for_each_slot(
          [&](uint32_t /*rank*/, Slot slot) { finished = finished && is_finished(owner(slot)); });
    });
    for (const LayoutSet& set : layout.sets) {
      const bool was_formed = directory_.view().last_version(set.name) != Version();
      if (was_formed || set.repair == PSET_REPAIR_SHRINK) continue;
      for (const uint32_t rank : expand(set.ranks)) finished = finished && status_of(rank) == 0;
    }
    return finished;
  }

 private:
  void note_spares(const Change& change) {
    for (const Enlisted& pairs : change.enlisted) {
      if (pairs.predecessor == ProcessId()) continue;
      for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
        predecessors_[ProcessId(pairs.spare.value + pair)] =
            ProcessId(pairs.predecessor.value + pair);
      }
    }
  }

  [[nodiscard]] std::optional<int> status_of(uint32_t rank) const {
    const auto exit = exits_.find(rank);
    return exit == exits_.end() ? std::nullopt : std::optional(exit->second);
  }

  // To the job, an exit without pset_leave is a crash whatever its status. So a spare that is still
  // waiting may hold a rank that has been finished.
  [[nodiscard]] bool is_finished(ProcessId process) const {
    while (process != ProcessId()) {
      const std::optional<Cause> cause = directory_.processes().departure(process);
      if (cause && cause != Cause::kCrashed && cause != Cause::kLeft && cause != Cause::kNeverCame)
        return false;  // it was put out, however it exited then
      const Label label = label_of(process);
      if (const auto status = label.launch == 0 ? status_of(label.rank) : std::nullopt)
        return status == 0;
      if (cause) return cause == Cause::kLeft;
      const auto before = predecessors_.find(process);
      process = before == predecessors_.end() ? ProcessId() : before->second;
    }
    return false;
  }

  // One that never attached has the id that was kept for its rank.
  [[nodiscard]] Label label_of(ProcessId process) const {
    const std::optional<ProcessRecord> record = directory_.process(process);
    return record ? record->label : Label{0, process.value - 1};
  }

  const ExitStatuses& exits_;
  Directory directory_;
  std::map<ProcessId, ProcessId> predecessors_;
};

}  // namespace

bool has_succeeded(const std::filesystem::path& state, const Layout& layout,
                   const ExitStatuses& exits) {
  return std::ranges::count(exits, 0, &ExitStatuses::value_type::second) > 0 &&
         Places(state, exits).are_finished(layout);
}

}  // namespace pset::cli
