#include "directory/spares.hpp"

#include <algorithm>
#include <functional>

namespace pset {

std::vector<ProcessId> SparePicker::worst_first(std::optional<uint32_t> launch) {
  std::erase_if(pool_, [&](ProcessId id) { return !directory_.processes().is_spare(id); });
  if (!std::ranges::is_sorted(pool_, std::greater())) std::ranges::sort(pool_, std::greater());
  std::vector<ProcessId> doubtful;
  std::vector<ProcessId> sound;
  for (const ProcessId id : pool_) {
    const ProcessRecord spare = directory_.process(id).value_or(ProcessRecord());
    if (directory_.drained().test(spare.node) || (launch && spare.label.launch != *launch))
      continue;
    const bool doubted =
        late_.test(spare.node) || directory_.faults().flaps(spare.node, wall_time_);
    (doubted ? doubtful : sound).push_back(id);
  }
  doubtful.insert(doubtful.end(), sound.begin(), sound.end());
  return doubtful;
}

std::optional<ProcessId> SparePicker::take(std::optional<uint32_t> launch) {
  const auto [place, fresh] = stacks_.try_emplace(launch);
  std::vector<ProcessId>& stack = place->second;
  if (fresh) stack = worst_first(launch);
  while (!stack.empty()) {
    const ProcessId spare = stack.back();
    stack.pop_back();
    if (reserve(spare)) return spare;
  }
  return std::nullopt;
}

}  // namespace pset
