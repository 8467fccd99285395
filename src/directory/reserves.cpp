#include "directory/reserves.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "directory/id_set.hpp"
#include "directory/needs.hpp"

namespace pset {
namespace {

bool takes_spares(const Set& set) {
  return set.parents.empty() && set.repair != PSET_REPAIR_SHRINK;
}

class Survey {
 public:
  Survey(const Directory& directory, Duration wall_time)
      : directory_(directory), wall_time_(wall_time) {
    directory.view().for_each([&](const SetPointer& set) {
      if (takes_spares(*set)) sets_.push_back(set);
    });
    for (const SetPointer& set : sets_) {
      if (set->repair != PSET_REPAIR_REPLACE_LAUNCH) continue;
      set->members.tree().for_each_slot(
          [&](uint32_t /*rank*/, Slot slot) { bound_.insert(owner(slot)); });
    }
  }

  Reserves run(const Bitmap& silent) && {
    count_spares(silent);
    std::erase_if(sets_, [](const SetPointer& set) { return set->members.vacancies() == 0; });
    std::ranges::sort(
        sets_, {}, [](const SetPointer& set) -> auto& { return set->id.name; });
    for (const SetPointer& set : sets_) explain_vacancies(*set);
    return std::move(reserves_);
  }

 private:
  // One spare takes all of a process's ranks, so the strictest of its sets counts.
  [[nodiscard]] Need need_for(ProcessId member) const {
    return need_of(directory_, member,
                   bound_.contains(member) ? PSET_REPAIR_REPLACE_LAUNCH : PSET_REPAIR_REPLACE);
  }

  [[nodiscard]] std::set<Need> all_needs() const {
    std::set<Need> needs;
    IdSet seen;
    for (const SetPointer& set : sets_) {
      set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
        if (seen.insert(owner(slot))) needs.insert(need_for(owner(slot)));
      });
    }
    return needs;
  }

  void count_spares(const Bitmap& silent) {
    if (directory_.spare_count() == 0) return;
    const std::set<Need> needs = all_needs();
    std::map<Unusable, UnusableSpares> unusable;
    const ProcessTable& processes = directory_.processes();
    for (ProcessId id(1); id <= processes.highest(); id = id.next()) {
      if (!processes.is_spare(id)) continue;
      const NodeId node = processes.find(id).value_or(ProcessRecord()).node;
      const auto note = [&](Unusable why) {
        UnusableSpares& spares = unusable.try_emplace(why, why).first->second;
        ++spares.count;
        spares.nodes.set(node);
      };
      if (directory_.drained().test(node)) {
        note(Unusable::kDrainedNode);
      } else if (silent.test(node)) {
        note(Unusable::kSilentNode);
      } else if (offer(id, needs)) {
        ++reserves_.usable;
      } else {
        note(Unusable::kOtherLaunch);
      }
    }
    for (auto& [why, spares] : unusable) reserves_.unusable.push_back(std::move(spares));
  }

  // Whether the spare meets any of the needs. While no set takes spares, a publish can use any.
  bool offer(ProcessId spare, const std::set<Need>& needs) {
    const Need own = need_of(directory_, spare, PSET_REPAIR_REPLACE_LAUNCH);
    bool wanted = needs.empty();
    for (const Need& need : {own, Need{own.family}, Need{{}, own.launch}, Need()}) {
      met_.insert(need);
      wanted = wanted || needs.contains(need);
    }
    return wanted;
  }

  [[nodiscard]] Unfilled why_vacant(ProcessId former) const {
    if (directory_.processes().departure(former) == Cause::kLeft) return Unfilled::kLeft;
    if (wall_time_ < directory_.faults().vacant_until(former)) return Unfilled::kCrashes;
    if (directory_.spare_count() == 0) return Unfilled::kNoSpare;
    if (met_.empty()) return Unfilled::kSparesUnusable;
    return met_.contains(need_for(former)) ? Unfilled::kPending : Unfilled::kOtherLaunch;
  }

  void explain_vacancies(const Set& set) {
    std::map<Unfilled, VacantRanks> groups;
    set.members.tree().for_each_slot([&](uint32_t rank, Slot slot) {
      if (!is_vacant(slot)) return;
      const Unfilled why = why_vacant(owner(slot));
      VacantRanks& group = groups.try_emplace(why, set.id, Runs(), why).first->second;
      if (why == Unfilled::kCrashes) {
        const Duration until = directory_.faults().vacant_until(owner(slot));
        group.until = group.ranks.empty() ? until : std::min(group.until, until);
      }
      append(group.ranks, rank);
    });
    for (auto& [why, group] : groups) reserves_.vacant.push_back(std::move(group));
  }

  const Directory& directory_;
  Duration wall_time_;
  std::vector<SetPointer> sets_;  // that take spares
  IdSet bound_;                   // to their launch
  std::set<Need> met_;            // by some spare on a node that can be used
  Reserves reserves_;
};

}  // namespace

Reserves survey_reserves(const Directory& directory, Duration wall_time, const Bitmap& silent) {
  return Survey(directory, wall_time).run(silent);
}

std::string_view to_string(Unusable why) {
  switch (why) {
    case Unusable::kDrainedNode:
      return "on drained nodes";
    case Unusable::kSilentNode:
      return "on silent nodes";
    case Unusable::kOtherLaunch:
      return "of another launch than the ranks need";
  }
  return "unusable for an unknown reason";
}

std::string_view to_string(Unfilled why) {
  switch (why) {
    case Unfilled::kNoSpare:
      return "no spare is left";
    case Unfilled::kSparesUnusable:
      return "the spares that are left are on drained or silent nodes";
    case Unfilled::kOtherLaunch:
      return "no usable spare is of the same launch";
    case Unfilled::kCrashes:
      return "it has crashed too often";
    case Unfilled::kLeft:
      return "its process left, so only a publish fills it";
    case Unfilled::kPending:
      return "a spare is about to take it";
  }
  return "the reason is unknown";
}

}  // namespace pset
