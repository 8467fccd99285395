#include "node/compactor.hpp"

namespace pset {
namespace {

constexpr size_t kRecordBytes = 64;   // about what the log adds to a batch
constexpr size_t kSeatsForAByte = 2;  // so many are copied in the time that it takes to replay one

// What a snapshot would save. A process's record stays until it departs, so a launch costs no work.
size_t weight_of(const Entry& entry, const Batch& batch) {
  size_t attached = 0;
  size_t departed = 0;
  for (const Change& change : batch.changes) {
    attached += change.attached.bytes();
    for (const Departed& some : change.departed) departed += length(some.processes);
  }
  return kRecordBytes + entry.batch.size() - std::min(attached, entry.batch.size()) +
         departed * Attachments::Table::kUsualRowBytes;
}

}  // namespace

Compactor::Compactor(Log& log, CompactionPolicy policy, uint64_t seed)
    : log_(log), policy_(policy), draws_(seed) {
  note_snapshot(0);
}

void Compactor::note_snapshot(size_t bytes) {
  const size_t least = std::max(policy_.period_bytes, bytes / policy_.snapshot_share);
  period_bytes_ = draws_.between(least, 2 * least);
}

void Compactor::note(Time now, Index index, const Entry& entry, const Batch& batch) {
  noted_ = index;
  bytes_ += weight_of(entry, batch);
  // A restart copies the whole roster for each join that it replays.
  if (entry.roster && !entry.roster->added.empty())
    bytes_ += log_.membership().latest().seats() / kSeatsForAByte;
  if (bytes_ < period_bytes_) return;
  bytes_ = 0;
  ripe_ = std::exchange(period_end_, index);
  if (due_at_ == kNever && ripe_ > log_.rebase().base())
    due_at_ = now + Duration(draws_.between(0, policy_.spread.count()));
}

// Entry 1 counts as committed on sight, so it can't be a base.
bool Compactor::can_order() const {
  const Rebase& rebase = log_.rebase();
  return !busy_ && !log_.voteless() && rebase.target() == Index() &&
         ripe_ > std::max(rebase.base(), Index(1)) && period_end_ <= log_.durable();
}

std::optional<CompactionOrder> Compactor::take_order(Time now) {
  if (now < deadline()) return std::nullopt;
  busy_ = true;
  due_at_ = kNever;
  return CompactionOrder{log_.rebase().base(), ripe_, std::min(noted_, log_.durable()),
                         policy_.part_bytes};
}

// After a failure, the next period's end is the time to try again.
void Compactor::finish(Result<Compaction> done) {
  busy_ = false;
  if (!done) return;
  size_t bytes = 0;
  for (const SnapshotPart& part : done->snapshot) bytes += part.bytes.size();
  note_snapshot(bytes);
  log_.compact(std::move(done->stretch), std::move(done->snapshot));
}

}  // namespace pset
