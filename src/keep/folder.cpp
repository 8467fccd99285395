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

Result<Listing> list(const fs::path& folder) {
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

// A read lease is granted only while nobody has the file open or mapped for writing.
Result<> check_closed(const fs::path& path, nlink_t names) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return cannot_read(path);
  // A write by its other name would put a later step's bytes into the checkpoint.
  if (struct stat facts{}; fstat(file.get(), &facts) == 0 && facts.st_nlink > names)
    return fail(PSET_BAD_ARGUMENT, "{} is a hard link; copy or move the file", path.string());
  fcntl(file.get(), F_SETSIG, SIGURG);  // a broken lease would otherwise kill us with SIGIO
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) return {};
  if (errno != EAGAIN) return fail_errno("take a lease to see if " + path.string() + " is closed");
  return fail(PSET_BAD_ARGUMENT, "{} is still open for writing; close it first", path.string());
}

// Filling /dev/shm to the brim could kill ranks, whose MPI library maps files there.
Result<> check_room(const fs::path& folder, uint64_t bytes) {
  std::error_code unknown;  // which gives the largest size
  const uint64_t free = fs::space(folder, unknown).available;
  if (bytes <= free) return {};
  return fail(PSET_SYSTEM_ERROR, "its memory is full: /dev/shm has {} bytes free, and needs {}",
              free, bytes);
}

Result<Descriptor> create(const fs::path& path, uint32_t mode) {
  if (S_ISDIR(mode)) return make_folder(path).map([] { return Descriptor(); });
  Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || fchmod(file.get(), mode & ALLPERMS) != 0) return fail_errno("make " + path.string());
  return file;
}

Result<> write_piece(const Descriptor& file, std::string_view piece) {
  while (!piece.empty()) {
    const ssize_t count = write(file.get(), piece.data(), piece.size());
    if (count < 0) return fail_errno("write in /dev/shm");
    piece.remove_prefix(count);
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

// Without the times, or a program that touched a file in `last` would have damaged that copy.
uint64_t checksum_of(Listing listing) {
  for (Listing::Entry& entry : listing.entries) entry.seconds = entry.nanoseconds = 0;
  return hash_bytes(encode(listing));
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

Result<Listing> list_finished(const fs::path& folder, uint64_t limit_bytes,
                              const fs::path& lender) {
  std::set<uint64_t> lent;
  for (const Listing::Entry& entry : list(lender).value_or(Listing()).entries)
    lent.insert(entry.inode);
  return list(folder).and_then([&](Listing listing) -> Result<Listing> {
    if (listing.bytes() > limit_bytes) {
      return fail(PSET_BAD_ARGUMENT, "{} holds {} bytes, and --keep allows {}", folder.string(),
                  listing.bytes(), limit_bytes);
    }
    Result<> closed;
    for (const Listing::Entry& entry : listing.entries) {
      if (closed && S_ISREG(entry.mode))
        closed = check_closed(folder / entry.path, 1 + lent.count(entry.inode));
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
  return list(from).and_then(
      [&](const Listing& listing) { return rebuild(listing, from, to, ::link, "link "); });
}

Result<uint64_t> read_folder(const fs::path& folder, const Sink& sink) {
  const Result<Listing> listing = list(folder);
  if (!listing) return tl::unexpected(listing.error());
  std::string piece = encode(*listing);
  uint64_t checksum = checksum_of(*listing);
  Result<> done = sink(piece);
  for (const Listing::Entry& entry : listing->entries) {
    if (entry.size == 0) continue;
    const fs::path path = folder / entry.path;
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return cannot_read(path);
    for (uint64_t left = entry.size; done && left > 0; left -= piece.size()) {
      piece.resize(std::min<uint64_t>(left, kPieceBytes));
      if (read(file.get(), piece.data(), piece.size()) != std::ssize(piece)) {
        return fail(PSET_BAD_ARGUMENT, "{} has changed since it was sealed", path.string());
      }
      checksum = hash_bytes(piece, checksum);
      done = sink(piece);
    }
  }
  return done.map([&] { return checksum; });
}

bool is_damage(const Error& error) { return error.status == PSET_BAD_ARGUMENT; }

Result<uint64_t> write_folder(const fs::path& folder, const Source& source) {
  const Result<Listing> listing = source().and_then(decode<Listing>);
  if (!listing) return tl::unexpected(listing.error());
  uint64_t checksum = checksum_of(*listing);
  Result<> done =
      make_folder(folder).and_then([&] { return check_room(folder, listing->bytes()); });
  for (const Listing::Entry& entry : listing->entries) {
    const auto file = done.and_then([&] { return create(folder / entry.path, entry.mode); });
    if (!file) done = tl::unexpected(file.error());
    for (uint64_t taken = 0; taken < entry.size;) {
      const Result<std::string_view> piece = source();
      if (!piece) return tl::unexpected(piece.error());
      checksum = hash_bytes(*piece, checksum);
      if (done) done = write_piece(*file, *piece);
      taken += piece->size();
    }
  }
  for (const Listing::Entry& entry : listing->entries) {
    if (done) done = restore_time(folder, entry);
  }
  return done.map([&] { return checksum; });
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
