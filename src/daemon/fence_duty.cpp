#include "daemon/fence_duty.hpp"

namespace pset {
namespace {

// The first member's node that has a command. One that is unfenced fences itself only if no other
// is there.
std::optional<NodeId> find_fencer(const Directory& directory, const std::string& name) {
  const SetPointer set = directory.view().find(name);
  std::optional<NodeId> unfenced;
  for (uint32_t rank = 0; set && rank < set->members.size(); ++rank) {
    const std::optional<ProcessRecord> member = directory.process(set->members.at(rank));
    if (!member || !directory.processes().is_live(set->members.at(rank))) continue;
    if (!directory.unfenced().fencers().test(member->node)) continue;
    if (!directory.unfenced().find(member->node)) return member->node;
    if (!unfenced) unfenced = member->node;
  }
  return unfenced;
}

// With many worlds one launcher fences for all, since the unfenced nodes are the job's.
std::optional<NodeId> find_fencer_among_worlds(const Directory& directory) {
  std::optional<NodeId> unfenced;
  for (const auto& [name, record] : directory.worlds()) {
    const std::optional<NodeId> found = record.end ? std::nullopt : find_fencer(directory, name);
    if (found && !directory.unfenced().find(*found)) return found;
    if (!unfenced) unfenced = found;
  }
  return unfenced;
}

}  // namespace

supervision::FenceDuty fence_duty(const Node& node, const std::string& set) {
  const Directory& directory = node.directory();
  const std::optional<NodeId> self = node.self();
  if (set.empty() || !self || directory.unfenced().empty() || directory.ended()) return {};
  supervision::FenceDuty duty{.own = directory.unfenced().find(*self)};
  const std::optional<NodeId> fencer = directory.declares_worlds()
                                           ? find_fencer_among_worlds(directory)
                                           : find_fencer(directory, set);
  if (fencer != self) return duty;
  for (const UnfencedNode& unfenced : directory.unfenced().all()) {
    const std::string& name = node.roster().host(unfenced.node).name;
    duty.hosts.push_back({name.substr(0, name.find(':')), unfenced});
  }
  return duty;
}

}  // namespace pset
