#include "cli/recoveries.hpp"

#include <algorithm>
#include <array>

#include "local/admin.hpp"

namespace pset::cli {
namespace {

bool are_whole(const std::vector<std::string>& names, const View& view) {
  return std::ranges::none_of(names, [&](const std::string& name) {
    const SetPointer set = view.find(name);
    return set && (set->members.vacancies() > 0 || admin::is_emptied(*set));
  });
}

}  // namespace

const char* to_text(Recovery::State state) {
  constexpr std::array kWords{"not needed",    "repaired",     "recovered",
                              "not met again", "not repaired", "ended the job"};
  return kWords.at(static_cast<size_t>(state));
}

void Recoveries::add_fault(Duration time, const std::set<std::vector<std::string>>& losses) {
  for (const std::vector<std::string>& sets : losses) {
    if (!sets.empty()) open_.push_back({recoveries_.size(), time, sets});
  }
  recoveries_.emplace_back();
}

void Recoveries::advance(Duration time, const Change& change, const View& view) {
  for (const Met& met : change.met) {
    ever_met_.insert(met.set.name);
    for (Loss& loss : open_) loss.met = loss.met || std::ranges::count(loss.sets, met.set.name) > 0;
  }
  open_.remove_if([&](const Loss& loss) {
    if (!loss.met || !are_whole(loss.sets, view)) return false;
    Recovery& recovery = recoveries_[loss.fault];
    // The two times may be of different coordinators' clocks, so the difference can be negative.
    recovery = {Recovery::State::kRecovered, std::max(recovery.taken, time - loss.since)};
    return true;
  });
}

std::vector<Recovery> Recoveries::finish(const View& view) && {
  using enum Recovery::State;
  const auto meets = [&](const std::string& set) {
    return ever_met_.contains(set) && view.find(set);
  };
  for (const Loss& loss : open_) {
    const Recovery::State whole = std::ranges::any_of(loss.sets, meets) ? kUnmet : kRepaired;
    Recovery::State& state = recoveries_[loss.fault].state;
    state = std::max(state, are_whole(loss.sets, view) ? whole : kBroken);
  }
  return std::move(recoveries_);
}

}  // namespace pset::cli
