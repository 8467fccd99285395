#include "storage/stored_log.hpp"

#include <fcntl.h>

#include "storage/damage.hpp"
#include "storage/data_directory.hpp"

namespace pset {

using log_format::kRecordHeaderBytes;
using log_format::Record;

Result<std::optional<log_format::FileHeader>> examine_log_header(const std::filesystem::path& dir) {
  auto header = FileWindow::open(dir / log_format::kFileName)
                    .and_then([](const FileWindow& file) {
                      return file.read_afresh({0, log_format::kFileHeaderBytes});
                    })
                    .and_then(log_format::parse_file_header);
  if (header || header.error().status == PSET_SYSTEM_ERROR) return header;
  return std::nullopt;
}

std::optional<log_format::FileHeader> read_log_header(const std::filesystem::path& dir) {
  return examine_log_header(dir).value_or(std::nullopt);
}

Result<std::unique_ptr<StoredLog>> StoredLog::open_read_only(const std::filesystem::path& dir) {
  return FileWindow::open(dir / log_format::kFileName).and_then([&](const FileWindow& file) {
    return open_files(dir, file.descriptor(), nullptr);
  });
}

Result<std::unique_ptr<StoredLog>> StoredLog::open_files(const std::filesystem::path& dir,
                                                         const Descriptor& log_file,
                                                         const Descriptor* archive) {
  const std::string path = dir / log_format::kFileName;
  Result<FileWindow> file = FileWindow::open(log_file);
  if (!file) return tl::unexpected(file.error());

  std::unique_ptr<StoredLog> log(new StoredLog(*std::move(file)));
  if (const Result<> replayed = log->replay(); !replayed) {
    return fail(replayed.error().status, "{}: {}", path, replayed.error().message);
  }
  if (log->damage_.empty() && log->is_cut_short(dir))
    log->damage_ = "it ends inside its snapshot, or the entries written with that";
  if (const Result<> opened = log->open_archive(dir, archive); !opened)
    return tl::unexpected(opened.error());
  if (!log->damage_.empty()) {
    log->state_.readable = false;
    log->state_.enlisted = {};
  }
  log->file_.resize(log->end_.offset);
  log->file_.trim();
  return log;
}

// A compacted log's first two records are synced before it gets its name, so neither can be torn.
// If the first is not whole, only the archive shows that the log was compacted.
bool StoredLog::is_cut_short(const std::filesystem::path& dir) const {
  if (state_.base > Index())
    return end_.offset == log_format::kFileHeaderBytes + last_record_.size();
  const bool is_new = header_ && intact_size_ == file_.size();
  std::error_code missing;
  return !has_records() && !is_new &&
         std::filesystem::exists(dir / log_format::kArchiveName, missing);
}

// Without its archive a snapshot is as good as damaged: it would pass for one that has a history.
Result<> StoredLog::open_archive(const std::filesystem::path& dir, const Descriptor* open) {
  if (state_.base == Index()) return {};
  Result<FileWindow> file =
      open != nullptr ? FileWindow::open(*open) : FileWindow::open(dir / log_format::kArchiveName);
  if (!file && file.error().status != PSET_NOT_FOUND) return tl::unexpected(file.error());
  if (file) archive_.emplace(*std::move(file), end_.salt, std::move(base_));
  const Result<bool> whole = archive_ ? archive_->fits_its_log() : false;
  if (!whole) return tl::unexpected(whole.error());
  if (*whole) return {};

  damage_ = kLacksArchive;
  archive_.reset();
  last_record_.clear();
  snapshot_parts_.clear();
  entries_.truncate(0);
  state_ = {state_.term};
  intact_size_ = end_.offset = log_format::kFileHeaderBytes;
  return {};
}

Result<> StoredLog::replay() {
  if (file_.size() == 0) return {};
  const auto header = file_.view(0, std::min<uint64_t>(file_.size(), log_format::kFileHeaderBytes))
                          .and_then(log_format::parse_file_header);
  if (!header) return tl::unexpected(header.error());
  header_ = *header;
  if (!header_) {
    damage_ = "it does not begin with an intact header";
    return {};
  }
  end_ = {.salt = header_->salt, .offset = log_format::kFileHeaderBytes};
  const Result<uint64_t> written = file_.size_without_trailing(log_format::kRoomByte);
  if (!written) return tl::unexpected(written.error());
  return replay_records(*written).map([&] {
    dropped_bytes_ = *written - std::min(*written, end_.offset);
    intact_size_ = dropped_bytes_ > 0 ? end_.offset : file_.size();
    ends_in_room_ = end_.offset + dropped_bytes_ + kRecordHeaderBytes <= file_.size();
    // The original of a copy may have gone on, and have acknowledged any number of later records.
    const bool is_copy = birthmark_ != 0 && birthmark_ != birthmark_of(file_.descriptor());
    state_.torn = state_.torn || dropped_bytes_ > 0 || is_copy;
  });
}

// A record is begun only after the one before is synced. So only the last can be torn, and a bad
// one with anything but room after it is damage, as is one that has filled all of its room.
// `written` is where the room began when the file was opened: a running daemon may be filling it,
// and a record's own last bytes may look like it.
Result<> StoredLog::replay_records(uint64_t written) {
  const auto damaged_if = [&](bool damaged) {
    if (damaged) damage_ = fmt::format("the record at byte {} is damaged", end_.offset);
  };
  while (end_.offset < written && end_.offset + kRecordHeaderBytes <= file_.size()) {
    const auto found = record_size_at(end_.offset);
    if (!found) return tl::unexpected(found.error());
    const std::optional<uint64_t> size = *found;
    if (!size) return bad_header_is_damage(written).map(damaged_if);
    if (end_.offset + *size > file_.size()) break;

    const auto bytes = file_.view(end_.offset, *size);
    if (!bytes) return tl::unexpected(bytes.error());
    const std::optional<Record> record = log_format::parse_record(end_, *bytes);
    if (!record || !fits(*record)) {
      const bool is_in_room = end_.offset + *size + kRecordHeaderBytes <= file_.size();
      damaged_if(record || end_.offset + *size < written ||
                 (is_in_room && !log_format::is_partly_unwritten(*bytes)));
      break;
    }
    last_record_ = *bytes;
    apply(*record, *size);
  }
  return {};
}

// A torn append can leave any bytes, but a torn write into room leaves only its own, and room.
Result<bool> StoredLog::bad_header_is_damage(uint64_t written) {
  const auto header = file_.view(end_.offset, kRecordHeaderBytes);
  if (!header) return tl::unexpected(header.error());
  const bool ends_in_room = written + log_format::kSectorBytes <= file_.size();
  if (ends_in_room && !log_format::is_unwritten(end_, *header)) return true;
  return later_record_exists(written);
}

Result<bool> StoredLog::later_record_exists(uint64_t written) {
  const uint64_t limit = std::min(written, file_.size() - kRecordHeaderBytes + 1);
  for (uint64_t offset = end_.offset + 1; offset < limit; ++offset) {
    const auto size = record_size_at(offset);
    if (!size) return tl::unexpected(size.error());
    if (size->has_value()) return true;
  }
  return false;
}

Result<std::optional<uint64_t>> StoredLog::record_size_at(uint64_t offset) {
  return file_.view(offset, kRecordHeaderBytes).map([&](std::string_view header) {
    return log_format::record_size({.salt = end_.salt, .offset = offset}, header);
  });
}

bool StoredLog::fits(const Record& record) const {
  if (record.base) return end_.offset == log_format::kFileHeaderBytes;
  if (record.first == Index(0)) return record.piece_offsets.empty();
  return record.first > state_.base &&
         (record.piece_offsets.empty() || record.first <= state_.last.next());
}

void StoredLog::extend(const Record& record, uint64_t size) {
  apply(record, size);
  file_.resize(end_.offset);
}

void StoredLog::apply(const Record& record, uint64_t size) {
  const Index base = record.base ? record.base->index : state_.base;
  if (record.job) job_ = record.job;
  if (record.birthmark != 0) birthmark_ = record.birthmark;
  if (record.base) {
    base_ = *record.base;
    snapshot_parts_ = record.piece_offsets;
  } else if (record.first > Index(0)) {
    entries_.truncate(record.first.previous().value - base.value);
    for (const uint64_t offset : record.piece_offsets) entries_.push_back(offset);
  }
  const Index last(base.value + entries_.size());
  state_ = {record.term, record.readable, std::clamp(record.commit, base, last), last, base,
            record.torn, record.enlisted};
  end_.offset += size;
}

std::unique_ptr<StoredLog> StoredLog::clone() const {
  Descriptor file(::fcntl(file_.descriptor().get(), F_DUPFD_CLOEXEC, 0));
  std::unique_ptr<StoredLog> log(new StoredLog(FileWindow(std::move(file), end_.offset)));
  log->state_ = state_;
  log->entries_ = entries_;
  log->snapshot_parts_ = snapshot_parts_;
  return log;
}

template <class T>
Result<T> StoredLog::read_piece(uint64_t offset, std::string_view what, uint64_t number) {
  bool sound = true;
  Result<T> value =
      file_.view(offset, log_format::kPieceHeaderBytes)
          .map(log_format::piece_size)
          .and_then([&](uint64_t size) {
            sound = offset + size <= file_.size();
            return file_.view(offset, size);
          })
          .and_then([&](std::string_view piece) -> Result<T> {
            const std::optional<std::string_view> content = log_format::piece_content(piece);
            sound = content.has_value();
            return sound ? decode<T>(*content) : fail(PSET_SYSTEM_ERROR, "its checksum is wrong");
          });
  file_.trim();
  if (value) return value;
  const std::string message =
      fmt::format("{} {}, at byte {} of the log: {}", what, number, offset, value.error().message);
  if (!sound) damage_ = message;
  return fail(value.error().status == PSET_PENDING ? PSET_PENDING : PSET_SYSTEM_ERROR, "{}",
              message);
}

Result<EntryPointer> StoredLog::read(Index index) {
  if (index <= state_.base || index > state_.last) {
    return fail(PSET_NOT_FOUND, "the log has no entry {}", index.value);
  }
  const uint64_t offset = entries_.at(index.previous().value - state_.base.value);
  return read_piece<Entry>(offset, "entry", index.value).map([](Entry&& entry) {
    return std::make_shared<const Entry>(std::move(entry));
  });
}

Result<IndexedEntry> StoredLog::recall(Index after) {
  Result<IndexedEntry> archived = read_archive(after);
  if (archived || archived.error().status != PSET_NOT_FOUND) return archived;
  const Index next = std::max(after, state_.base).next();
  return read(next).map([&](EntryPointer entry) { return IndexedEntry{next, std::move(entry)}; });
}

Result<std::optional<End>> StoredLog::find_end(Index through) {
  // Only a late election or a daemon's admission can follow the end.
  constexpr uint64_t kMostAfterEnd = 64;
  for (Index after(through.value - std::min(through.value, kMostAfterEnd));;) {
    const Result<IndexedEntry> next = recall(after);
    if (next ? next->index > through : next.error().status == PSET_NOT_FOUND) return std::nullopt;
    const Result<Batch> batch =
        next.and_then([](const IndexedEntry& kept) { return decode<Batch>(kept.entry->batch); });
    if (!batch) return tl::unexpected(batch.error());
    for (const Change& change : batch->changes) {
      if (std::optional<End> end = conclusion_in(change)) return end;
    }
    after = next->index;
  }
}

Result<IndexedEntry> StoredLog::read_archive(Index after) {
  return archive_ ? archive_->read(after) : LogReader::read_archive(after);
}

Result<SnapshotPart> StoredLog::read_snapshot(uint32_t part) {
  if (part >= snapshot_parts_.size()) return LogReader::read_snapshot(part);
  return read_piece<SnapshotPart>(snapshot_parts_[part], "snapshot part", part);
}

}  // namespace pset
