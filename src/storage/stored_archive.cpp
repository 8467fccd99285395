#include "storage/stored_archive.hpp"

#include <algorithm>

namespace pset {

using log_format::BlockEnd;

StoredArchive::StoredArchive(FileWindow file, uint64_t salt, std::vector<BlockEnd> blocks)
    : file_(std::move(file)), salt_(salt), blocks_(std::move(blocks)) {
  file_.resize(std::min(file_.size(), blocks_.back().offset));
}

Result<bool> StoredArchive::has_its_end() {
  return file_.size() < blocks_.back().offset ? false : load(blocks_.size() - 1);
}

Result<bool> StoredArchive::load(size_t block) {
  if (loaded_ == block) return true;
  const uint64_t start = block == 0 ? 0 : blocks_[block - 1].offset;
  const Result<std::string_view> bytes = file_.view(start, blocks_[block].offset - start);
  if (!bytes) return tl::unexpected(bytes.error());
  std::optional<log_format::Block> parsed = log_format::parse_block({salt_, start}, *bytes);
  file_.trim();
  if (!parsed || parsed->entries.empty() || parsed->entries.back().index != blocks_[block].last) {
    return false;
  }
  entries_ = std::move(parsed->entries);
  loaded_ = block;
  return true;
}

Result<IndexedEntry> StoredArchive::read(Index after) {
  const auto block = std::ranges::upper_bound(blocks_, after, {}, &BlockEnd::last);
  if (block == blocks_.end()) {
    return fail(PSET_NOT_FOUND, "the archive has no entry after {}", after.value);
  }
  const Result<bool> intact = load(block - blocks_.begin());
  if (!intact && intact.error().status == PSET_PENDING) return tl::unexpected(intact.error());
  if (!intact.value_or(false)) {
    return fail(
        PSET_SYSTEM_ERROR, "the archive's block that ends at byte {}: {}", block->offset,
        intact ? "its checksum is wrong, so use another node's copy" : intact.error().message);
  }
  return *std::ranges::find_if(entries_, [&](const auto& kept) { return kept.index > after; });
}

}  // namespace pset
