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
      : directory_(directory), wall_time_(wall_time), needs_(directory) {
    directory.view().for_each([&](const SetPointer& set) {
      if (takes_spares(*set)) sets_.push_back(set);
    });
    for (const SetPointer& set : sets_) {
      if (set->repair != PSET_REPAIR_REPLACE_LAUNCH && set->members.vacancies() == 0) continue;
      set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
        needs_.note(owner(slot), set->id.name, set->repair);
      });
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
  struct Stock {
    std::map<NodeId, uint32_t> counts;
    bool wanted = false;
    bool related = false;  // it would be wanted if it were of another launch
  };

  [[nodiscard]] static Need of_any_launch(Need need) {
    need.launch.reset();
    return need;
  }

  [[nodiscard]] bool can_meet(const Need& need) {
    const auto [known, fresh] = can_meet_.try_emplace(need, false);
    bool& met = known->second;
    if (fresh) need.for_each_match(stock_, [&](Stock& /*one*/) { met = true; });
    return met;
  }

  [[nodiscard]] std::set<Need> all_needs() {
    std::set<Need> needs;
    IdSet seen;
    for (const SetPointer& set : sets_) {
      set->members.tree().for_each_slot([&](uint32_t /*rank*/, Slot slot) {
        if (seen.insert(owner(slot))) needs.insert(needs_.in_place_of(owner(slot)));
      });
    }
    return needs;
  }

  void count_spares(const Bitmap& silent) {
    if (directory_.spare_count() == 0) return;
    std::map<Unusable, UnusableSpares> unusable;
    const auto note = [&](Unusable why, NodeId node, uint32_t count) {
      UnusableSpares& spares = unusable.try_emplace(why, UnusableSpares{why}).first->second;
      spares.count += count;
      spares.nodes.set(node);
    };
    const ProcessTable& processes = directory_.processes();
    for (const ProcessId id : processes.spares()) {
      const NodeId node = processes.find(id).value_or(ProcessRecord()).node;
      if (directory_.drained().test(node)) {
        note(Unusable::kDrainedNode, node, 1);
      } else if (silent.test(node)) {
        note(Unusable::kSilentNode, node, 1);
      } else {
        ++stock_[kind_of(directory_, id)].counts[node];
      }
    }
    const std::set<Need> needs = all_needs();
    for (const Need& need : needs) {
      need.for_each_match(stock_, [](Stock& one) { one.wanted = true; });
      of_any_launch(need).for_each_match(stock_, [](Stock& one) { one.related = true; });
    }
    for (const auto& [kind, stock] : stock_) {
      for (const auto& [node, count] : stock.counts) {
        // While no set takes spares, a publish can use any.
        if (stock.wanted || needs.empty()) {
          reserves_.usable += count;
        } else {
          note(stock.related ? Unusable::kOtherLaunch : Unusable::kOtherFamily, node, count);
        }
      }
    }
    for (auto& [why, spares] : unusable) reserves_.unusable.push_back(std::move(spares));
  }

  [[nodiscard]] bool has_too_few_spares(ProcessId former) const {
    const WorldRecord* world = directory_.world_of(former);
    const SetPointer set = world != nullptr ? directory_.view().find(world->name()) : nullptr;
    return set && set->members.vacancies() > reserves_.usable;
  }

  [[nodiscard]] Unfilled why_vacant(ProcessId former, const std::optional<CrashBar>& bar) {
    if (directory_.processes().departure(former) == Cause::kLeft) return Unfilled::kLeft;
    if (bar) return bar->allows_none() ? Unfilled::kCrashes : Unfilled::kCrashesThere;
    const Need need = needs_.in_place_of(former);
    if (need.own_process) return Unfilled::kNobodyCame;
    if (directory_.spare_count() == 0) return Unfilled::kNoSpare;
    if (stock_.empty()) return Unfilled::kSparesUnusable;
    if (can_meet(need))
      return has_too_few_spares(former) ? Unfilled::kTooFewSpares : Unfilled::kPending;
    return can_meet(of_any_launch(need)) ? Unfilled::kOtherLaunch : Unfilled::kOtherFamily;
  }

  void explain_vacancies(const Set& set) {
    std::map<Unfilled, VacantRanks> groups;
    set.members.tree().for_each_slot([&](uint32_t rank, Slot slot) {
      if (!is_vacant(slot)) return;
      const std::optional<CrashBar> bar = directory_.faults().bar(owner(slot), wall_time_);
      const Unfilled why = why_vacant(owner(slot), bar);
      VacantRanks& group = groups.try_emplace(why, VacantRanks{set.id, {}, why}).first->second;
      if (bar && why != Unfilled::kLeft) {
        group.until = group.ranks.empty() ? bar->until : std::min(group.until, bar->until);
      }
      append(group.ranks, rank);
    });
    for (auto& [why, group] : groups) reserves_.vacant.push_back(std::move(group));
  }

  const Directory& directory_;
  Duration wall_time_;
  Needs needs_;
  std::vector<SetPointer> sets_;  // that take spares
  std::map<Kind, Stock> stock_;   // of spares on nodes that can be used
  std::map<Need, bool> can_meet_;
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
    case Unusable::kOtherFamily:
      return "of another family than the ranks need";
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
    case Unfilled::kOtherFamily:
      return "no usable spare is of the same family";
    case Unfilled::kCrashesThere:
      return "it has crashed too often where it has run";
    case Unfilled::kNobodyCame:
      return "no rank of the set came in time, and the layout gives it no family to take spares "
             "from";
    case Unfilled::kLeft:
      return "its process left, so only a publish fills it";
    case Unfilled::kTooFewSpares:
      return "the spares are too few to make its world whole";
    case Unfilled::kPending:
      return "a spare is about to take it";
  }
  return "the reason is unknown";
}

}  // namespace pset
