#include "storage/durable_log.hpp"

#include "base/address.hpp"
#include "storage/data_directory.hpp"

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRoomBytes = 32 << 10;
// So that the file still ends in room if a power cut destroys the block that is being written.
constexpr uint64_t kLeastRoomBytes = 8 << 10;
// For longer records, writing each byte twice would cost more than it saves.
constexpr uint64_t kLongestRecordGivenRoom = 4 << 10;

fs::path log_path(const fs::path& dir) { return dir / log_format::kFileName; }
fs::path draft_path(const fs::path& dir) { return draft_of(log_path(dir)); }

Result<> copy_to_draft(const fs::path& dir) {
  const fs::path path = dir / log_format::kFileName;
  std::error_code error;
  fs::copy_file(path, draft_path(dir), fs::copy_options::overwrite_existing, error);
  if (error) return fail(PSET_SYSTEM_ERROR, "cannot copy {}: {}", path.string(), error.message());
  return {};
}

Result<> install_draft(const fs::path& dir, uint64_t offset, std::string_view tail) {
  return replace_tail(draft_path(dir), offset, tail).and_then([&](const Descriptor&) {
    return rename_draft(log_path(dir));
  });
}

// Older records are valid as they are. The header keeps older releases from misreading new ones.
Result<> renew_header(const fs::path& dir, const log_format::FileHeader& old) {
  const fs::path draft = draft_path(dir);
  return copy_to_draft(dir)
      .and_then([&]() -> Result<> {
        const Descriptor file = open_to_write(draft);
        if (!file) return fail_errno("write " + draft.string());
        return write_durably(file, draft, 0, log_format::make_file_header({old.owner, old.salt}));
      })
      .and_then([&] { return rename_draft(log_path(dir)); });
}

Result<> create(const DurableLog::Options& options) {
  return install_draft(options.dir, 0, log_format::make_file_header({options.owner, options.salt}));
}

Write restating(const Recovered& state) {
  return {state.term, state.readable, state.commit, state.last.next()};
}

Result<> install_intact_part(const fs::path& dir, const StoredLog& damaged) {
  return copy_to_draft(dir).and_then([&] {
    return install_draft(dir, damaged.end().offset,
                         log_format::make_record(damaged.end(), restating(damaged.state())).bytes);
  });
}

// Returns what it did, for a person.
Result<std::string> repair(const DurableLog::Options& options, const StoredLog& damaged) {
  const fs::path path = options.dir / log_format::kFileName;
  return keep_aside(path).and_then([&](const fs::path& aside) {
    return (damaged.header() ? install_intact_part(options.dir, damaged) : create(options))
        .and_then([&] {
          const bool orphaned = damaged.state().base == Index();
          return orphaned ? move_aside(options.dir / log_format::kArchiveName) : Result<>();
        })
        .map([&] {
          return fmt::format("{}: {}; kept the file as {} and went on with its first {} entries",
                             path.string(), damaged.damage(), aside.string(),
                             damaged.state().last.value);
        });
  });
}

// Reads the log, after making, repairing or upgrading the file if need be.
Result<std::unique_ptr<StoredLog>> recover(const DurableLog::Options& options, std::string& note) {
  const auto reread = [&] { return StoredLog::open_read_only(options.dir); };
  auto found = DurableLog::find(options);
  if (!found) {
    if (found.error().status != PSET_NOT_FOUND) return found;
    return create(options).and_then(reread);
  }
  const StoredLog& log = **found;
  const std::optional<log_format::FileHeader>& header = log.header();
  if (log.damage().empty()) {
    if (!header || header->owner != options.owner) return create(options).and_then(reread);
    if (header->version == log_format::kVersion && !header->mended) return found;
    if (header->mended && note.empty()) {
      note =
          fmt::format("mended the header of the log in {}; nothing was lost", options.dir.string());
    }
    return renew_header(options.dir, *header).and_then(reread);
  }
  return repair(options, log).and_then([&](std::string done) {
    note = std::move(done);
    return recover(options, note);
  });
}

}  // namespace

Result<std::unique_ptr<StoredLog>> DurableLog::find(const Options& options) {
  auto found = StoredLog::open_read_only(options.dir);
  if (!found) return found;
  const std::optional<log_format::FileHeader>& header = (*found)->header();
  const bool has_records = (*found)->end().offset > log_format::kFileHeaderBytes;
  if (!header || header->owner == options.owner || !has_records) return found;
  return fail(PSET_BAD_ARGUMENT, "{} belongs to the daemon at {}, not to one at {}",
              options.dir.string(), to_string(header->owner), to_string(options.owner));
}

Result<> DurableLog::set_aside(const fs::path& dir) {
  return move_aside(log_path(dir)).and_then([&] {
    return move_aside(dir / log_format::kArchiveName);
  });
}

Result<std::unique_ptr<DurableLog>> DurableLog::open(const Options& options) {
  const fs::path path = log_path(options.dir);
  std::string note;
  auto stored = recover(options, note);
  ::unlink(draft_path(options.dir).c_str());  // it may be what has filled the disk
  if (!stored) return tl::unexpected(stored.error());

  Result<HeldFile> file = HeldFile::open(path, (*stored)->intact_size(), (*stored)->end().offset);
  if (!file) return tl::unexpected(file.error());
  std::unique_ptr<DurableLog> log(new DurableLog(*std::move(file), std::move(*stored)));
  log->repair_note_ = std::move(note);
  log->makes_room_ = options.makes_room.value_or(!is_in_memory(path));
  log->room_end_ = log->stored_->intact_size();
  if (!log->stored_->archive()) return log;
  return log->open_archive().map([&] { return std::move(log); });
}

// ---- Appending ----

void DurableLog::prepare(const Write& write) {
  prepared_ = log_format::make_record(stored_->end(), write);
  PSET_ASSERT(stored_->fits(prepared_.record));
}

// Room has a sync of its own. Otherwise a power cut could leave a torn record followed by blocks
// that were never written, which is what damage looks like.
Result<> DurableLog::make_room() {
  if (!makes_room_ || prepared_.bytes.size() > kLongestRecordGivenRoom) return {};
  // A record without entries is seldom waited for, so it makes room early, for those that are.
  const uint64_t least = prepared_.record.piece_offsets.empty() ? kRoomBytes / 2 : kLeastRoomBytes;
  const uint64_t record_end = synced_bytes() + prepared_.bytes.size();
  if (record_end + least <= room_end_) return {};

  const uint64_t file_end = std::max(room_end_, synced_bytes());
  room_end_ = record_end + kRoomBytes;
  const std::string room(room_end_ - file_end, log_format::kRoomByte);
  return file_.write(file_end, room);
}

// A failed sync can leave bytes that read well now, and are not on the disk.
Result<> DurableLog::undo() {
  room_end_ = synced_bytes();
  return file_.cut_back();
}

Result<> DurableLog::sync() {
  // The cut is synced too, or a power cut could leave the old record's end after the new one.
  if (std::exchange(unfinished_, true)) {
    Result<> undone = undo().and_then([&] { return file_.write(synced_bytes(), {}); });
    if (!undone) return undone;
  }
  Result<> written =
      make_room().and_then([&] { return file_.write(synced_bytes(), prepared_.bytes); });
  // In case this process ends before its next append. The first error is the one to report.
  if (!written) std::ignore = undo();
  return written;
}

void DurableLog::finish() {
  const log_format::EncodedRecord done = std::move(prepared_);
  stored_->extend(done.record, done.bytes.size());
  file_.extend(done.bytes);
  unfinished_ = false;
}

Result<> DurableLog::append(const Write& write) {
  prepare(write);
  return sync().map([&] { finish(); });
}

// ---- Compacting ----

Result<> DurableLog::open_archive() {
  log_format::Base base{stored_->state().base};
  if (stored_->archive()) base.blocks = stored_->archive()->blocks();
  return ArchiveWriter::open(dir(), stored_->end().salt, std::move(base))
      .map([&](ArchiveWriter&& archive) { archive_ = std::move(archive); });
}

Result<> DurableLog::add_to_archive(const Stretch& stretch) {
  return (stretch.after == stored_->state().base ? open_archive() : Result<>()).and_then([&] {
    PSET_ASSERT(archive_);
    return archive_->append(stretch);
  });
}

// The entries have a record of their own even if there are none. As the file's last record, a
// damaged snapshot would pass for a torn write.
Result<> DurableLog::rebase(Write write) const {
  const log_format::Base& base = archive_.value().written();
  PSET_ASSERT(write.snapshot->front().index == base.index && write.first > base.index);
  const std::unique_ptr<StoredLog> old = stored_->clone();
  std::vector<EntryPointer> kept;
  for (Index index = base.index.next(); index < write.first; index = index.next()) {
    Result<EntryPointer> entry = old->read(index);
    if (!old->damage().empty()) return fail(PSET_CONFLICT, "{}", old->damage());
    if (!entry) return tl::unexpected(entry.error());
    kept.push_back(*std::move(entry));
  }
  write.entries.insert(write.entries.begin(), kept.begin(), kept.end());
  write.first = base.index.next();

  const log_format::FileHeader& header = stored_->header().value();
  std::string bytes = log_format::make_file_header({header.owner, header.salt});
  bytes +=
      log_format::make_base_record({header.salt, bytes.size()}, write.term, base, *write.snapshot);
  bytes += log_format::make_record({header.salt, bytes.size()}, write).bytes;
  Result<> installed = install_draft(dir(), 0, bytes);
  if (!installed) ::unlink(draft_path(dir()).c_str());
  return installed;
}

// ---- What others do to the files ----

Result<bool> DurableLog::is_intact() const {
  return file_.is_intact().and_then([&](bool intact) {
    return intact && archive_ ? archive_->file().is_intact() : Result<bool>(intact);
  });
}

bool DurableLog::is_in_place() const {
  return file_.is_in_place() && (!archive_ || archive_->file().is_in_place());
}

// The archive comes first, since a log that lacks it is damaged.
Result<> DurableLog::put_back() {
  std::optional<StoredArchive>& read = stored_->archive();
  return (archive_ ? archive_->file().put_back(read ? &read->file().descriptor() : nullptr)
                   : Result<>())
      .and_then([&] { return file_.put_back(&stored_->file().descriptor()); });
}

}  // namespace pset
