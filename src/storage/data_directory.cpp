#include "storage/data_directory.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace pset {
namespace {

Result<> make_directories(const std::filesystem::path& dir) {
  std::filesystem::path reached = dir.is_absolute() ? "/" : ".";
  for (const std::filesystem::path& name : dir.relative_path()) {
    const std::filesystem::path parent = reached;
    reached /= name;
    if (::mkdir(reached.c_str(), S_IRWXU) == 0) {
      if (Result<> synced = sync_directory(parent); !synced) return synced;
    } else if (errno != EEXIST) {
      return fail_errno("make the directory " + dir.string(), PSET_BAD_ARGUMENT);
    }
  }
  return {};
}

// Whoever can write there can replace the log and the sockets. So can the owner of a link to it.
Result<> check_private(const std::filesystem::path& dir, const Descriptor& directory) {
  struct stat facts {};
  struct stat link {};
  const std::filesystem::path name = dir.has_filename() ? dir : dir.parent_path();
  if (::fstat(directory.get(), &facts) != 0 || ::lstat(name.c_str(), &link) != 0) {
    return fail_errno("examine " + dir.string());
  }
  if (facts.st_uid != ::geteuid() || (link.st_uid != ::geteuid() && link.st_uid != 0)) {
    return fail(PSET_BAD_ARGUMENT, "{} belongs to user {}; give the daemon a directory of your own",
                dir.string(), facts.st_uid != ::geteuid() ? facts.st_uid : link.st_uid);
  }
  if ((facts.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return fail(PSET_BAD_ARGUMENT,
                "{0} has mode {1:04o}, so other users can write to it; name a new directory, or if "
                "you trust what is in it, run: chmod go-w {0}",
                dir.string(), facts.st_mode & ALLPERMS);
  }
  return {};
}

// Anyone can rename what is in such a folder, and put their own in its place.
Result<> check_folders_above(const std::filesystem::path& dir) {
  namespace fs = std::filesystem;
  std::error_code ignored;  // make_directories() reports a path that can't be followed
  const fs::path named = fs::absolute(dir.has_filename() ? dir : dir.parent_path(), ignored);
  for (fs::path above : {named, fs::weakly_canonical(named, ignored)}) {
    while (above.has_relative_path()) {
      above = above.parent_path();
      struct stat facts {};
      if (::stat(above.c_str(), &facts) != 0 || !S_ISDIR(facts.st_mode)) continue;
      if ((facts.st_mode & (S_IWOTH | S_ISVTX)) != S_IWOTH) continue;
      return fail(PSET_BAD_ARGUMENT,
                  "{0} has mode {1:04o}, so any user can replace {2}; choose a directory "
                  "elsewhere, or run: chmod +t {0}",
                  above.string(), facts.st_mode & ALLPERMS, dir.string());
    }
  }
  return {};
}

Result<Descriptor> open_directory(const std::filesystem::path& dir) {
  if (Result<> safe = check_folders_above(dir); !safe) return tl::unexpected(safe.error());
  return make_directories(dir).and_then([&]() -> Result<Descriptor> {
    Descriptor directory(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory) return fail_errno("open " + dir.string(), PSET_BAD_ARGUMENT);
    return check_private(dir, directory).map([&] { return std::move(directory); });
  });
}

Result<> lock(const Descriptor& file, const std::filesystem::path& dir) {
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return fail_errno("lock " + dir.string());
  return fail(PSET_CONFLICT, "another daemon is running on {}", dir.string());
}

}  // namespace

std::optional<FileId> id_of(const std::filesystem::path& path) {
  struct stat facts {};
  if (::stat(path.c_str(), &facts) != 0) return std::nullopt;
  return FileId(facts.st_dev, facts.st_ino);
}

bool leads_to(const std::filesystem::path& path, const Descriptor& file) {
  struct stat facts {};
  return ::fstat(file.get(), &facts) == 0 && id_of(path) == FileId(facts.st_dev, facts.st_ino);
}

bool is_in_memory(const std::filesystem::path& path) {
  struct statfs facts {};
  return ::statfs(path.c_str(), &facts) == 0 &&
         (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
}

Result<> DirectoryLock::renew() {
  if (!leads_to(dir_, directory_)) {
    Result<Descriptor> directory = open_directory(dir_);
    if (!directory) return tl::unexpected(directory.error());
    if (Result<> locked = lock(*directory, dir_); !locked) return locked;
    directory_ = std::move(*directory);
  }
  const std::filesystem::path path = dir_ / kLockName;
  if (leads_to(path, file_)) return {};
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return fail_errno("open " + path.string(), PSET_BAD_ARGUMENT);
  return lock(file, dir_).map([&] { file_ = std::move(file); });
}

Result<DirectoryLock> lock_directory(const std::filesystem::path& dir) {
  DirectoryLock lock(dir);
  return lock.renew().map([&] { return std::move(lock); });
}

Result<> sync_directory(const std::filesystem::path& dir) {
  const Descriptor handle(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0) return fail_errno("sync " + dir.string());
  return {};
}

}  // namespace pset
