#include "node/compaction.hpp"

#include <map>

#include "node/applier.hpp"

namespace pset {
namespace {

// The last meeting that has held on each version.
using LastMeetings = std::map<SetName, uint64_t>;

Result<LastMeetings> find_last_meetings(LogReader& log, const CompactionOrder& order) {
  LastMeetings last;
  for (Index index = order.base.next(); index <= order.horizon; index = index.next()) {
    const Result<Batch> batch = log.read(index).and_then(
        [](const EntryPointer& entry) { return decode<Batch>(entry->batch); });
    if (!batch) return tl::unexpected(batch.error());
    for (const Change& change : batch->changes) {
      for (const Met& met : change.met) last[met.set] = met.meeting;
    }
  }
  return last;
}

// A meeting needs every member, so all of them had the outcome of the one before. A version's first
// meeting stays too, since it ends the repair that reports tell of. True if any was dropped.
bool drop_followed_meetings(Batch& batch, const LastMeetings& last) {
  size_t dropped = 0;
  for (Change& change : batch.changes) {
    dropped += std::erase_if(change.met, [&](const Met& met) {
      return met.meeting > 1 && met.meeting < last.at(met.set);
    });
  }
  if (dropped == 0) return false;
  const std::string nothing = encode(Change{});
  std::erase_if(batch.changes, [&](const Change& change) { return encode(change) == nothing; });
  return true;
}

class Replay {
 public:
  [[nodiscard]] Result<> begin_after(const Snapshot& snapshot) {
    snapshot_ = snapshot;
    return state_of(snapshot).map([&](AppliedState&& state) { state_ = std::move(state); });
  }

  // Returns what the archive must keep of the entry, if anything.
  [[nodiscard]] Result<EntryPointer> add(const EntryPointer& entry, const LastMeetings& last) {
    const Index index = snapshot_.index = snapshot_.index.next();
    snapshot_.time = entry->time;
    const bool new_term = index == Index(1) || snapshot_.term_starts.back().term != entry->term;
    if (new_term) snapshot_.term_starts.push_back({entry->term, index});
    if (entry->genesis) snapshot_.genesis = *entry->genesis;
    if (entry->roster) {
      snapshot_.roster = snapshot_.roster.changed(*entry->roster);
      snapshot_.roster_index = index;
    }
    Result<Batch> batch = apply_entry(state_.directory, index, entry->time, entry->batch);
    if (!batch) return tl::unexpected(batch.error());
    for (const Change& change : batch->changes) {
      if (!change.attached.empty()) attached_.push_back(change.attached);
    }

    const bool thinned = drop_followed_meetings(*batch, last);
    if (batch->changes.empty() && !entry->roster && !entry->stages && !new_term) return nullptr;
    if (!thinned) return entry;
    auto kept = std::make_shared<Entry>(*entry);
    kept->batch = encode(*batch);
    return kept;
  }

  [[nodiscard]] const Snapshot& finish() {
    attached_.insert(attached_.begin(), std::exchange(state_.live, {}));
    for (const Attachments& attached : attached_) {
      for (const Attached& row : attached.rows()) {
        if (state_.directory.processes().is_live(row.process)) state_.live.push_back(row);
      }
    }
    snapshot_.state = encode(state_);
    return snapshot_;
  }

 private:
  Snapshot snapshot_;
  AppliedState state_;
  std::vector<Attachments> attached_;  // since the last snapshot
};

}  // namespace

Result<Compaction> compact(LogReader& log, const CompactionOrder& order) {
  Replay replay;
  if (order.base != Index()) {
    const Result<> begun = log.read_whole_snapshot().and_then([&](const SnapshotPointer& snapshot) {
      return snapshot->index == order.base ? replay.begin_after(*snapshot)
                                           : fail(PSET_NOT_FOUND, "the log has another base now");
    });
    if (!begun) return tl::unexpected(begun.error());
  }
  const Result<LastMeetings> last = find_last_meetings(log, order);
  if (!last) return tl::unexpected(last.error());

  Stretch stretch{order.base, order.through};
  for (Index index = order.base.next(); index <= order.through; index = index.next()) {
    Result<EntryPointer> kept = log.read(index).and_then(
        [&](const EntryPointer& entry) { return replay.add(entry, *last); });
    if (!kept) return tl::unexpected(kept.error());
    if (*kept) stretch.entries.push_back({index, *std::move(kept)});
  }
  // One that can't be read back would stop every daemon at its next start, with the log gone.
  SnapshotParts parts = split(replay.finish(), order.part_bytes);
  replay = {};
  return join(parts)
      .and_then([](const SnapshotPointer& snapshot) { return state_of(*snapshot); })
      .map([&](const AppliedState&) {
        return Compaction{std::move(stretch), std::move(parts)};
      });
}

}  // namespace pset
