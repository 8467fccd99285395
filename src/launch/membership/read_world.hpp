// Describing a set's members run by run. A call of pset_describe for each would cost every launcher
// time for every rank of the job.
#pragma once

#include <algorithm>
#include <span>
#include "client/handles.hpp"
#include "launch/policy/options.hpp"

namespace pset::launch {

// Calls `visit(const MemberRun&)`, in the order of the ranks.
template <class Visit>
void for_each_member_run(pset_process& reader, const pset_set& set, Visit visit) {
  for (const Run& ids : set.set->members.runs()) {
    for (uint32_t done = 0; done < ids.count;) {
      MemberRun run = reader.link->describe_run(ProcessId(ids.at(done)));
      run.count = ids.stride == 1 ? std::min(run.count, ids.count - done) : 1;
      visit(run);
      done += run.count;
    }
  }
}

// Reading a world from the meeting that begins it.
// In all sets but `whole`.
[[nodiscard]] std::vector<Place> places_of(const pset_view& view, uint32_t member,
                                           std::string_view whole);

// `slot_ids` has each slot's process. Fails if the world is too large, or a rank has no program.
[[nodiscard]] Result<Met> read_meeting(const Plan& plan, pset_process& reader,
                                       const pset_result& meeting,
                                       std::span<const uint32_t> slot_ids);

// The nodes that have members in `before` and none in `after`: "node 2 (cn17)".
[[nodiscard]] std::vector<std::string> name_nodes_only_in(const Plan& plan, pset_process& reader,
                                                          const pset_set& before,
                                                          const pset_set& after);

}  // namespace pset::launch
