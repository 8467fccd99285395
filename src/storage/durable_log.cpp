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

using Opened = Result<std::unique_ptr<StoredLog>>;

// Gives the draft its last bytes, from `offset` on, and makes it the log.
Opened install(const fs::path& dir, const Descriptor& draft, uint64_t offset, std::string_view tail,
               const Descriptor* archive) {
  if (::ftruncate(draft.get(), offset) != 0) return fail_errno("write " + draft_path(dir).string());
  return write_durably(draft, draft_path(dir), offset, tail)
      .and_then([&] { return rename_draft(log_path(dir)); })
      .and_then([&] { return StoredLog::open_files(dir, draft, archive); });
}

Opened create(const DurableLog::Options& options) {
  return make_draft(log_path(options.dir)).and_then([&](const Descriptor& draft) {
    return install(options.dir, draft, 0,
                   log_format::make_file_header({options.owner, options.salt}), nullptr);
  });
}

// With no record before it, the log is not readable, which says more.
bool is_torn(const StoredLog& log) { return log.dropped_bytes() > 0 && log.has_records(); }

// A record that says what reading the log has shown.
std::string restate(const StoredLog& log, const std::optional<JobIdentity>& job = std::nullopt,
                    uint64_t birthmark = 0) {
  const Recovered& state = log.state();
  const Write same{state.term, state.readable, state.commit,  state.last.next(), {}, {},
                   {},         state.torn,     state.enlisted};
  return log_format::make_record(log.end(), same, job, birthmark).bytes;
}

// Puts a record of a torn write in its place. A crash at any point leaves one of the two. The room
// goes first, since with room after it the rest of that write would look like damage.
Opened record_tear(const fs::path& dir, const StoredLog& log) {
  const fs::path path = log_path(dir);
  const uint64_t end = log.end().offset;
  const std::string record = restate(log);
  return reopen_to_write(log.file().descriptor(), path).and_then([&](const Descriptor& file) {
    const auto cut_at = [&](uint64_t size) -> Result<> {
      if (::ftruncate(file.get(), size) != 0) return fail_errno("write " + path.string());
      return write_durably(file, path, size, {});
    };
    return cut_at(end + log.dropped_bytes())
        .and_then([&] { return write_durably(file, path, end, record); })
        .and_then([&] { return cut_at(end + record.size()); })
        .and_then([&] { return StoredLog::open_files(dir, file, log.archive_descriptor()); });
  });
}

// Replaces the log by a copy of its intact part. Older records are valid as they are, and the new
// header keeps older releases from misreading new ones.
Opened renew(const DurableLog::Options& options, const StoredLog& old) {
  const log_format::FileHeader& header = old.header().value();
  const bool restates =
      !old.damage().empty() || is_torn(old) || (options.job && !old.job() && old.has_records());
  const fs::path& dir = options.dir;
  return copy_to_draft(old.file().descriptor(), log_path(dir))
      .and_then([&](const Descriptor& draft) {
        const std::string tail = restates ? restate(old, options.job, birthmark_of(draft)) : "";
        return write_at(draft, draft_path(dir), 0,
                        log_format::make_file_header({header.owner, header.salt}))
            .and_then([&] {
              return install(dir, draft, restates ? old.end().offset : old.intact_size(), tail,
                             old.archive_descriptor());
            });
      });
}

// `note` is what it did, for a person.
Opened repair(const DurableLog::Options& options, const StoredLog& damaged, std::string& note) {
  const fs::path path = log_path(options.dir);
  const Result<fs::path> aside = keep_aside(path);
  if (!aside) return tl::unexpected(aside.error());
  // Another daemon's file gets this far if none of its records counts.
  const bool is_own = damaged.header() && damaged.header()->owner == options.owner;
  Opened log = is_own ? renew(options, damaged) : create(options);
  if (log && damaged.state().base == Index()) {
    const Result<> moved = move_aside(options.dir / log_format::kArchiveName);
    if (!moved) return tl::unexpected(moved.error());
  }
  note = fmt::format("{}: {}; kept the file as {} and went on with its first {} entries",
                     path.string(), damaged.damage(), aside->string(), damaged.state().last.value);
  return log;
}

// When a sync fails, Linux marks the pages as clean. They read well for as long as they are cached,
// and later syncs pass over them. That may have befallen the last record, and the room after it.
Result<> write_tail_again(const fs::path& dir, const StoredLog& log) {
  const std::string room(log.intact_size() - log.end().offset, log_format::kRoomByte);
  return reopen_to_write(log.file().descriptor(), log_path(dir))
      .and_then([&](const Descriptor& file) {
        return write_at(file, log_path(dir), log.end().offset - log.last_record().size(),
                        log.last_record() + room);
      });
}

// The last record may have left the cache since it was read.
Opened read_again(const fs::path& dir, const StoredLog& known) {
  return write_tail_again(dir, known).and_then([&] {
    return StoredLog::open_files(dir, known.file().descriptor(), known.archive_descriptor());
  });
}

// Reads the log, after making, repairing or upgrading the file if need be.
Opened recover(const DurableLog::Options& options, const StoredLog* known, std::string& note) {
  Opened found = known != nullptr ? read_again(options.dir, *known) : DurableLog::find(options);
  if (!found) return found.error().status == PSET_NOT_FOUND ? create(options) : std::move(found);
  const StoredLog& log = **found;
  const std::optional<log_format::FileHeader>& header = log.header();
  if (!log.damage().empty()) {
    // A repair keeps the file by its name, which must be the one that it reads.
    return known != nullptr ? recover(options, nullptr, note) : repair(options, log, note);
  }
  if (header && header->owner == options.owner && header->version == log_format::kVersion &&
      !header->mended) {
    return (known != nullptr ? Result<>() : write_tail_again(options.dir, log)).and_then([&] {
      return is_torn(log) ? record_tear(options.dir, log) : std::move(found);
    });
  }
  // The name may lead to an earlier attempt's copy, or to what must not be overwritten.
  const std::optional<log_format::FileHeader> named = read_log_header(options.dir);
  if (header && !(named && named->salt == header->salt) && id_of(log_path(options.dir))) {
    if (const auto kept = keep_aside(log_path(options.dir)); !kept)
      return tl::unexpected(kept.error());
  }
  if (!header || header->owner != options.owner) return create(options);
  if (header->mended) {
    note =
        fmt::format("mended the header of the log in {}; nothing was lost", options.dir.string());
  }
  return renew(options, log);
}

}  // namespace

Result<std::unique_ptr<StoredLog>> DurableLog::find(const Options& options) {
  auto found = StoredLog::open_read_only(options.dir);
  if (!found) return found;
  const StoredLog& log = **found;
  if (options.job && log.job() && log.job() != options.job) {
    return fail(PSET_BAD_ARGUMENT, "the log in {} is of {}, with another name or host list",
                options.dir.string(), describe_job(log.job()->name));
  }
  if (!log.header() || log.header()->owner == options.owner || !log.has_records() ||
      log.has_only_enlisted())
    return found;
  return fail(PSET_BAD_ARGUMENT, "{} belongs to the daemon at {}, not to one at {}",
              options.dir.string(), to_string(log.header()->owner), to_string(options.owner));
}

Result<> DurableLog::set_aside(const fs::path& dir) {
  return move_aside(log_path(dir)).and_then([&] {
    return move_aside(dir / log_format::kArchiveName);
  });
}

Result<std::unique_ptr<DurableLog>> DurableLog::open(const Options& options,
                                                     const StoredLog* known) {
  std::string note;
  Opened stored = recover(options, known, note);
  discard_draft(log_path(options.dir));  // it may be what has filled the disk
  if (!stored) return tl::unexpected(stored.error());
  auto log = hold(options, *std::move(stored));
  if (log) (*log)->repair_note_ = std::move(note);
  return log;
}

Result<std::unique_ptr<DurableLog>> DurableLog::hold(const Options& options,
                                                     std::unique_ptr<StoredLog> stored) {
  const fs::path path = log_path(options.dir);
  if (!stored->damage().empty() || !stored->header()) {
    return fail(PSET_SYSTEM_ERROR, "{} was changed while it was being made", path.string());
  }
  stored->forget_last_record();
  Result<HeldFile> file = HeldFile::open(path, stored->file().descriptor(), stored->intact_size(),
                                         stored->end().offset);
  if (!file) return tl::unexpected(file.error());
  std::unique_ptr<DurableLog> log(new DurableLog(options, *std::move(file), std::move(stored)));
  log->makes_room_ = options.makes_room.value_or(!is_in_memory(options.dir));
  log->room_end_ = log->stored_->intact_size();
  const std::optional<StoredArchive>& archive = log->stored_->archive();
  if (!archive) return log;
  return ArchiveWriter::open(options.dir, archive->file().descriptor(), log->stored_->end().salt,
                             archive->base())
      .map([&](ArchiveWriter&& writer) {
        log->archive_ = std::move(writer);
        return std::move(log);
      });
}

// ---- Appending ----

void DurableLog::prepare(const Write& write) {
  // The record that makes a copy its daemon's own is also the first to say that it is torn.
  const uint64_t birthmark = birthmark_of(stored_->file().descriptor());
  prepared_ =
      log_format::make_record(stored_->end(), write, stored_->job() ? std::nullopt : options_.job,
                              birthmark != stored_->birthmark() ? birthmark : 0);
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
  Result<> written = make_room().and_then([&] {
    if (options_.makes_room.has_value() || makes_room_)
      return file_.write(synced_bytes(), prepared_.bytes);
    // In memory room saves no time, but only room shows that a copy is not cut short.
    const std::string room(log_format::kRecordHeaderBytes, log_format::kRoomByte);
    return file_.write(synced_bytes(), prepared_.bytes + room);
  });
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

Result<> DurableLog::add_to_archive(const Stretch& stretch) {
  if (!archive_) {
    Result<ArchiveWriter> made = ArchiveWriter::create(options_.dir, stored_->end().salt);
    if (!made) return tl::unexpected(made.error());
    archive_ = *std::move(made);
  }
  return (stretch.after == stored_->state().base ? archive_->rewind() : Result<>()).and_then([&] {
    return archive_->append(stretch);
  });
}

Result<Write> DurableLog::patch_archive(const std::vector<Stretch>& patches) {
  const std::unique_ptr<StoredLog> old = stored_->clone();
  auto snapshot = std::make_shared<SnapshotParts>();
  while (snapshot->empty() || snapshot->size() < snapshot->front().count) {
    Result<SnapshotPart> part = old->read_snapshot(snapshot->size());
    if (!old->damage().empty()) return fail(PSET_CONFLICT, "{}", old->damage());
    if (!part) return tl::unexpected(part.error());
    snapshot->push_back(*std::move(part));
  }
  const Recovered& state = old->state();
  ArchiveWriter& archive = archive_.value();
  return archive.rewind().and_then([&] { return archive.patch(patches); }).map([&] {
    return Write{state.term, state.readable, state.commit, state.last.next(), {},
                 {},         snapshot,       state.torn};
  });
}

// The entries have a record of their own even if there are none. As the file's last record, a
// damaged snapshot would pass for a torn write.
Result<std::unique_ptr<DurableLog>> DurableLog::rebase(Write write) const {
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
  bytes += log_format::make_base_record({header.salt, bytes.size()}, write.term, base,
                                        *write.snapshot, options_.job);
  Opened installed = make_draft(log_path(options_.dir)).and_then([&](const Descriptor& draft) {
    bytes +=
        log_format::make_record({header.salt, bytes.size()}, write, {}, birthmark_of(draft)).bytes;
    if (options_.makes_room.value_or(true))
      bytes.append(log_format::kRecordHeaderBytes, log_format::kRoomByte);
    return install(options_.dir, draft, 0, bytes, &archive_->file().descriptor());
  });
  if (installed) return hold(options_, *std::move(installed));
  discard_draft(log_path(options_.dir));
  return tl::unexpected(installed.error());
}

// ---- What others do to the files ----

Result<bool> DurableLog::is_intact() const {
  return file_.is_intact().and_then([&](bool intact) {
    return intact && archive_ ? archive_->is_intact() : Result<bool>(intact);
  });
}

bool DurableLog::is_in_place() const {
  return file_.is_in_place() && (!archive_ || archive_->file().is_in_place());
}

// The archive comes first, since a log that lacks it is damaged.
Result<> DurableLog::put_back(std::span<const Index> holes) {
  const std::optional<StoredArchive>& archive = stored_->archive();
  const auto damaged = archive ? archive->damaged_bytes(holes) : std::vector<ByteRange>();
  return (archive_ ? archive_->file().put_back(stored_->archive_descriptor(), damaged) : Result<>())
      .and_then([&] { return file_.put_back(&stored_->file().descriptor()); });
}

}  // namespace pset
