#include "storage/scrubber.hpp"

#include <algorithm>

namespace pset {
namespace {

using log_format::kRecordHeaderBytes;

constexpr size_t kBlocksInAScrub = 8;
constexpr uint64_t kLogBytesInAScrub = 128 << 10;

// Nothing, if it has found something instead.
std::optional<std::string> read_whole(FileWindow& file, ByteRange range, Scrubber::Finding& found) {
  Result<std::string> bytes = file.read_afresh(range);
  if (bytes && bytes->size() == range.length) return *std::move(bytes);
  found.unreadable = &file;
  found.range = range;
  return std::nullopt;
}

}  // namespace

Scrubber::Finding Scrubber::check_next(StoredLog& log) {
  Finding found;
  check_records(log, found);
  check_blocks(log, kBlocksInAScrub, found);
  return found;
}

Scrubber::Finding Scrubber::check_archive(StoredLog& log) {
  Finding found;
  const uint64_t next = std::exchange(next_block_, 0);
  check_blocks(log, SIZE_MAX, found);
  next_block_ = next;
  return found;
}

void Scrubber::turn_to(StoredLog& log, Index after) {
  if (log.archive()) next_block_ = log.archive()->block_after(after);
}

void Scrubber::check_records(StoredLog& log, Finding& found) {
  const auto [salt, end] = log.end();
  if (next_record_ >= end) next_record_ = 0;
  const ByteRange part{next_record_, std::min(kLogBytesInAScrub, end - next_record_)};
  std::optional<std::string> bytes = read_whole(log.file(), part, found);
  if (!bytes) return;
  if (next_record_ == 0) {
    next_record_ = log_format::kFileHeaderBytes;
    // A start mends slight damage.
    if (!log_format::parse_file_header(bytes->substr(0, next_record_)).value_or(std::nullopt)) {
      found.damage = "its header is damaged";
    }
  }
  while (!found.damage && next_record_ + kRecordHeaderBytes <= part.offset + part.length) {
    const log_format::Place place{salt, next_record_};
    const uint64_t at = next_record_ - part.offset;
    const std::optional<uint64_t> size =
        log_format::record_size(place, std::string_view(*bytes).substr(at));
    const bool fits = size && next_record_ + *size <= end;
    if (fits && at + *size > bytes->size()) {
      const auto rest =
          read_whole(log.file(), {part.offset + part.length, at + *size - part.length}, found);
      if (!rest) return;
      *bytes += *rest;
    }
    if (fits && log_format::is_intact(place, std::string_view(*bytes).substr(at, *size))) {
      next_record_ += *size;
    } else {
      found.damage = fmt::format("the record at byte {} is damaged", next_record_);
    }
  }
}

void Scrubber::check_blocks(StoredLog& log, size_t most, Finding& found) {
  if (!log.archive()) return;
  const std::span<const StoredArchive::Block> blocks = log.archive()->blocks();
  for (size_t done = 0;
       done < std::min(most, blocks.size()) && !found.damage && found.unreadable == nullptr;
       ++done) {
    const StoredArchive::Block& block = blocks[next_block_++ % blocks.size()];
    const auto bytes = read_whole(log.archive()->file(), block.bytes, found);
    if (bytes && !log_format::is_intact({log.end().salt, block.bytes.offset}, *bytes)) {
      found.bad_blocks.push_back(block);
    }
  }
}

}  // namespace pset
