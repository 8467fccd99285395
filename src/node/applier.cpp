#include "node/applier.hpp"

#include <algorithm>

#include "directory/batch_parts.hpp"

namespace pset {
namespace {

constexpr size_t kSliceEntries = 512;
constexpr size_t kSliceBytes = size_t{32} * 1024;

bool is_upheaval(const Change& change) {
  return !change.departed.empty() || std::ranges::any_of(change.sets, [](const SetChange& made) {
    return made.deleted || !made.is_first();
  });
}

}  // namespace

Result<AppliedState> state_of(const Snapshot& snapshot) {
  Result<AppliedState> state = decode<AppliedState>(snapshot.state);
  if (state) state->directory.upgrade();
  if (state) return state;
  return fail(PSET_SYSTEM_ERROR, "can't use the snapshot at entry {}: {}", snapshot.index.value,
              state.error().message);
}

Result<Restored> Applier::restore(const Snapshot& snapshot) {
  Result<AppliedState> state = state_of(snapshot);
  if (!state) return tl::unexpected(state.error());
  *state_ = {std::move(state->directory), snapshot.index};
  index_ = last_upheaval_ = snapshot.index;
  snapshot_bytes_ = snapshot.state.size();
  return Restored{index_,
                  {.term = snapshot.term_starts.back().term, .time = snapshot.time},
                  std::move(state->live)};
}

// A snapshot comes between flushes, and so before any of this flush's entries.
Result<> Applier::advance(Effects& effects) {
  if (const SnapshotPointer snapshot = log_.take_snapshot(); snapshot && snapshot->index > index_) {
    Result<Restored> restored = restore(*snapshot);
    if (!restored) return tl::unexpected(restored.error());
    effects.restored = *std::move(restored);
  } else if (snapshot) {
    // It is only for the disk, where it would stop the next start.
    if (const auto state = state_of(*snapshot); !state) return tl::unexpected(state.error());
  }
  std::vector<Applied>& applied = effects.applied;
  waiting_ = false;
  for (size_t bytes = 0; behind() && applied.size() < kSliceEntries && bytes < kSliceBytes;) {
    const Index index = index_.next();
    const auto unusable = [&](const Error& error) {
      return fail(PSET_SYSTEM_ERROR, "can't apply entry {}: {}", index.value, error.message);
    };
    auto entry = log_.read(index);
    waiting_ = !entry && entry.error().status == PSET_PENDING;
    if (waiting_) break;
    if (!entry) return unusable(entry.error());
    Result<Batch> batch;
    if (index > state_->index) {
      batch = apply_entry(state_->directory, index, (*entry)->time, (*entry)->batch);
      if (!batch) return unusable(batch.error());
      bytes += (*entry)->batch.size();
      state_->index = index;
    }
    index_ = index;
    if (std::ranges::any_of(batch->changes, is_upheaval)) last_upheaval_ = index;
    applied.push_back({index, std::move(*entry), std::move(*batch)});
  }
  log_.applied_through(index_);
  return {};
}

Result<SetPointer> Applier::history(const SetName& set) {
  return directory().history(set, [&](Index index) {
    return only_at(index, log_.recall_or_borrow(index.previous(), index))
        .and_then(
            [&](const EntryPointer& entry) { return decode_versions_of(set.name, entry->batch); });
  });
}

}  // namespace pset
