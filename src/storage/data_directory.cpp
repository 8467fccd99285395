#include "storage/data_directory.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "base/own_folder.hpp"

namespace pset {
namespace {

// One that may not be listed can't be opened, but its file system can be synced.
Result<> sync_new_name(const std::filesystem::path& parent, const std::filesystem::path& made) {
  if (::faccessat(AT_FDCWD, parent.c_str(), R_OK, AT_EACCESS) == 0) return sync_directory(parent);
  const Descriptor handle(::open(made.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::syncfs(handle.get()) != 0) return fail_errno("sync " + made.string());
  return {};
}

Result<> make_directories(const std::filesystem::path& dir) {
  std::filesystem::path reached = dir.is_absolute() ? "/" : ".";
  for (const std::filesystem::path& name : dir.relative_path()) {
    const std::filesystem::path parent = reached;
    reached /= name;
    if (::mkdir(reached.c_str(), S_IRWXU) == 0) {
      if (Result<> synced = sync_new_name(parent, reached); !synced) return synced;
    } else if (errno != EEXIST) {
      return fail_errno("make the directory " + dir.string(), PSET_BAD_ARGUMENT);
    }
  }
  return {};
}

Result<Descriptor> open_directory(const std::filesystem::path& dir) {
  return check_folders_above(dir)
      .and_then([&] { return make_directories(dir); })
      .and_then([&] { return open_private_folder(dir); })
      .map_error([](Error error) {
        if (error.status == PSET_NOT_FOUND) error.status = PSET_BAD_ARGUMENT;  // a dangling link
        return error;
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
    // What a link on the way led to may have been removed.
    if (!directory && !target_.empty() && open_directory(target_)) directory = open_directory(dir_);
    if (!directory) return tl::unexpected(directory.error());
    if (Result<> locked = lock(*directory, dir_); !locked) return locked;
    directory_ = std::move(*directory);
    std::error_code unknown;
    target_ = std::filesystem::canonical(dir_, unknown);
  }
  const std::filesystem::path path = dir_ / kLockName;
  if (leads_to(path, file_)) return {};
  Descriptor file = open_in(directory_, kLockName, O_RDWR | O_CREAT);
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
