#include "storage/durable_log.hpp"

#include <fcntl.h>
#include <sys/sendfile.h>

#include <array>
#include <climits>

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
constexpr uint64_t kEndingBytes = 64;

Descriptor open_to_write(const fs::path& path, int flags = 0) {
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | flags, S_IRUSR | S_IWUSR));
  if (file) spare_access_time(file);
  return file;
}

// Writes `bytes` at `offset`, and syncs the file.
Result<> write_durably(const Descriptor& file, const fs::path& path, uint64_t offset,
                       std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (count < 0) return fail_errno("write " + path.string());
    bytes.remove_prefix(count);
    offset += count;
  }
  if (::fdatasync(file.get()) != 0) return fail_errno("sync " + path.string());
  return {};
}

// Makes `bytes` the durable end of the file, from `offset` on.
Result<Descriptor> replace_tail(const fs::path& path, uint64_t offset, std::string_view bytes) {
  Descriptor file = open_to_write(path);
  if (!file || ::ftruncate(file.get(), offset) != 0) return fail_errno("write " + path.string());
  return write_durably(file, path, offset, bytes).map([&] { return std::move(file); });
}

fs::path draft_path(const fs::path& dir) { return dir / "log.new"; }

Result<> copy_to_draft(const fs::path& dir) {
  const fs::path path = dir / log_format::kFileName;
  std::error_code error;
  fs::copy_file(path, draft_path(dir), fs::copy_options::overwrite_existing, error);
  if (error) return fail(PSET_SYSTEM_ERROR, "cannot copy {}: {}", path.string(), error.message());
  return {};
}

// The draft replaces the log in one step, so a crash leaves the old file or the whole new one.
Result<> rename_draft(const fs::path& dir) {
  const fs::path draft = draft_path(dir);
  if (::rename(draft.c_str(), (dir / log_format::kFileName).c_str()) != 0) {
    return fail_errno("rename " + draft.string());
  }
  return {};
}

Result<> install_draft(const fs::path& dir, uint64_t offset, std::string_view tail) {
  return replace_tail(draft_path(dir), offset, tail).and_then([&](const Descriptor&) {
    return rename_draft(dir);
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
      .and_then([&] { return rename_draft(dir); });
}

Result<> create(const DurableLog::Options& options) {
  return install_draft(options.dir, 0, log_format::make_file_header({options.owner, options.salt}));
}

// Gives the file a second name. A repair that failed earlier may have done so already.
Result<fs::path> keep_aside(const fs::path& path) {
  for (unsigned number = 1;; ++number) {
    fs::path aside = fmt::format("{}.damaged.{}", path.string(), number);
    if (::link(path.c_str(), aside.c_str()) == 0) return aside;
    if (errno != EEXIST) return fail_errno("keep the damaged log as " + aside.string());
    std::error_code ignored;
    if (fs::equivalent(path, aside, ignored)) return aside;
  }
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

Result<Descriptor> copy_durably(const Descriptor& from, const fs::path& path) {
  Descriptor copy = open_to_write(path, O_TRUNC);
  if (!copy) return fail_errno("write " + path.string());
  off_t offset = 0;
  while (const ssize_t count = ::sendfile(copy.get(), from.get(), &offset, INT_MAX)) {
    if (count < 0) return fail_errno("write " + path.string());
  }
  return write_durably(copy, path, offset, {}).map([&] { return std::move(copy); });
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
  const fs::path path = dir / log_format::kFileName;
  if (!id_of(path)) return {};
  return keep_aside(path).and_then([&](const fs::path&) -> Result<> {
    if (::unlink(path.c_str()) != 0) return fail_errno("remove " + path.string());
    return {};
  });
}

Result<std::unique_ptr<DurableLog>> DurableLog::open(const Options& options) {
  const fs::path path = options.dir / log_format::kFileName;
  std::string note;
  auto stored = recover(options, note);
  if (!stored) {
    ::unlink(draft_path(options.dir).c_str());  // it may be what has filled the disk
    return tl::unexpected(stored.error());
  }

  // Even an intact file is synced, and its name: its last writer may have died before doing so.
  if (Result<> named = sync_directory(options.dir); !named) return tl::unexpected(named.error());
  Result<Descriptor> file = replace_tail(path, (*stored)->intact_size(), {});
  if (!file) return tl::unexpected(file.error());
  const uint64_t end = (*stored)->end().offset;
  const uint64_t length = std::min(end, kEndingBytes);
  const auto ending = (*stored)->file().view(end - length, length);
  if (!ending) return tl::unexpected(ending.error());

  std::unique_ptr<DurableLog> log(new DurableLog(path, std::move(*file), std::move(*stored)));
  log->repair_note_ = std::move(note);
  log->ending_ = *ending;
  log->makes_room_ = options.makes_room.value_or(!is_in_memory(path));
  log->room_end_ = log->stored_->intact_size();
  return log;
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
  const uint64_t least = prepared_.record.entry_offsets.empty() ? kRoomBytes / 2 : kLeastRoomBytes;
  const uint64_t record_end = synced_bytes() + prepared_.bytes.size();
  if (record_end + least <= room_end_) return {};

  const uint64_t file_end = std::max(room_end_, synced_bytes());
  room_end_ = record_end + kRoomBytes;
  const std::string room(room_end_ - file_end, log_format::kRoomByte);
  return write_durably(file_, path_, file_end, room);
}

// A failed sync can leave bytes that read well now, and are not on the disk.
Result<> DurableLog::undo() {
  room_end_ = synced_bytes();
  if (::ftruncate(file_.get(), synced_bytes()) != 0)
    return fail_errno("cut back " + path_.string());
  return {};
}

Result<> DurableLog::sync() {
  // The cut is synced too, or a power cut could leave the old record's end after the new one.
  if (std::exchange(unfinished_, true)) {
    Result<> undone =
        undo().and_then([&] { return write_durably(file_, path_, synced_bytes(), {}); });
    if (!undone) return undone;
  }
  Result<> written = make_room().and_then(
      [&] { return write_durably(file_, path_, synced_bytes(), prepared_.bytes); });
  // In case this process ends before its next append. The first error is the one to report.
  if (!written) std::ignore = undo();
  return written;
}

void DurableLog::finish() {
  const log_format::EncodedRecord done = std::move(prepared_);
  stored_->extend(done.record, done.bytes.size());
  ending_.assign(done.bytes, done.bytes.size() - std::min(done.bytes.size(), kEndingBytes));
  unfinished_ = false;
}

Result<> DurableLog::append(const Write& write) {
  prepare(write);
  return sync().map([&] { finish(); });
}

// ---- What others do to the file ----

// An error may pass, and must not cost the file. But NFS says ESTALE of one that another host
// deleted.
Result<bool> DurableLog::is_intact() const {
  std::array<char, kEndingBytes> bytes{};
  const ssize_t count =
      ::pread(file_.get(), bytes.data(), ending_.size(), synced_bytes() - ending_.size());
  if (count < 0 && errno != ESTALE) return fail_errno("read " + path_.string());
  return count >= 0 && ending_ == std::string_view(bytes.data(), count);
}

bool DurableLog::is_in_place() const { return named_ && leads_to(path_, file_); }

Result<> DurableLog::put_back() {
  const fs::path dir = path_.parent_path();
  if (!leads_to(path_, file_)) {
    Result<> copied = copy_durably(file_, draft_path(dir)).and_then([&](Descriptor copy) {
      return set_aside(dir).and_then([&] { return rename_draft(dir); }).map([&] {
        // The bytes are the same, so a read on another thread may find either file.
        for (const Descriptor* old : {&std::as_const(file_), &stored_->file().descriptor()}) {
          PSET_ASSERT(::dup3(copy.get(), old->get(), O_CLOEXEC) >= 0);
        }
      });
    });
    if (!copied) {
      ::unlink(draft_path(dir).c_str());
      return copied;
    }
  }
  Result<> synced = sync_directory(dir);
  named_ = synced.has_value();
  return synced;
}

}  // namespace pset
