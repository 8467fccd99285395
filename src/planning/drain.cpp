#include "planning/drain.hpp"

#include <set>
#include <string>

#include "directory/wholeness.hpp"
#include "planning/repair.hpp"

namespace pset {
namespace {

struct Harm {
  size_t vacant = 0;
  std::set<std::string> empty;
};

Harm rehearse(const Bitmap& nodes, const Directory& directory, const Startup& startup,
              SparePicker spares, Duration wall_time, Effort& spent) {
  IdSet leaving;
  for (const ProcessId member : members_on(nodes, directory)) leaving.insert(member);
  spares.bar(nodes);
  spares.bar_late_nodes();
  Draft draft(directory.view(), spent);
  startup.rehearse(draft);
  Harm harm{Repair(directory, draft, leaving).run(spares, wall_time).unfilled};
  for (const auto& [name, set] : draft.working()) {
    if (set.size() == 0) harm.empty.insert(name);
  }
  return harm;
}

}  // namespace

std::vector<ProcessId> members_on(const Bitmap& nodes, const Directory& directory) {
  std::vector<ProcessId> members;
  nodes.for_each([&](NodeId node) {
    for (const ProcessId process : directory.live_processes_on(node)) {
      if (!directory.processes().is_spare(process)) members.push_back(process);
    }
  });
  return members;
}

bool would_shrink(NodeId node, const Directory& directory) {
  const std::vector<ProcessId> members = directory.live_processes_on(node);
  return std::ranges::any_of(directory.view().sets(), [&](const SetPointer& set) {
    const auto is_member = [&](ProcessId id) { return set->members.rank_of(id).has_value(); };
    return set->repair == PSET_REPAIR_SHRINK && std::ranges::any_of(members, is_member);
  });
}

Result<> check_drain(const Bitmap& nodes, const Directory& directory, const Startup& startup,
                     const SparePicker& spares, Duration wall_time, Effort& spent) {
  const Harm after = rehearse(nodes, directory, startup, spares, wall_time, spent);
  if (after.vacant == 0 && after.empty.empty()) return {};
  const Harm anyway = rehearse({}, directory, startup, spares, wall_time, spent);
  if (after.vacant > anyway.vacant) {
    const size_t vacant = after.vacant - anyway.vacant;
    return fail(PSET_CONFLICT, "that would leave {} {} vacant: too few usable spares are left",
                vacant, vacant == 1 ? "rank" : "ranks");
  }
  for (const std::string& name : after.empty) {
    if (!anyway.empty.contains(name)) return fail(PSET_CONFLICT, "that would leave {} empty", name);
  }
  return {};
}

Result<> check_dispensable(const Bitmap& nodes, const Directory& directory, Duration wall_time,
                           const Bitmap& late) {
  std::optional<NodeId> writer;
  nodes.for_each([&](NodeId node) {
    if (may_hold_results(directory, node) || directory.job_status().outdated().test(node))
      writer = node;
  });
  if (writer) {
    return fail(PSET_CONFLICT, "a task on node {} has left the job, and may be writing its results",
                writer->value);
  }
  Effort spent = 0;
  return check_drain(nodes, directory, Startup(directory), {directory, late, wall_time}, wall_time,
                     spent);
}

}  // namespace pset
