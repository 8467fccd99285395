#include "directory/history.hpp"

#include <algorithm>
#include <bit>

namespace pset {
namespace {

constexpr uint64_t kMarkEvery = 32;
constexpr uint64_t kRunsForEachMark = 512;
constexpr uint64_t kMostMarksBetweenWholes = 32;

struct Step {
  Index index;
  SetChange change;
};

// The changes from `set` back to a whole list, newest first. `index` made `set` or a later version.
Result<std::vector<Step>> trace_back(const SetName& set, Index index,
                                     const History::ReadBatch& read) {
  std::vector<Step> steps;
  for (;;) {
    Result<Batch> batch = read(index);
    if (!batch) return tl::unexpected(batch.error());
    Index previous = index;
    std::ranges::reverse(batch->changes);
    for (Change& change : batch->changes) {
      for (SetChange& made : change.sets) {
        if (made.set.name != set.name || made.deleted) continue;
        previous = made.previous;
        if (made.set.version > set.version) continue;
        const bool first = made.whole || made.set.version == Version(1);
        steps.push_back({index, std::move(made)});
        if (first) return steps;
      }
    }
    if (previous >= index) {
      return fail(PSET_SYSTEM_ERROR, "the history of {} breaks at entry {}", to_string(set),
                  index.value);
    }
    index = previous;
  }
}

}  // namespace

bool is_due_whole(Version version, size_t run_count) {
  // Powers of two, so that a list whose length wavers can't miss its turn for ever.
  const uint64_t marks = std::bit_ceil(run_count / kRunsForEachMark);
  return version.value % (kMarkEvery * std::min(marks, kMostMarksBetweenWholes)) == 1;
}

void History::record(const SetName& set, Index index) {
  if (set.version.value % kMarkEvery == 0) marks_[set.name].push_back(index);
}

Result<SetPointer> History::find(const SetName& set, const View& view,
                                 const ReadBatch& read) const {
  const Version last = view.last_version(set.name);
  if (set.version == Version()) return fail(PSET_BAD_ARGUMENT, "versions count from 1, not 0");
  if (last == Version()) return fail(PSET_NOT_FOUND, "no set has been named {:?}", set.name);
  if (set.version > last) {
    return fail(PSET_NOT_YET, "{} is not known here; the newest is version {}", to_string(set),
                last.value);
  }
  if (SetPointer current = view.find(set.name); current && current->id == set) return current;

  const size_t mark = (set.version.value - 1) / kMarkEvery;
  const bool marked = mark < last.value / kMarkEvery;
  Result<std::vector<Step>> steps =
      trace_back(set, marked ? marks_.at(set.name)[mark] : view.last_index(set.name), read);
  if (!steps) return tl::unexpected(steps.error());

  Result<SetPointer> version;
  std::ranges::reverse(*steps);
  for (const auto& [index, change] : *steps) {
    version = next_version(version->get(), change, index, change.epoch);
    if (!version) break;
  }
  return version;
}

}  // namespace pset
