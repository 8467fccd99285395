#include "directory/history.hpp"

#include <algorithm>
#include <bit>

namespace pset {
namespace {

constexpr uint64_t kMarkEvery = 32;
constexpr size_t kMostRunsLoggedWhole = 1024;
constexpr size_t kRunsInAnExcerpt = 16;
constexpr size_t kLongestSweep = 512;  // in versions

struct Step {
  Index index;
  SetChange change;
};

// No member's rank falls by more than this.
uint64_t shrinkage(const SetChange& change) {
  uint64_t total = 0;
  for (const Splice& splice : change.splices) {
    total += splice.removed - std::min<uint64_t>(splice.removed, length(splice.inserted));
  }
  return total;
}

// Takes a set's changes from the newest back, until their excerpts have named every member.
class Sweep {
 public:
  // True if no earlier change is needed.
  bool ends_with(const SetChange& change) {
    if (const auto& excerpt = change.excerpt) {
      const uint64_t end = excerpt->rank + length(excerpt->slots);
      if (end >= std::min<uint64_t>(unknown_, excerpt->list_size)) {
        unknown_ = std::min<uint64_t>(unknown_, excerpt->rank);
      }
    }
    if (unknown_ == 0) return true;
    unknown_ += shrinkage(change);
    return false;
  }

 private:
  uint64_t unknown_ = kMaxProcesses;  // the members not yet named are all below this rank
};

// Makes the change also write its excerpt over the list. The oldest of a sweep begins with a list
// of blanks, which the others then fill.
void fold_excerpt(SetChange& change, bool oldest) {
  if (!change.excerpt) return;
  auto& [rank, slots, list_size] = *change.excerpt;
  if (oldest) {
    change.splices.assign(list_size > 0 ? 1 : 0, {0, 0, {{0, list_size, 0}}});
  }
  change.splices.push_back({rank, static_cast<uint32_t>(length(slots)), std::move(slots)});
}

// The changes that make `set` from nothing, newest first. `index` made `set` or a later version.
Result<std::vector<Step>> trace_back(const SetName& set, Index index,
                                     const History::ReadBatch& read) {
  std::vector<Step> steps;
  Sweep sweep;
  Version later;
  for (;;) {
    Result<Batch> batch = read(index);
    if (!batch) return tl::unexpected(batch.error());
    Index previous = index;
    std::ranges::reverse(batch->changes);
    for (Change& change : batch->changes) {
      for (SetChange& made : change.sets) {
        if (made.set.name != set.name || made.deleted) continue;
        previous = made.previous;
        if (made.set.version > set.version) later = made.set.version;
        if (made.set.version > set.version && !made.is_first()) continue;
        if (steps.empty() && made.set != set) {
          return fail(PSET_NOT_FOUND, "{} was skipped in a recovery; the next version is {}",
                      to_string(set), later.value);
        }
        const bool first = made.whole || made.is_first() || sweep.ends_with(made);
        fold_excerpt(made, first);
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
  return run_count <= kMostRunsLoggedWhole && version.value % kMarkEvery == 1;
}

std::optional<Excerpt> excerpt_for(const SetChange& change, const Members& before,
                                   const Members& after) {
  // They begin well before whole lists end, so that a list on the border has one or the other.
  const size_t run_count = before.tree().run_count();
  if (run_count <= kMostRunsLoggedWhole / 2) return std::nullopt;
  // Powers of two, so that a list whose length wavers seldom breaks a sweep.
  const uint64_t parts = std::min(std::bit_ceil(run_count / kRunsInAnExcerpt), kLongestSweep);
  if (change.set.version.value < parts) return std::nullopt;  // version 1 is as near as a sweep
  const uint64_t part = change.set.version.value % parts;
  const uint64_t swept = before.size() * part / parts;
  const uint64_t end = after.size() * (part + 1) / parts;
  const uint64_t begin = std::min(end, swept - std::min(swept, shrinkage(change)));
  return Excerpt{static_cast<uint32_t>(begin), after.tree().slice(begin, end), after.size()};
}

void History::record(const SetName& set, Index index) {
  if (set.version.value % kMarkEvery != 0) return;
  std::vector<Index>& marks = marks_[set.name];
  if (set.version.value / kMarkEvery == marks.size() + 1) {
    marks.push_back(index);
  } else {
    marks_after_skips_[set] = index;
  }
}

Index History::mark_for(const SetName& set, const View& view) const {
  const size_t mark = (set.version.value - 1) / kMarkEvery;
  const auto marks = marks_.find(set.name);
  if (marks != marks_.end() && mark < marks->second.size()) return marks->second[mark];
  const auto later = marks_after_skips_.lower_bound(set);
  const bool marked = later != marks_after_skips_.end() && later->first.name == set.name;
  return marked ? later->second : view.last_index(set.name);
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

  Result<std::vector<Step>> steps = trace_back(set, mark_for(set, view), read);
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
