#include "planning/root_ports.hpp"

#include "base/job_identity.hpp"

namespace pset {

void choose_root_ports(std::vector<Met>& meetings, const Directory& directory, Duration wall_time) {
  if (!directory.declares_worlds()) return;
  std::map<NodeId, std::set<uint32_t>> pairs_taken;  // each as its ports divided by 2
  for (Met& met : meetings) {
    if (met.meeting != 1 || directory.world(met.set.name) == nullptr) continue;
    const ProcessId root = directory.view().find(met.set.name)->members.at(0);
    const NodeId node = directory.process(root).value_or(ProcessRecord()).node;
    const auto [place, is_new] = pairs_taken.try_emplace(node);
    std::set<uint32_t>& taken = place->second;
    if (is_new) {
      for (const WorldRecord* other : directory.worlds_on(node))
        taken.insert(other->state.root_port / 2);
    }
    // A launcher's slots take under a third of the pairs, so a few draws will do.
    constexpr uint32_t kMostDraws = 100;
    for (uint32_t draw = 0; draw < kMostDraws; ++draw) {
      met.root_port =
          default_port_for(fmt::format("{} {} {}", to_string(met.set), wall_time.count(), draw));
      if (taken.insert(met.root_port / 2).second) break;
    }
  }
}

}  // namespace pset
