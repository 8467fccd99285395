#include "directory/applied_state.hpp"

#include <algorithm>

namespace pset {

bool AppliedState::valid() const {
  const auto is_live = [&](const Cohort& cohort) {
    for (uint32_t member = 0; member < cohort.count; ++member) {
      if (!directory.processes().is_live(cohort.process(member))) return false;
    }
    return true;
  };
  return live.size() == directory.live_count() && std::ranges::all_of(live.cohorts(), is_live);
}

Result<Batch> apply_entry(Directory& directory, Index index, Duration time,
                          std::string_view bytes) {
  Result<Batch> batch = decode<Batch>(bytes);
  if (!batch) return batch;
  for (const Change& change : batch->changes) {
    const Result<> done = directory.apply(index, time, change);
    if (!done) return tl::unexpected(done.error());
  }
  return batch;
}

}  // namespace pset
