#include "storage/stored_archive.hpp"

#include <algorithm>
#include <utility>

namespace pset {

StoredArchive::StoredArchive(FileWindow file, uint64_t salt, log_format::Base base)
    : file_(std::move(file)), salt_(salt), base_(std::move(base)) {
  log_format::BlockEnd before;
  auto patched = base_.patched.begin();
  for (const log_format::BlockEnd& end : base_.blocks) {
    const ByteRange bytes{before.offset, end.offset - before.offset};
    if (end.last == before.last) {
      Block& damaged = blocks_[block_after(patched++->previous())];
      replaced_.push_back(std::exchange(damaged.bytes, bytes));
      damaged.is_patch = true;
    } else {
      blocks_.push_back({before.last, end.last, bytes});
    }
    before = end;
  }
  file_.resize(std::min(file_.size(), before.offset));
  // It could meet a bad sector under a block that has been patched.
  file_.stop_reading_ahead();
}

size_t StoredArchive::block_after(Index after) const {
  return std::ranges::upper_bound(blocks_, after, {}, &Block::last) - blocks_.begin();
}

std::vector<ByteRange> StoredArchive::damaged_bytes(std::span<const Index> holes) const {
  std::vector<ByteRange> ranges = replaced_;
  for (const Index last : holes) ranges.push_back(blocks_.at(block_after(last.previous())).bytes);
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  return ranges;
}

Result<bool> StoredArchive::fits_its_log() const {
  if (file_.size() < base_.blocks.back().offset) return false;
  Result<bool> none = false;
  for (const Block& block : blocks_) {
    const uint64_t offset = block.bytes.offset;
    const Result<std::string> header = file_.read_afresh({offset, log_format::kRecordHeaderBytes});
    if (!header) {
      none = tl::unexpected(header.error());
    } else if (header->size() == log_format::kRecordHeaderBytes &&
               log_format::record_size({salt_, offset}, *header)) {
      return true;
    }
  }
  return none;
}

// A patch is from a peer, which may have dropped the block's last entry, or all of them.
Result<bool> StoredArchive::load(size_t number) {
  if (loaded_ == number) return true;
  const Block& block = blocks_[number];
  const Result<std::string_view> bytes = file_.view(block.bytes.offset, block.bytes.length);
  if (!bytes) return tl::unexpected(bytes.error());
  auto parsed = log_format::parse_block({salt_, block.bytes.offset}, *bytes);
  file_.trim();
  if (!parsed) return false;
  Stretch stretch{block.after, block.last, std::move(parsed->entries)};
  const bool ends_right = !stretch.entries.empty() && stretch.entries.back().index == block.last;
  if (!stretch.valid() || !(ends_right || block.is_patch)) return false;
  entries_ = std::move(stretch.entries);
  loaded_ = number;
  return true;
}

Result<IndexedEntry> StoredArchive::read(Index after) {
  for (size_t number = block_after(after); number < blocks_.size(); ++number) {
    if (const Result<bool> intact = load(number); !intact.value_or(false)) {
      failed_ = number;
      if (!intact && intact.error().status == PSET_PENDING) return tl::unexpected(intact.error());
      return fail(
          PSET_SYSTEM_ERROR, "the archive's block that ends at byte {}: {}",
          failed().bytes.offset + failed().bytes.length,
          intact ? "its checksum is wrong, so use another node's copy" : intact.error().message);
    }
    const auto next = std::ranges::upper_bound(entries_, after, {}, &IndexedEntry::index);
    if (next != entries_.end()) return *next;
  }
  return fail(PSET_NOT_FOUND, "the archive has no entry after {}", after.value);
}

}  // namespace pset
