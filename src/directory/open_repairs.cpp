#include "directory/open_repairs.hpp"

#include <algorithm>
#include <utility>

namespace pset {
namespace {

bool are_apart(const Members& some, const Members& others) {
  for (uint32_t rank = 0; rank < some.size(); ++rank) {
    if (some.at(rank) != ProcessId() && others.rank_of(some.at(rank))) return false;
  }
  return some.size() != 0;
}

}  // namespace

void OpenRepairs::apply(Index index, const Change& change, const View& view) {
  if (!change.sets.empty() && std::exchange(lost_in_, Index()) == index) open(change, view);
  for (const SetChange& changed : change.sets) {
    if (!changed.deleted) continue;
    for (Repair& repair : open_) std::erase(repair.sets, changed.set.name);
  }
  for (const Met& met : change.met) close(met.set.name, view);
  std::erase_if(open_, [](const Repair& repair) { return repair.sets.empty(); });
}

void OpenRepairs::open(const Change& change, const View& view) {
  Repair repair{.epoch = view.epoch(), .only_shrank = true};
  for (const SetChange& changed : change.sets) {
    const SetPointer set = view.find(changed.set.name);
    if (!set || view.all_meetings(changed.set.name) == 0) continue;
    repair.sets.push_back(changed.set.name);
    const auto is_in = [&](const Enlisted& one) {
      return set->members.rank_of(one.spare).has_value();
    };
    if (set->members.vacancies() != 0 || std::ranges::any_of(change.enlisted, is_in))
      repair.only_shrank = false;
  }
  const auto same = std::ranges::find(open_, repair.sets, &Repair::sets);
  if (same == open_.end()) return open_.push_back(std::move(repair));
  same->epoch = repair.epoch;
  same->only_shrank &= repair.only_shrank;
}

// A program meets on one of its overlapping sets, and takes the others from that meeting's view.
void OpenRepairs::close(const std::string& met, const View& view) {
  const SetPointer set = view.find(met);
  for (Repair& repair : open_) {
    if (!set || std::erase(repair.sets, met) == 0) continue;
    std::erase_if(repair.sets, [&](const std::string& name) {
      const SetPointer other = view.find(name);
      return !other || !are_apart(other->members, set->members);
    });
  }
}

std::optional<End> OpenRepairs::loss(Epoch seen) const {
  for (const Repair& repair : open_) {
    if (repair.sets.empty() || (repair.only_shrank && repair.epoch <= seen)) continue;
    return End{kResultsLost, fmt::format("results may be lost: {} lost a member, and had not met "
                                         "again when the program ended the job",
                                         repair.sets.front())};
  }
  return std::nullopt;
}

}  // namespace pset
