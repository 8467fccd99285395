#include "storage/archive_writer.hpp"

#include "storage/stored_archive.hpp"

namespace pset {
namespace {

// A look-up decodes a whole block, and the log's base lists them all.
constexpr size_t kBlockBytes = 8 << 10;
constexpr size_t kUsualEntryBytes = 32;  // besides its batch

}  // namespace

bool is_archive_of(const std::filesystem::path& path, uint64_t salt) {
  Result<FileWindow> file = FileWindow::open(path);
  if (!file) return false;
  const Result<std::string_view> header = file->view(0, log_format::kRecordHeaderBytes);
  return header && log_format::record_size({salt, 0}, *header);
}

// What is there may be all that is left of a log that was deleted.
Result<ArchiveWriter> ArchiveWriter::create(const std::filesystem::path& dir, uint64_t salt) {
  const std::filesystem::path path = dir / log_format::kArchiveName;
  std::error_code unknown;
  const bool spare = std::filesystem::file_size(path, unknown) == 0 || is_archive_of(path, salt);
  return (spare ? Result<>() : move_aside(path))
      .and_then([&] { return make_file(path); })
      .and_then([&](const Descriptor& file) { return open(dir, file, salt, {}); });
}

Result<ArchiveWriter> ArchiveWriter::open(const std::filesystem::path& dir,
                                          const Descriptor& reader, uint64_t salt,
                                          log_format::Base base) {
  const uint64_t size = base.blocks.empty() ? 0 : base.blocks.back().offset;
  return HeldFile::open(dir / log_format::kArchiveName, reader, size, size)
      .map([&](HeldFile&& file) { return ArchiveWriter(std::move(file), salt, std::move(base)); });
}

// The end moves first, or a failure would leave a sound file that looks cut short.
Result<> ArchiveWriter::rewind() {
  written_ = base_;
  file_.return_to(base_mark_);
  return file_.cut_back();
}

Result<> ArchiveWriter::append(const Stretch& stretch) {
  if (stretch.after != written_.index) {
    return fail(PSET_SYSTEM_ERROR, "the new part of {} must be written again from its start",
                file_.path().string());
  }
  std::string bytes;
  log_format::Block block;
  size_t block_bytes = 0;
  for (const IndexedEntry& kept : stretch.entries) {
    block.entries.push_back(kept);
    block_bytes += kUsualEntryBytes + kept.entry->batch.size();
    if (block_bytes < kBlockBytes && &kept != &stretch.entries.back()) continue;
    bytes += log_format::make_block({salt_, file_.end() + bytes.size()}, std::exchange(block, {}));
    block_bytes = 0;
    written_.blocks.push_back({kept.index, file_.end() + bytes.size()});
  }
  written_.index = stretch.through;
  return add(bytes);
}

Result<> ArchiveWriter::patch(const std::vector<Stretch>& patches) {
  std::string bytes;
  for (const Stretch& patch : patches) {
    bytes += log_format::make_block({salt_, file_.end() + bytes.size()}, {patch.entries});
    written_.blocks.push_back({written_.blocks.back().last, file_.end() + bytes.size()});
    written_.patched.push_back(patch.through);
  }
  return add(bytes);
}

Result<bool> ArchiveWriter::is_intact() const {
  Result<bool> ends_as_it_did = file_.is_intact();
  if (ends_as_it_did.value_or(true)) return ends_as_it_did;
  return FileWindow::open(file_.descriptor()).and_then([&](FileWindow&& file) {
    return StoredArchive(std::move(file), salt_, written_).fits_its_log();
  });
}

Result<> ArchiveWriter::add(std::string_view bytes) {
  if (bytes.empty()) return {};
  const Result<> synced = file_.write(file_.end(), bytes);
  // It may be what has filled the disk. The first error is the one to report.
  if (!synced) std::ignore = file_.cut_back();
  return synced.map([&] { file_.extend(bytes); });
}

}  // namespace pset
