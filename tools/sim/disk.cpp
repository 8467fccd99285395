#include "sim/disk.hpp"

#include "sim/violation.hpp"

namespace pset::sim {

Result<EntryPointer> Disk::read(Index index) {
  require(index.value >= 1 && index <= state_.last, "read of entry {} from a disk that ends at {}",
          index.value, state_.last.value);
  require(!pending_ || index < pending_->first, "read of entry {}, which a write under way cuts",
          index.value);
  return entries_[index.value - 1];
}

void Disk::begin(Write write) {
  require(!pending_, "two writes at once");
  require(write.first.value >= 1 && write.first <= state_.last.next(),
          "a write at {} leaves a hole after {}", write.first.value, state_.last.value);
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

void Disk::roll_back(size_t records) {
  records_.resize(records);
  state_ = {};
  entries_.clear();
  for (const Write& record : records_) replay(record);
}

void Disk::damage(size_t records) {
  roll_back(records);
  begin({state_.term, false, state_.commit, state_.last.next(), {}});
  sync();
}

void Disk::replay(const Write& record) {
  entries_.resize(record.first.value - 1);
  entries_.insert(entries_.end(), record.entries.begin(), record.entries.end());
  state_ = {record.term, record.readable, record.commit, Index(entries_.size())};
}

}  // namespace pset::sim
