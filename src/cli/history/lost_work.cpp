#include "cli/history/lost_work.hpp"

#include <algorithm>

#include "cli/history/recoveries.hpp"
#include "cli/history/worlds.hpp"

namespace pset::cli {

void WorkLedger::advance(Duration time, const Change& change, const View& view) {
  if (const std::optional<Keep>& kept = change.kept) {
    const std::string& name = kept->set.name;
    on_disk_[name] = kept->value;
    // A writer in the background may commit a step that the memory has long passed.
    if (!in_memory_.contains(name) || kept->value >= sets_[name].checkpoint) {
      sets_[name] = {kept->value, time};
      in_memory_.erase(name);
    }
  }
  if (change.in_memory && change.in_memory->fate == MemoryCheckpoint::Fate::kCommitted) {
    const std::string& name = change.in_memory->world.name;
    const Progress before = std::exchange(sets_[name], {change.in_memory->id.number, time});
    const Duration work = time - before.working_since.value_or(meeting_[name]);
    in_memory_[name].push_back({change.in_memory->id.number, std::max(work, Duration())});
  }
  if (change.note && is_first_progress(*change.note)) {
    const auto set = sets_.find(change.note->world.name);
    if (set != sets_.end()) set->second.working_since = time;
  }
  for (const Met& met : change.met) {
    if (met.meeting != 1) continue;
    for (const std::string& name : sets_within(met.set.name, view)) {
      meeting_[name] = time;
      if (const auto set = sets_.find(name); set != sets_.end()) set->second.working_since = time;
    }
  }
}

void WorkLedger::stand_still(Duration from, Duration to) {
  for (auto& [name, set] : sets_) {
    if (set.working_since && *set.working_since <= from) *set.working_since += to - from;
  }
}

std::optional<LostWork> WorkLedger::interrupt(Duration time, const std::string& set) {
  const auto found = sets_.find(set);
  if (found == sets_.end()) return std::nullopt;
  if (!found->second.working_since && !meeting_.contains(set)) return std::nullopt;
  const Duration since = std::exchange(found->second.working_since, std::nullopt).value_or(time);
  // The two times may be of different coordinators' clocks.
  return LostWork{found->second.checkpoint, std::max(time - since, Duration())};
}

Duration WorkLedger::lose_memory(const std::string& set) {
  const Duration lost = go_back(set, std::nullopt);
  if (on_disk_.contains(set)) sets_[set].checkpoint = on_disk_[set];
  return lost;
}

Duration WorkLedger::go_back(const std::string& set, std::optional<int64_t> checkpoint) {
  Duration lost{};
  std::vector<LostWork>& commits = in_memory_[set];
  for (; !commits.empty() && commits.back().checkpoint > checkpoint; commits.pop_back())
    lost += commits.back().time;
  if (commits.empty()) in_memory_.erase(set);
  if (!checkpoint && !on_disk_.contains(set)) sets_.erase(set);
  if (checkpoint && sets_.contains(set)) sets_[set].checkpoint = *checkpoint;
  return lost;
}

}  // namespace pset::cli
