#include "cli/run/run_status.hpp"

#include <algorithm>
#include <map>

#include "cli/daemons.hpp"
#include "cli/failure.hpp"
#include "cli/history/replay.hpp"
#include "cli/observer.hpp"
#include "directory/slot.hpp"

namespace pset::cli {
namespace {

std::set<uint32_t> other_than_spares(const Directory& directory, std::set<uint32_t> ranks) {
  for (const ProcessId spare : directory.processes().spares()) {
    const Label label = directory.process(spare).value_or(ProcessRecord()).label;
    if (label.launch == 0) ranks.erase(label.rank);
  }
  return ranks;
}

// A spare may have chosen its own label. Then no process shows under its rank, as for one that has
// yet to attach, and only a count tells: each needs an idle spare that is no other rank's.
bool are_spares_of_other_labels(const Directory& directory, const Layout& layout,
                                const std::set<uint32_t>& ranks, size_t known_spares) {
  bool doubtful = std::ranges::any_of(layout.sets, [&](const LayoutSet& set) {
    return std::ranges::any_of(expand(set.ranks),
                               [&](uint32_t rank) { return ranks.contains(rank); });
  });
  for (ProcessId id(1); id <= directory.processes().highest(); id = id.next()) {
    const std::optional<ProcessRecord> record = directory.process(id);
    if (!record || record->spare) continue;
    // One that has left may be any rank, which is still writing its results.
    doubtful |= record->label.launch == 0 ? ranks.contains(record->label.rank)
                                          : directory.processes().departure(id) == Cause::kLeft;
  }
  return !doubtful && known_spares + ranks.size() <= directory.spare_count();
}

class Places {
 public:
  explicit Places(Layout layout = {}) : layout_(std::move(layout)) {}

  // Takes each event of the replay.
  void note(const Event& event, const Replay& replay) {
    if (layout_.sets.empty()) layout_ = replay.directory().layout();
    if (event.change == nullptr) return;
    note_spares(event);
    for (const SetChange& changed : event.change->sets) {
      const std::string& name = changed.set.name;
      // The layout's ranks are what was launched, even if the program has deleted their set.
      if (changed.deleted && std::ranges::count(layout_.sets, name, &LayoutSet::name) > 0)
        deleted_.try_emplace(name, replay.before().find(name));
      if (SetPointer set = replay.directory().view().find(name)) {
        present_[name] = std::move(set);
      } else {
        present_.erase(name);
      }
    }
  }

  [[nodiscard]] int status(Directory directory, const std::vector<RankExit>& exits,
                           const std::set<uint32_t>& running) {
    directory_ = std::move(directory);
    for (const RankExit& exit : exits) exits_[exit.label] = exit;
    busy_ = other_than_spares(directory_, running);
    if (std::ranges::count(exits, 0, &RankExit::status) != 0 && are_finished()) return 0;
    const auto failure =
        std::ranges::find_if(exits, [](const RankExit& exit) { return exit.status != 0; });
    return failure == exits.end() ? 1 : failure->status;
  }

 private:
  [[nodiscard]] bool are_finished() const {
    bool finished = true;
    for (const Sets* sets : {&present_, &deleted_}) {
      for (const auto& [name, set] : *sets) {
        if (!set || !set->parents.empty() || set->repair == PSET_REPAIR_SHRINK) continue;
        set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
          finished = finished && is_finished(last_heir(owner(slot)));
        });
      }
    }
    for (const LayoutSet& set : layout_.sets) {
      const bool has_formed = present_.contains(set.name) || deleted_.contains(set.name);
      if (has_formed || set.repair == PSET_REPAIR_SHRINK) continue;
      for (const uint32_t rank : expand(set.ranks)) {
        finished = finished && exits_.contains({0, rank}) && exits_.at({0, rank}).status == 0;
      }
    }
    return finished;
  }

  using Sets = std::map<std::string, SetPointer>;
  struct Succession {
    ProcessId predecessor;
    Index index;
  };

  void note_spares(const Event& event) {
    for (const Enlisted& pairs : event.change->enlisted) {
      if (pairs.predecessor == ProcessId()) continue;
      for (uint32_t pair = 0; pair <= pairs.followers; ++pair) {
        const ProcessId spare(pairs.spare.value + pair);
        const ProcessId predecessor(pairs.predecessor.value + pair);
        successions_[spare] = {predecessor, event.index};
        successors_[predecessor] = spare;
      }
    }
  }

  [[nodiscard]] ProcessId last_heir(ProcessId process) const {
    while (successors_.contains(process)) process = successors_.at(process);
    return process;
  }

  [[nodiscard]] std::optional<RankExit> exit_of(ProcessId process) const {
    const auto exit = exits_.find(label_of(process));
    return exit == exits_.end() ? std::nullopt : std::optional(exit->second);
  }

  // To the job, an exit without pset_leave is a crash whatever its status. So a spare that is still
  // waiting may hold a rank that has been finished.
  [[nodiscard]] bool is_finished(ProcessId process) const {
    while (process != ProcessId()) {
      const std::optional<Cause> cause = directory_.processes().departure(process);
      if (cause && cause != Cause::kCrashed && cause != Cause::kLeft && cause != Cause::kNeverCame)
        return false;  // it was put out, however it exited then
      const auto found = successions_.find(process);
      const Succession came = found == successions_.end() ? Succession() : found->second;
      if (const std::optional<RankExit> exit = exit_of(process)) {
        // The job may give a rank to a spare of whose exit it has yet to hear.
        if (cause == Cause::kLeft || exit->last_read >= came.index) return exit->status == 0;
      } else if (cause) {
        const Label label = label_of(process);
        return cause == Cause::kLeft && !(label.launch == 0 && busy_.contains(label.rank));
      }
      process = came.predecessor;
    }
    return false;
  }

  // One that never attached has the id that was kept for its rank.
  [[nodiscard]] Label label_of(ProcessId process) const {
    const std::optional<ProcessRecord> record = directory_.process(process);
    return record ? record->label : Label{0, process.value - 1};
  }

  Layout layout_;
  std::map<Label, RankExit> exits_;
  Directory directory_;
  std::set<uint32_t> busy_;                      // ranks that are running, and not as spares
  std::map<ProcessId, Succession> successions_;  // by the spare
  std::map<ProcessId, ProcessId> successors_;
  Sets present_;
  Sets deleted_;  // the layout's, as they were then
};

}  // namespace

bool are_spares(const std::filesystem::path& state, const Layout& layout,
                const std::set<uint32_t>& ranks) {
  try {
    Replay replay(state);
    if (replay.lacks_entries()) return false;
    replay.run([](const Event& /*event*/) {});
    const std::set<uint32_t> others = other_than_spares(replay.directory(), ranks);
    return others.empty() || are_spares_of_other_labels(replay.directory(), layout, others,
                                                        ranks.size() - others.size());
  } catch (const Failure&) {
    return false;  // then the patience decides
  }
}

int status_by_exits(const std::filesystem::path& state, const Layout& layout,
                    const std::vector<RankExit>& exits, const std::set<uint32_t>& running) {
  Places places(layout);
  try {
    Replay replay(state);
    if (replay.lacks_entries()) throw Failure(PSET_SYSTEM_ERROR, "{}", replay.gap());
    replay.run([&](const Event& event) { places.note(event, replay); });
    return places.status(replay.directory(), exits, running);
  } catch (const Failure& failure) {
    progress(failure.what());  // then no spare is known to have taken a rank
    return Places(layout).status({}, exits, running);
  }
}

std::optional<LoggedExits> judge_logged_exits(const std::filesystem::path& dir) {
  std::ignore = Observer(find_job(dir)).latest();  // or this node might lack the last exits
  Replay replay(dir);
  if (!replay.gap().empty())
    throw Failure(PSET_SYSTEM_ERROR, "the tasks' exits can't be judged here: {}", replay.gap());
  Places places;
  std::vector<RankExit> exits;
  LoggedExits judged;
  replay.run([&](const Event& event) {
    places.note(event, replay);
    if (event.change == nullptr) return;
    for (const Departed& departed : event.change->departed)
      judged.ends_in_node_loss = is_node_fault(departed.cause);
    if (const auto& status = event.change->status; status && event.kind == EventKind::kExit)
      exits.insert(exits.end(), status->exits.begin(), status->exits.end());
  });
  if (exits.empty()) return std::nullopt;
  judged.status = places.status(replay.directory(), exits, {});
  return judged;
}

}  // namespace pset::cli
