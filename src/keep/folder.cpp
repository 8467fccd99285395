#include "keep/folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <set>

#include "base/descriptor.hpp"
#include "base/hash.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

// Only some reasons say anything about the file. We may just be out of descriptors.
tl::unexpected<Error> cannot_read(const fs::path& path, int reason = errno) {
  const bool damage = reason == ENOENT || reason == ENOTDIR || reason == EACCES;
  return fail(damage ? PSET_BAD_ARGUMENT : PSET_SYSTEM_ERROR, "cannot read {}: {}", path.string(),
              std::generic_category().message(reason));
}

// A read lease is granted only while nobody has the file open or mapped for writing.
Result<> check_closed(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return cannot_read(path);
  fcntl(file.get(), F_SETSIG, SIGURG);  // a broken lease would otherwise kill us with SIGIO
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) return {};
  if (errno != EAGAIN) return fail_errno("take a lease to see if " + path.string() + " is closed");
  return fail(PSET_BAD_ARGUMENT, "{} is still open for writing; close it first", path.string());
}

uint64_t units_in(uint64_t bytes, uint64_t unit) { return (bytes + unit - 1) / unit; }

Descriptor open_to_write(const fs::path& path) {
  return Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
}

Result<> write_piece(const Descriptor& file, std::string_view piece, uint64_t offset) {
  while (!piece.empty()) {
    const ssize_t count =
        pwrite(file.get(), piece.data(), piece.size(), static_cast<off_t>(offset));
    if (count < 0) return fail_errno("write in /dev/shm");
    piece.remove_prefix(count);
    offset += count;
  }
  return {};
}

struct Piece {
  const Listing::Entry& file;
  uint64_t number = 0;
  uint64_t offset = 0;
  size_t size = 0;
  bool needs_opening = false;  // it is the span's first of that file
};

// It stops at the first failure.
template <class Visit>
Result<> for_each_piece(const Listing& listing, Span span, Visit visit) {
  uint64_t end = 0;
  for (const Listing::Entry& file : listing.entries) {
    const uint64_t first = std::exchange(end, end + units_in(file.size, kPieceBytes));
    const uint64_t start = std::max(first, span.first);
    for (uint64_t number = start; number < std::min(end, span.end); ++number) {
      const uint64_t offset = (number - first) * kPieceBytes;
      const size_t size = std::min<uint64_t>(file.size - offset, kPieceBytes);
      if (Result<> done = visit(Piece{file, number, offset, size, number == start}); !done)
        return done;
    }
  }
  return {};
}

// Call it once the folder is full, since each new file changes the time of the folder that holds
// it.
Result<> restore_time(const fs::path& folder, const Listing::Entry& entry) {
  const fs::path path = folder / entry.path;
  const std::array<timespec, 2> times{
      {{.tv_nsec = UTIME_OMIT}, {entry.seconds, entry.nanoseconds}}};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) == 0) return {};
  return fail_errno("set the time of " + path.string());
}

// Puts a copy in the file's place, by way of the name `spare`.
Result<> replace_by_copy(const fs::path& folder, const Listing::Entry& entry,
                         const fs::path& spare) {
  const fs::path path = folder / entry.path;
  std::error_code error;
  if (fs::copy_file(path, spare, fs::copy_options::overwrite_existing, error))
    fs::rename(spare, path, error);
  if (!error) return restore_time(folder, entry);
  unlink(spare.c_str());
  return fail(PSET_SYSTEM_ERROR, "cannot copy {}: {}", path.string(), error.message());
}

// A write by another name would put a later step's bytes into the checkpoint. A file that was lent
// has one in `lender`. Any further name may be the rank's, or be in a part that is being freed.
Result<> cut_links(const fs::path& folder, const Listing::Entry& entry, const fs::path& lender) {
  const fs::path path = folder / entry.path;
  struct stat facts {};
  if (lstat(path.c_str(), &facts) != 0) return cannot_read(path);
  if (facts.st_nlink == 1) return {};
  if (lender.empty())
    return fail(PSET_BAD_ARGUMENT, "{} is a hard link; copy or move the file", path.string());
  // A part loses its folder's name before its files.
  if (facts.st_nlink == 2 && access(lender.c_str(), F_OK) == 0) return {};
  return replace_by_copy(folder, entry, folder.parent_path() / ".sealing");
}

// Makes the same folders in `to`, and calls `carry` for each file.
Result<> rebuild(const Listing& listing, const fs::path& from, const fs::path& to,
                 int (*carry)(const char*, const char*), const std::string& deed) {
  Result<> done = make_folder(to);
  for (const Listing::Entry& entry : listing.entries) {
    if (!done) break;
    if (S_ISDIR(entry.mode)) {
      done = make_folder(to / entry.path);
    } else if (carry((from / entry.path).c_str(), (to / entry.path).c_str()) != 0) {
      done = fail_errno(deed + (from / entry.path).string());
    }
  }
  for (const Listing::Entry& entry : listing.entries) {
    if (done && S_ISDIR(entry.mode)) done = restore_time(to, entry);
  }
  return done;
}

}  // namespace

bool Listing::Entry::valid() const {
  const fs::path inner(path);
  return !inner.empty() && inner.is_relative() && std::ranges::count(inner, fs::path("..")) == 0;
}

uint64_t Listing::bytes() const {
  uint64_t total = 0;
  for (const Entry& entry : entries) total += entry.size;
  return total;
}

uint64_t Listing::footprint() const {
  constexpr uint64_t kRecordBytes = 1 << 10;
  const auto page = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
  uint64_t total = 0;
  for (const Entry& entry : entries) total += units_in(entry.size, page) * page + kRecordBytes;
  return total;
}

uint64_t Listing::pieces() const {
  uint64_t total = 0;
  for (const Entry& entry : entries) total += units_in(entry.size, kPieceBytes);
  return total;
}

// Without the times, or a program that touched a file in `last` would have damaged that copy.
uint64_t Listing::checksum() const {
  Listing timeless = *this;
  for (Entry& entry : timeless.entries) entry.seconds = entry.nanoseconds = 0;
  return hash_bytes(encode(timeless));
}

Result<Listing> list_folder(const fs::path& folder) {
  Listing listing;
  std::error_code error;
  for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    const fs::path& path = next->path();
    struct stat facts {};
    if (lstat(path.c_str(), &facts) != 0) return cannot_read(path);
    if (!S_ISREG(facts.st_mode) && !S_ISDIR(facts.st_mode)) {
      return fail(PSET_BAD_ARGUMENT, "{} is neither a file nor a folder", path.string());
    }
    if (listing.entries.size() == kMaxEntries) {
      return fail(PSET_BAD_ARGUMENT, "{} holds more than {} files", folder.string(), kMaxEntries);
    }
    listing.entries.push_back({path.lexically_relative(folder), facts.st_mode,
                               S_ISREG(facts.st_mode) ? static_cast<uint64_t>(facts.st_size) : 0,
                               facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec, facts.st_ino});
  }
  if (error) return cannot_read(folder, error.value());
  std::ranges::sort(listing.entries, {}, &Listing::Entry::path);
  return listing;
}

Result<Listing> list_finished(const fs::path& folder, uint64_t limit_bytes,
                              const fs::path& lender) {
  std::set<uint64_t> lent;
  for (const Listing::Entry& entry : list_folder(lender).value_or(Listing()).entries)
    lent.insert(entry.inode);
  for (const Listing::Entry& entry :
       list_folder(folder.parent_path() / "last").value_or(Listing()).entries)
    lent.erase(entry.inode);
  return list_folder(folder).and_then([&](Listing listing) -> Result<Listing> {
    if (listing.bytes() > limit_bytes) {
      return fail(PSET_BAD_ARGUMENT, "{} holds {} bytes, and --keep allows {}", folder.string(),
                  listing.bytes(), limit_bytes);
    }
    Result<> closed;
    for (const Listing::Entry& entry : listing.entries) {
      if (!closed || !S_ISREG(entry.mode)) continue;
      closed = check_closed(folder / entry.path).and_then([&] {
        return cut_links(folder, entry, lent.contains(entry.inode) ? lender : "");
      });
    }
    return closed.map([&] { return std::move(listing); });
  });
}

Result<> move_files(const Listing& listing, const fs::path& from, const fs::path& to) {
  // A file can't be moved out of a read-only folder.
  const auto add_to_folders = [&](uint32_t rights) {
    for (const Listing::Entry& entry : listing.entries) {
      if (S_ISDIR(entry.mode)) chmod((from / entry.path).c_str(), (entry.mode & ALLPERMS) | rights);
    }
  };
  add_to_folders(S_IRWXU);
  Result<> moved = rebuild(listing, from, to, ::rename, "seal ");
  for (const Listing::Entry& entry : listing.entries) {
    if (moved && S_ISDIR(entry.mode)) remove_folder(from / entry.path);
    if (!moved && S_ISREG(entry.mode))
      std::ignore = ::rename((to / entry.path).c_str(), (from / entry.path).c_str());
  }
  if (moved) return {};
  add_to_folders(0);
  remove_folder(to);
  return moved;
}

Result<> link_files(const fs::path& from, const fs::path& to) {
  return list_folder(from).and_then(
      [&](const Listing& listing) { return rebuild(listing, from, to, ::link, "link "); });
}

Result<uint64_t> read_span(const fs::path& folder, const Listing& listing, Span span,
                           const Sink& sink) {
  Descriptor file;
  std::string bytes;
  uint64_t sum = 0;
  const auto read_piece = [&](const Piece& piece) -> Result<> {
    if (piece.needs_opening) {
      const fs::path path = folder / piece.file.path;
      file = Descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (!file) return cannot_read(path);
    }
    bytes.resize(piece.size);
    if (pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(piece.offset)) !=
        std::ssize(bytes)) {
      return fail(PSET_BAD_ARGUMENT, "{} has changed since it was sealed",
                  (folder / piece.file.path).string());
    }
    sum += hash_bytes(bytes, piece.number + 1);
    return sink(bytes);
  };
  return for_each_piece(listing, span, read_piece).map([&] { return sum; });
}

Result<uint64_t> read_folder(const fs::path& folder, const Sink& sink) {
  return list_folder(folder).and_then([&](const Listing& listing) {
    return sink(encode(listing))
        .and_then([&] {
          return read_span(folder, listing, {0, listing.pieces()}, sink);
        })
        .map([&](uint64_t sum) { return listing.checksum() + sum; });
  });
}

bool is_damage(const Error& error) { return error.status == PSET_BAD_ARGUMENT; }

Result<> begin_copy(const fs::path& folder, const Listing& listing) {
  Result<> done = make_folder(folder);
  for (const Listing::Entry& entry : listing.entries) {
    if (!done || entry.size > 0) continue;
    const fs::path path = folder / entry.path;
    if (S_ISDIR(entry.mode)) {
      done = make_folder(path);
    } else if (!open_to_write(path)) {
      done = fail_errno("make " + path.string());
    }
  }
  return done;
}

Result<> write_span(const fs::path& folder, const Listing& listing, Span span,
                    const Source& source) {
  Descriptor file;
  Result<> written;
  const auto take_piece = [&](const Piece& piece) {
    return source().and_then([&](std::string_view bytes) -> Result<> {
      if (bytes.size() != piece.size) return fail(PSET_UNREACHABLE, "a piece has a wrong length");
      if (written && piece.needs_opening) {
        const fs::path path = folder / piece.file.path;
        file = open_to_write(path);
        if (!file) written = fail_errno("make " + path.string());
      }
      if (written) written = write_piece(file, bytes, piece.offset);
      return {};
    });
  };
  return for_each_piece(listing, span, take_piece).and_then([&] { return written; });
}

// A file gets its mode only now, since a second stream could not open one that is read-only.
Result<> finish_copy(const fs::path& folder, const Listing& listing) {
  for (const Listing::Entry& entry : listing.entries) {
    const fs::path path = folder / entry.path;
    if (!S_ISDIR(entry.mode) && chmod(path.c_str(), entry.mode & ALLPERMS) != 0)
      return fail_errno("set the mode of " + path.string());
    if (Result<> done = restore_time(folder, entry); !done) return done;
  }
  return {};
}

// A folder's mode is in the checksum, so it must not depend on the umask or on its parent.
Result<> make_folder(const fs::path& folder) {
  if (mkdir(folder.c_str(), 0700) == 0 && chmod(folder.c_str(), 0700) == 0) return {};
  return fail_errno("make " + folder.string());
}

void remove_folder(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (!error) return;
  // A read-only folder can't be emptied.
  for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end;
       next.increment(error)) {
    if (is_directory(next->symlink_status(error))) chmod(next->path().c_str(), S_IRWXU);
  }
  fs::remove_all(folder, error);
}

}  // namespace pset::keep
