#include "planning/drain.hpp"

#include "planning/repair.hpp"

namespace pset {

std::vector<ProcessId> members_on(const Bitmap& nodes, const Directory& directory) {
  std::vector<ProcessId> members;
  nodes.for_each([&](NodeId node) {
    for (const ProcessId process : directory.live_processes_on(node)) {
      if (!directory.processes().is_spare(process)) members.push_back(process);
    }
  });
  return members;
}

Result<> check_drain(const Bitmap& nodes, const Directory& directory, const Startup& startup,
                     SparePicker spares, Duration wall_time, Effort& spent) {
  IdSet leaving;
  for (const ProcessId member : members_on(nodes, directory)) leaving.insert(member);
  spares.bar(nodes);
  Draft draft(directory.view(), spent);
  const size_t unfilled =
      Repair(directory, draft, leaving).run(spares, startup, wall_time).unfilled;
  if (unfilled > 0) {
    return fail(PSET_CONFLICT, "that would leave {} {} vacant: too few usable spares are left",
                unfilled, unfilled == 1 ? "rank" : "ranks");
  }
  for (const auto& [name, set] : draft.working()) {
    if (set.slots.empty()) return fail(PSET_CONFLICT, "that would leave {} empty", name);
  }
  return {};
}

Result<> check_drain(const Bitmap& nodes, const Directory& directory, Duration wall_time) {
  std::vector<ProcessId> pool = directory.processes().spares();
  const Bitmap late;
  Effort spent = 0;
  return check_drain(nodes, directory, Startup(directory), {pool, directory, late, wall_time},
                     wall_time, spent);
}

}  // namespace pset
