#include "node/applier.hpp"

#include "directory/batch_parts.hpp"

namespace pset {
namespace {

constexpr size_t kSliceEntries = 512;
constexpr size_t kSliceBytes = size_t{32} * 1024;

}  // namespace

Result<> Applier::advance(std::vector<Applied>& applied) {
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
    auto batch = decode<Batch>((*entry)->batch);
    if (!batch) return unusable(batch.error());
    for (const Change& change : batch->changes) {
      const auto done = directory_.apply(index, (*entry)->time, change);
      if (!done) return unusable(done.error());
    }
    bytes += (*entry)->batch.size();
    index_ = index;
    applied.push_back({index, std::move(*entry), std::move(*batch)});
  }
  log_.applied_through(index_);
  return {};
}

Result<SetPointer> Applier::history(const SetName& set) {
  return directory_.history(set, [&](Index index) {
    return log_.read(index).and_then(
        [&](const EntryPointer& entry) { return decode_versions_of(set.name, entry->batch); });
  });
}

}  // namespace pset
