#include "cli/history/recoveries.hpp"

#include <algorithm>
#include <array>

namespace pset::cli {

const char* to_text(Recovery::State state) {
  constexpr std::array kWords{"not needed",      "repaired",      "recovered",    "set deleted",
                              "ended its world", "not met again", "not repaired", "ended the job"};
  return kWords.at(static_cast<size_t>(state));
}

// One that has been deleted is; one that has yet to be formed is not.
bool Recoveries::are_whole(const std::vector<std::string>& names, const View& view) const {
  return std::ranges::none_of(names, [&](const std::string& name) {
    const SetPointer set = view.find(name);
    return set ? is_damaged_(*set) : view.last_version(name) == Version();
  });
}

// A set that has met only once may have done so just to begin the job.
void Recoveries::add_fault(Duration time, const std::set<std::vector<std::string>>& losses,
                           const View& before) {
  for (const std::vector<std::string>& sets : losses) {
    if (sets.empty()) continue;
    Loss& loss = open_.emplace_back(Loss{recoveries_.size(), time, sets});
    for (const std::string& set : sets) {
      if (before.meetings(set) > 0 && before.all_meetings(set) > 1) loss.owed.insert(set);
    }
  }
  recoveries_.emplace_back();
}

void Recoveries::advance(Duration time, const Change& change, const View& view) {
  for (const Met& met : change.met) {
    ever_met_.insert(met.set.name);
    if (open_.empty()) continue;
    const std::set<std::string> within = sets_within(met.set.name, view);
    for (Loss& loss : open_) {
      loss.met = loss.met || std::ranges::count(loss.sets, met.set.name) > 0;
      std::erase_if(loss.owed, [&](const std::string& set) { return within.contains(set); });
    }
  }
  for (Loss& loss : open_) {
    const auto is_gone = [&](const std::string& set) { return !view.find(set); };
    if (!loss.repaired && are_whole(loss.sets, view)) {
      loss.repaired = true;
      loss.deleted = std::ranges::any_of(loss.sets, is_gone);
    }
    std::erase_if(loss.owed, is_gone);
  }
  open_.remove_if([&](const Loss& loss) {
    if (!loss.met || !loss.owed.empty() || !are_whole(loss.sets, view)) return false;
    Recovery& recovery = recoveries_[loss.fault];
    // The two times may be of different coordinators' clocks, so the difference can be negative.
    recovery = {Recovery::State::kRecovered, std::max(recovery.taken, time - loss.since)};
    return true;
  });
}

std::vector<Recovery> Recoveries::finish(const View& view, bool finished) && {
  using enum Recovery::State;
  const auto meets = [&](const std::string& set) {
    return !finished && ever_met_.contains(set) && view.find(set);
  };
  for (const Loss& loss : open_) {
    const Recovery::State settled = loss.deleted ? kDeleted : kRepaired;
    const Recovery::State whole = std::ranges::any_of(loss.sets, meets) ? kUnmet : settled;
    Recovery::State& state = recoveries_[loss.fault].state;
    state = std::max(state, loss.repaired || are_whole(loss.sets, view) ? whole : kBroken);
  }
  return std::move(recoveries_);
}

}  // namespace pset::cli
