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
      replay.run([&](const Event& event) {
        if (event.change == nullptr) return;
        note_spares(*event.change);
        for (const SetChange& changed : event.change->sets) {
          if (SetPointer set = replay.directory().view().find(changed.set.name))
            last_[changed.set.name] = std::move(set);
        }
      });
      directory_ = replay.directory();
    } catch (const Failure& failure) {
      progress(failure.what());  // then no spare is known to have taken a rank
    }
  }

  [[nodiscard]] bool are_finished(const Layout& layout) const {
    bool finished = true;
    for (const auto& [name, set] : last_) {
      if (!set->parents.empty() || set->repair == PSET_REPAIR_SHRINK) continue;
      // The layout's ranks are what was launched, even if the program has deleted their set.
      if (!directory_.view().find(name) &&
          std::ranges::count(layout.sets, name, &LayoutSet::name) == 0) {
        continue;
      }
      set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
        finished = finished && is_finished(last_heir(owner(slot)));
      });
    }
    for (const LayoutSet& set : layout.sets) {
      if (last_.contains(set.name) || set.repair == PSET_REPAIR_SHRINK) continue;
      for (const uint32_t rank : expand(set.ranks)) {
        finished = finished && exits_.contains(rank) && exits_.at(rank).status == 0;
      }
    }
    return finished;
  }

 private:
  void note_spares(const Change& change) {
    for (const Enlisted& pairs : change.enlisted) {
      if (pairs.predecessor == ProcessId()) continue;
      for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
        const ProcessId spare(pairs.spare.value + pair);
        const ProcessId predecessor(pairs.predecessor.value + pair);
        predecessors_[spare] = predecessor;
        successors_[predecessor] = spare;
      }
    }
  }

  [[nodiscard]] ProcessId last_heir(ProcessId process) const {
    while (successors_.contains(process)) process = successors_.at(process);
    return process;
  }

  [[nodiscard]] std::optional<RankExit> exit_of(ProcessId process) const {
    const Label label = label_of(process);
    const auto exit = label.launch == 0 ? exits_.find(label.rank) : exits_.end();
    return exit == exits_.end() ? std::nullopt : std::optional(exit->second);
  }

  // The job may give a rank to a spare of whose exit it has yet to hear.
  [[nodiscard]] bool has_crashed_since(ProcessId process, const RankExit& heirs) const {
    if (directory_.processes().departure(process) != Cause::kCrashed) return false;
    const std::optional<RankExit> exit = exit_of(process);
    return exit && exit->look > heirs.look;
  }

  // To the job, an exit without pset_leave is a crash whatever its status. So a spare that is still
  // waiting may hold a rank that has been finished.
  [[nodiscard]] bool is_finished(ProcessId process) const {
    while (process != ProcessId()) {
      const std::optional<Cause> cause = directory_.processes().departure(process);
      if (cause && cause != Cause::kCrashed && cause != Cause::kLeft && cause != Cause::kNeverCame)
        return false;  // it was put out, however it exited then
      const auto found = predecessors_.find(process);
      const ProcessId before = found == predecessors_.end() ? ProcessId() : found->second;
      if (const std::optional<RankExit> exit = exit_of(process)) {
        if (!has_crashed_since(before, *exit)) return exit->status == 0;
      } else if (cause) {
        return cause == Cause::kLeft;
      }
      process = before;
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
  std::map<ProcessId, ProcessId> successors_;
  std::map<std::string, SetPointer> last_;  // of each name, deleted or not
};

}  // namespace

bool has_succeeded(const std::filesystem::path& state, const Layout& layout,
                   const ExitStatuses& exits) {
  return std::ranges::any_of(exits, [](const auto& exit) { return exit.second.status == 0; }) &&
         Places(state, exits).are_finished(layout);
}

}  // namespace pset::cli
