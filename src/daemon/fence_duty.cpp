#include "daemon/fence_duty.hpp"

namespace pset {
namespace {

// The first member's node. One that has come back unfenced fences itself only if no other is there.
std::optional<NodeId> find_fencer(const Directory& directory, const std::string& name) {
  const SetPointer set = directory.view().find(name);
  std::optional<NodeId> unfenced;
  for (uint32_t rank = 0; set && rank < set->members.size(); ++rank) {
    const std::optional<ProcessRecord> member = directory.process(set->members.at(rank));
    if (!member || !directory.processes().is_live(set->members.at(rank))) continue;
    if (!directory.unfenced().nodes().test(member->node)) return member->node;
    if (!unfenced) unfenced = member->node;
  }
  return unfenced;
}

}  // namespace

supervision::FenceDuty fence_duty(const Node& node, const std::string& set) {
  const Directory& directory = node.directory();
  if (set.empty() || directory.unfenced().nodes().empty() || directory.ended()) return {};
  if (!node.self() || find_fencer(directory, set) != node.self()) return {};
  supervision::FenceDuty duty{.due = directory.unfenced().due()};
  duty.due.nodes.for_each([&](NodeId seat) {
    const std::string& name = node.roster().host(seat).name;
    duty.hosts.push_back(name.substr(0, name.find(':')));
  });
  return duty;
}

}  // namespace pset
