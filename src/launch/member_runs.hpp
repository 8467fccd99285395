// Describing a set's members run by run. A call of pset_describe for each would cost every launcher
// time for every rank of the job.
#pragma once

#include <algorithm>

#include "client/handles.hpp"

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

}  // namespace pset::launch
