#include "storage/stored_log.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace pset {

using log_format::kRecordHeaderBytes;
using log_format::Record;

Result<std::unique_ptr<StoredLog>> StoredLog::open_read_only(const std::filesystem::path& dir) {
  const std::string path = dir / log_format::kFileName;
  // O_NONBLOCK, or a FIFO in the log's place would hang the call.
  Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat facts {};
  if (!file || ::fstat(file.get(), &facts) != 0) {
    const pset_status status = errno == ENOENT ? PSET_NOT_FOUND : PSET_SYSTEM_ERROR;
    return fail_errno("open " + path, status);
  }
  if (!S_ISREG(facts.st_mode)) return fail(PSET_BAD_ARGUMENT, "{} is not a regular file", path);

  std::unique_ptr<StoredLog> log(new StoredLog(FileWindow(std::move(file), facts.st_size)));
  if (const Result<> replayed = log->replay(); !replayed) {
    return fail(replayed.error().status, "{}: {}", path, replayed.error().message);
  }
  if (!log->damage_.empty()) log->state_.readable = false;
  log->file_.resize(log->end_.offset);
  log->file_.trim();
  return log;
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
  return replay_records(*written).map(
      [&] { intact_size_ = *written <= end_.offset ? file_.size() : end_.offset; });
}

// A record is begun only after the one before is synced. So only the last can be torn, and a bad
// one with anything but room after it is damage. `written` is where the room began when the file
// was opened: a running daemon may be filling it, and a record's own last bytes may look like it.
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
      damaged_if(record || end_.offset + *size < written);
      break;
    }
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
  return record.entry_offsets.empty() ||
         (record.first > Index(0) && record.first <= state_.last.next());
}

void StoredLog::extend(const Record& record, uint64_t size) {
  apply(record, size);
  file_.resize(end_.offset);
}

void StoredLog::apply(const Record& record, uint64_t size) {
  if (record.first > Index(0)) entries_.truncate(record.first.previous().value);
  for (const uint64_t offset : record.entry_offsets) entries_.push_back(offset);
  const Index last(entries_.size());
  state_ = {record.term, record.readable, std::min(record.commit, last), last};
  end_.offset += size;
}

Result<EntryPointer> StoredLog::read(Index index) {
  if (index == Index(0) || index > state_.last) {
    return fail(PSET_NOT_FOUND, "the log has no entry {}", index.value);
  }
  const uint64_t offset = entries_.at(index.previous().value);
  Result<Entry> entry = read_entry(offset);
  file_.trim();
  if (!entry) {
    return fail(entry.error().status == PSET_PENDING ? PSET_PENDING : PSET_SYSTEM_ERROR,
                "entry {}, at byte {} of the log: {}", index.value, offset, entry.error().message);
  }
  return std::make_shared<const Entry>(std::move(*entry));
}

Result<Entry> StoredLog::read_entry(uint64_t offset) {
  return file_.view(offset, log_format::kPieceHeaderBytes)
      .map(log_format::piece_size)
      .and_then([&](uint64_t size) { return file_.view(offset, size); })
      .and_then([](std::string_view piece) -> Result<Entry> {
        const std::optional<std::string_view> content = log_format::piece_content(piece);
        if (!content) return fail(PSET_SYSTEM_ERROR, "its checksum is wrong");
        return decode<Entry>(*content);
      });
}

}  // namespace pset
