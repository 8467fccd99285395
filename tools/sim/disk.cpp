#include "sim/disk.hpp"

#include "sim/violation.hpp"

namespace pset::sim {

// The node may not have heard yet that the base has moved.
Result<EntryPointer> Disk::read(Index index) {
  require(index.value >= 1 && index <= state_.last, "read of entry {} from a disk that ends at {}",
          index.value, state_.last.value);
  if (index <= state_.base) return fail(PSET_PENDING, "entry {} has been compacted", index.value);
  require(!pending_ || index < pending_->first, "read of entry {}, which a write under way cuts",
          index.value);
  return entries_[index.value - state_.base.value - 1];
}

Result<IndexedEntry> Disk::read_archive(Index after) {
  const auto next = std::ranges::upper_bound(archive_, after, {}, &IndexedEntry::index);
  if (next == archive_.end() || next->index > state_.base) return LogReader::read_archive(after);
  return *next;
}

Result<SnapshotPart> Disk::read_snapshot(uint32_t part) {
  if (!snapshot_ || part >= snapshot_->size()) return LogReader::read_snapshot(part);
  return (*snapshot_)[part];
}

void Disk::begin(Write write) {
  require(!pending_, "two writes at once");
  const Index base = write.snapshot ? write.snapshot->front().index : state_.base;
  require(write.first > base && write.first <= std::max(base, state_.last).next(),
          "a write at {} does not fit a log from {} to {}", write.first.value, base.value,
          state_.last.value);
  require(
      !write.archive || write.archive->after == state_.base || write.archive->after == archived_,
      "a write leaves a hole in the archive after {}", archived_.value);
  require(!write.snapshot || (write.archive && write.archive->through == base),
          "a snapshot at {} is stored without the history before it", base.value);
  require(write.term >= state_.term, "the stored term goes back");
  require(write.commit.value < write.first.value + write.entries.size(),
          "the stored commit index is beyond the stored log");
  pending_ = std::move(write);
}

const Write& Disk::sync() {
  PSET_ASSERT(pending_);
  records_.push_back(*std::exchange(pending_, std::nullopt));
  replay(records_.back());
  return records_.back();
}

void Disk::tear() {
  pending_.reset();
  archived_ = state_.base;
}

void Disk::roll_back(size_t records) {
  records_.resize(records);
  state_ = {};
  entries_.clear();
  snapshot_ = nullptr;
  archive_.clear();
  for (const Write& record : records_) replay(record);
  archived_ = state_.base;
}

void Disk::damage(size_t records) {
  const auto has_snapshot = [](const Write& record) { return record.snapshot != nullptr; };
  roll_back(std::any_of(records_.begin() + records, records_.end(), has_snapshot) ? 0 : records);
  begin({state_.term, false, state_.commit, state_.last.next(), {}});
  sync();
}

void Disk::replay(const Write& record) {
  if (const auto& stretch = record.archive) {
    std::erase_if(archive_, [&](const IndexedEntry& kept) { return kept.index > stretch->after; });
    archive_.insert(archive_.end(), stretch->entries.begin(), stretch->entries.end());
    archived_ = stretch->through;
  }
  const Index base = record.snapshot ? archived_ : state_.base;
  if (record.snapshot) snapshot_ = record.snapshot;
  entries_.erase(entries_.begin(),
                 entries_.begin() + std::min(base, state_.last).value - state_.base.value);
  entries_.resize(record.first.value - base.value - 1);
  entries_.insert(entries_.end(), record.entries.begin(), record.entries.end());
  state_ = {record.term, record.readable, record.commit, Index(base.value + entries_.size()), base};
  state_.enlisted = record.enlisted;
}

}  // namespace pset::sim
