#include "agreement/snapshot.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace pset {

bool Snapshot::valid() const {
  const auto out_of_order = [](LogPosition before, LogPosition after) {
    return before.term >= after.term || before.index >= after.index;
  };
  return index > Index(1) && index.value < kMaxCounter && genesis.job != JobId() &&
         roster.seats() > 0 && roster_index > Index() && roster_index <= index &&
         !term_starts.empty() && term_starts.front().index == Index(1) &&
         term_starts.back().index <= index && term_starts.back().term.value < kMaxCounter &&
         std::ranges::adjacent_find(term_starts, out_of_order) == term_starts.end();
}

LogPosition position_in(const std::vector<LogPosition>& term_starts, Index index) {
  const auto next = std::ranges::upper_bound(term_starts, index, {}, &LogPosition::index);
  return {next == term_starts.begin() ? Term() : std::prev(next)->term, index};
}

SnapshotParts split(const Snapshot& snapshot, size_t part_bytes) {
  const std::string bytes = encode(snapshot);
  const uint64_t digest = hash_bytes(bytes);
  const auto count = static_cast<uint32_t>((bytes.size() + part_bytes - 1) / part_bytes);
  SnapshotParts parts;
  for (uint32_t number = 0; number < count; ++number) {
    parts.push_back(
        {snapshot.index, digest, number, count, bytes.substr(number * part_bytes, part_bytes)});
  }
  return parts;
}

Result<SnapshotPointer> join(const SnapshotParts& parts) {
  std::string bytes;
  for (const SnapshotPart& part : parts) bytes += part.bytes;
  if (parts.empty() || hash_bytes(bytes) != parts.front().digest) {
    return fail(PSET_SYSTEM_ERROR, "the parts of a snapshot do not belong together");
  }
  Result<Snapshot> snapshot = decode<Snapshot>(bytes);
  if (!snapshot || snapshot->index != parts.front().index) {
    return fail(PSET_SYSTEM_ERROR, "the snapshot at entry {} is malformed",
                parts.front().index.value);
  }
  return std::make_shared<const Snapshot>(*std::move(snapshot));
}

Result<EntryPointer> only_at(Index index, const Result<IndexedEntry>& found) {
  if (!found) return tl::unexpected(found.error());
  if (found->index != index) return fail(PSET_NOT_FOUND, "entry {} was compacted", index.value);
  return found->entry;
}

bool Stretch::valid() const {
  Index last = after;
  for (const IndexedEntry& kept : entries) {
    if (kept.index <= std::exchange(last, kept.index)) return false;
  }
  return after < through && last <= through;
}

}  // namespace pset
