#include "storage/data_directory.hpp"

#include <fcntl.h>
#include <grp.h>
#include <linux/magic.h>
#include <mntent.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <memory>

#include "base/files.hpp"
#include "base/hash.hpp"
#include "base/own_folder.hpp"

namespace pset {
namespace {

// One that may not be listed can't be opened, but its file system can be synced.
Result<> sync_new_name(const std::filesystem::path& made) {
  const std::filesystem::path parent = made.parent_path();
  if (::faccessat(AT_FDCWD, parent.c_str(), R_OK, AT_EACCESS) == 0) return sync_directory(parent);
  const Descriptor handle(::open(made.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::syncfs(handle.get()) != 0) return fail_errno("sync " + made.string());
  return {};
}

Result<> make_directories(const std::filesystem::path& dir, std::set<std::filesystem::path>& made) {
  std::filesystem::path reached = dir.is_absolute() ? "/" : ".";
  for (const std::filesystem::path& name : dir.relative_path()) {
    reached /= name;
    if (::mkdir(reached.c_str(), S_IRWXU) == 0) {
      made.insert(reached);
    } else if (errno != EEXIST) {
      return fail_errno("make the directory " + dir.string(), PSET_BAD_ARGUMENT);
    }
  }
  return {};
}

// Root's, or one that the system has made for this user alone, and named after them.
bool is_trusted(gid_t id) {
  if (id == 0) return true;
  std::array<char, 4096> user_text{};
  std::array<char, 4096> group_text{};
  passwd user{};
  group own{};
  passwd* found_user = nullptr;
  group* found_group = nullptr;
  ::getpwuid_r(::geteuid(), &user, user_text.data(), user_text.size(), &found_user);
  if (found_user == nullptr || user.pw_gid != id) return false;
  ::getgrgid_r(id, &own, group_text.data(), group_text.size(), &found_group);
  if (found_group == nullptr || std::strcmp(own.gr_name, user.pw_name) != 0) return false;
  for (char** member = own.gr_mem; *member != nullptr; ++member) {
    if (std::strcmp(*member, user.pw_name) != 0) return false;
  }
  return true;
}

Result<Descriptor> open_directory(const std::filesystem::path& dir,
                                  std::set<std::filesystem::path>& made) {
  return check_folders_above(dir)
      .and_then([&] { return check_groups_above(dir); })
      .and_then([&] { return make_directories(dir, made); })
      .and_then([&] { return open_private_folder(dir); })
      .map_error([](Error error) {
        if (error.status == PSET_NOT_FOUND) error.status = PSET_BAD_ARGUMENT;  // a dangling link
        return error;
      });
}

// The mount points on the way to either path, each as often as something is mounted there.
Result<std::multiset<std::filesystem::path>> mounts_above(const std::filesystem::path& dir,
                                                          const std::filesystem::path& target) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  if (!table) return fail_errno("open /proc/self/mounts");
  std::error_code unknown;
  const std::filesystem::path named = std::filesystem::absolute(dir, unknown).lexically_normal();
  std::multiset<std::filesystem::path> points;
  std::array<char, 2 * size_t{PATH_MAX}> text{};
  for (mntent mount{}; ::getmntent_r(table.get(), &mount, text.data(), text.size()) != nullptr;) {
    const std::filesystem::path point = mount.mnt_dir;
    const auto is_above = [&](const std::filesystem::path& path) {
      return std::ranges::mismatch(point, path).in1 == point.end();
    };
    if (is_above(named) || is_above(target)) points.insert(point);
  }
  if (std::ferror(table.get()) != 0) return fail_errno("read /proc/self/mounts");
  return points;
}

// Of one length, so that it overwrites a copy's. The device's number can change with a boot.
std::string inode_of(const std::filesystem::path& path) {
  return fmt::format("{:020}\n", std::get<1>(id_of(path).value_or(FileId())));
}

Result<> lock(const Descriptor& file, const std::filesystem::path& dir) {
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno != EWOULDBLOCK) return fail_errno("lock " + dir.string());
  return fail(PSET_CONFLICT, "another daemon is running on {}", dir.string());
}

}  // namespace

Result<> check_groups_above(const std::filesystem::path& dir) {
  for (const auto& [above, facts] : folders_above(dir)) {
    if ((facts.st_mode & (S_IWGRP | S_ISVTX)) != S_IWGRP || is_trusted(facts.st_gid)) continue;
    return fail(PSET_BAD_ARGUMENT,
                "{0} has mode {1:04o}, so anyone in group {2} can replace {3}; choose a directory "
                "elsewhere, or run: chmod +t {0}",
                above.string(), facts.st_mode & ALLPERMS, facts.st_gid, dir.string());
  }
  return {};
}

std::optional<FileId> id_of(const std::filesystem::path& path) {
  struct stat facts {};
  if (::stat(path.c_str(), &facts) != 0) return std::nullopt;
  return FileId(facts.st_dev, facts.st_ino);
}

bool leads_to(const std::filesystem::path& path, const Descriptor& file) {
  struct stat facts {};
  return ::fstat(file.get(), &facts) == 0 && id_of(path) == FileId(facts.st_dev, facts.st_ino);
}

// The highest bit is set so that the mark is never 0, and always takes the same room in a record.
uint64_t birthmark_of(const Descriptor& file) {
  struct statx facts {};
  constexpr int kFlags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
  if (::statx(file.get(), "", kFlags, STATX_INO | STATX_BTIME, &facts) != 0) return 0;
  const statx_timestamp born =
      (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
  return hash_number(born.tv_nsec, hash_number(born.tv_sec, facts.stx_ino)) | uint64_t{1} << 63;
}

bool is_in_memory(const std::filesystem::path& path) {
  struct statfs facts {};
  return ::statfs(path.c_str(), &facts) == 0 &&
         (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
}

Result<> DirectoryLock::renew() {
  if (Result<> taken = take(); !taken) return taken;
  // Not in take(), since a hanging disk must not hold up a start. On a full one it fails, and the
  // folder passes for a copy.
  if (is_a_copy(dir_)) {
    const std::string text = inode_of(dir_ / kLockName);
    std::ignore = ::pwrite(file_.get(), text.data(), text.size(), 0);
  }
  for (; !unsynced_.empty(); unsynced_.erase(unsynced_.begin())) {
    if (Result<> synced = sync_new_name(*unsynced_.begin()); !synced) return synced;
  }
  return {};
}

// What is written below a bare mount point is hidden once the file system is back.
Result<> DirectoryLock::check_mounts() const {
  return mounts_above(dir_, target_).and_then([&](const auto& mounts) -> Result<> {
    for (const std::filesystem::path& point : mounts_) {
      if (mounts.count(point) >= mounts_.count(point)) continue;
      return fail(PSET_SYSTEM_ERROR, "the file system of {} is no longer mounted at {}",
                  dir_.string(), point.string());
    }
    return {};
  });
}

Result<> DirectoryLock::take_directory() {
  if (Result<> mounted = check_mounts(); !mounted) return mounted;
  Result<Descriptor> directory = open_directory(dir_, unsynced_);
  // What a link on the way led to may have been removed.
  if (!directory && !target_.empty() && open_directory(target_, unsynced_)) {
    directory = open_directory(dir_, unsynced_);
  }
  if (!directory) return tl::unexpected(directory.error());
  std::error_code unknown;
  std::filesystem::path target = std::filesystem::canonical(dir_, unknown);
  auto mounts = mounts_above(dir_, target);
  if (!mounts) return tl::unexpected(mounts.error());
  // An unmount may have come between the first check and the open.
  Result<> locked = check_mounts().and_then([&] { return lock(*directory, dir_); });
  if (!locked) return locked;
  if (!directory_) {
    directory_ = std::move(*directory);
  } else if (::dup3(directory->get(), directory_.get(), O_CLOEXEC) < 0) {
    return fail_errno("open " + dir_.string());
  }
  // A mount that has come on top may go again: what it hides is no bare mount point.
  if (mounts_.empty() || target != target_) mounts_ = *std::move(mounts);
  target_ = std::move(target);
  return {};
}

Result<> DirectoryLock::take() {
  if (!leads_to(dir_, directory_)) {
    if (Result<> taken = take_directory(); !taken) return taken;
  }
  const std::filesystem::path path = dir_ / kLockName;
  if (leads_to(path, file_)) return {};
  Descriptor file = open_in(directory_, kLockName, O_RDWR | O_CREAT);
  if (!file) return fail_errno("open " + path.string(), PSET_BAD_ARGUMENT);
  file_ = Descriptor();  // it may be the same file, through an earlier mount
  return lock(file, dir_).map([&] { file_ = std::move(file); });
}

bool is_a_copy(const std::filesystem::path& dir) {
  return read_text_file(dir / kLockName).value_or("") != inode_of(dir / kLockName);
}

Result<DirectoryLock> lock_directory(const std::filesystem::path& dir) {
  DirectoryLock lock(dir);
  return lock.take().map([&] { return std::move(lock); });
}

Result<> sync_directory(const std::filesystem::path& dir) {
  const Descriptor handle(::open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::fsync(handle.get()) != 0) return fail_errno("sync " + dir.string());
  return {};
}

}  // namespace pset
