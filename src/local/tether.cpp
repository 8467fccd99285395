#include "local/tether.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <array>
#include <optional>
#include <span>
#include <utility>

#include "base/hash.hpp"
#include "base/own_folder.hpp"

namespace pset {
namespace {

struct Tie {
  RequestId attachment;
  TetherId tether;
  uint64_t seal = 0;
};

uint64_t seal_of(RequestId attachment, TetherId tether, uint64_t identity) {
  return hash_number(attachment.value, hash_number(tether.value, identity));
}

// No other file can get these numbers while a process has this one open.
uint64_t identity_of(const struct stat& file) { return hash_number(file.st_ino, file.st_dev); }

std::optional<uint64_t> identity_of(const Descriptor& file) {
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return std::nullopt;
  return identity_of(status);
}

// These locks belong to the open file, so closing another descriptor of it does not end them.
struct flock lock_on(TetherId tether, int16_t type) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(tether.value),
          .l_len = 1};
}

// Nothing if the kernel won't say.
std::optional<bool> is_locked(const Descriptor& file, TetherId tether) {
  struct flock lock = lock_on(tether, F_WRLCK);
  if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return std::nullopt;
  return lock.l_type != F_UNLCK;
}

}  // namespace

// Never 0, and within the range of a file's offsets.
Tether::Tether(uint64_t seed) : id_((hash_number(seed) >> 2) + 1) {}

void Tether::fasten(const std::filesystem::path& directory) {
  const Result<Descriptor> folder = open_own_folder(directory);
  if (!folder) return;
  // On a frozen file system O_CREAT blocks even if the file is there.
  Descriptor file = open_in(*folder, kTetherFile, O_RDONLY);
  if (!file) file = open_in(*folder, kTetherFile, O_RDONLY | O_CREAT);
  const std::optional<uint64_t> identity = identity_of(file);
  if (!identity || files_.contains(*identity)) return;
  const struct flock lock = lock_on(id_, F_RDLCK);
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return;
  std::erase_if(files_, [](const auto& earlier) {
    struct stat status {};
    return ::fstat(earlier.second.get(), &status) == 0 && status.st_nlink == 0;
  });
  files_.emplace(*identity, std::move(file));
}

Result<TetherBook> TetherBook::open(const std::filesystem::path& directory) {
  const std::string path = directory / kTetherFile;
  const Result<Descriptor> folder = open_own_folder(directory);
  if (!folder) return tl::unexpected(folder.error());
  Descriptor file = open_in(*folder, kTetherFile, O_RDWR | O_APPEND | O_CREAT);
  if (!file) return fail_errno("open " + path);
  const std::optional<uint64_t> identity = identity_of(file);
  utsname host{};
  if (!identity || ::uname(&host) != 0) return fail_errno("identify " + path);
  // A shared file system may not show one host the locks of another.
  TetherBook book(std::move(file), hash_bytes(host.nodename, *identity));
  if (!book.load()) return fail_errno("read " + path);
  return book;
}

bool TetherBook::load() {
  std::array<Tie, 128> ties;
  for (off_t whole = 0;;) {
    const ssize_t size = ::pread(file_.get(), ties.data(), sizeof ties, whole);
    if (size <= 0) return size == 0;
    const std::span read(ties.data(), size / sizeof(Tie));
    if (read.empty()) return ::ftruncate(file_.get(), whole) == 0;  // a torn write
    whole += static_cast<off_t>(read.size_bytes());
    for (const auto& [attachment, tether, seal] : read) {
      if (seal == seal_of(attachment, tether, identity_)) ties_[attachment] = tether;
    }
  }
}

void TetherBook::tie(RequestId attachment, TetherId tether) {
  if (ties_.contains(attachment) || is_locked(file_, tether) != true) return;
  ties_[attachment] = tether;
  // A tie that is lost costs only the wait for a timeout, but half of one would spoil the next.
  const Tie tie{attachment, tether, seal_of(attachment, tether, identity_)};
  if (::write(file_.get(), &tie, sizeof tie) != sizeof tie) std::ignore = load();
}

void TetherBook::sync() const { ::fdatasync(file_.get()); }

bool TetherBook::is_in(const std::filesystem::path& directory) const {
  struct stat named {};
  return ::stat((directory / kTetherFile).c_str(), &named) == 0 &&
         identity_of(named) == identity_of(file_);
}

bool TetherBook::is_gone(RequestId attachment) const {
  const auto tie = ties_.find(attachment);
  return tie != ties_.end() && is_locked(file_, tie->second) == false;
}

}  // namespace pset
