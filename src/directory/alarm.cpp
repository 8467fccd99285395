#include "directory/alarm.hpp"

#include <algorithm>

#include "directory/run_math.hpp"

namespace pset {
namespace {

bool holds(const Runs& runs, ProcessId process) {
  return std::ranges::any_of(
      runs, [&](const Run& run) { return position_in(run, process.value).has_value(); });
}

}  // namespace

const Alarm::Doomed* Alarm::find(std::string_view name) const {
  const auto found =
      std::ranges::find_if(sets, [&](const Doomed& doomed) { return doomed.set.name == name; });
  return found == sets.end() ? nullptr : &*found;
}

bool Alarm::evicts(ProcessId process) const { return holds(leaving, process); }

std::optional<Guests> Guests::of(const SetName& set, const View& view, const Alarm* alarm) {
  SetPointer current = view.find(set.name);
  if (!current) return std::nullopt;
  if (current->id.version == set.version) return Guests(std::move(current), nullptr, nullptr);
  const Alarm::Doomed* doomed = alarm ? alarm->find(set.name) : nullptr;
  if (!doomed || doomed->set.version.next() != set.version) return std::nullopt;
  return Guests(std::move(current), alarm, doomed);
}

bool Guests::has(ProcessId process) const {
  if (has_spare(process)) return true;
  return !(alarm_ && alarm_->evicts(process)) && current_->members.rank_of(process);
}

bool Guests::has_spare(ProcessId process) const {
  return doomed_ && holds(doomed_->joining, process);
}

}  // namespace pset
