// A daemon's directory, and the lock that keeps a second daemon out of it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <utility>

#include "base/descriptor.hpp"

namespace pset {

// Users may keep files of their own in the directory. So whatever pset makes there has a name that
// begins with "_pset.", unless the file itself shows whose it is, as the log and the sockets do.
constexpr std::string_view kLockName = "_pset.lock";

// No daemon has run in this very folder: a daemon's lock file holds its own inode's number.
[[nodiscard]] bool is_a_copy(const std::filesystem::path& dir);
// Marks the directory of a whole local cluster.
constexpr std::string_view kClusterLockName = "cluster.lock";

// A device and an inode. No other file can get them while this one is open.
using FileId = std::pair<dev_t, ino_t>;
[[nodiscard]] std::optional<FileId> id_of(const std::filesystem::path& path);
// Whether the path still leads to the open file.
[[nodiscard]] bool leads_to(const std::filesystem::path& path, const Descriptor& file);

// A digest of the file's inode number and time of birth. A copy has another, even if it has got the
// same number, and neither a rename nor a boot changes it. It is 0 if the file can't be examined.
[[nodiscard]] uint64_t birthmark_of(const Descriptor& file);

// Whether its file system keeps files in memory only, so that a sync has nothing to wait for.
[[nodiscard]] bool is_in_memory(const std::filesystem::path& path);

// As check_folders_above(), for a group that has other users in it.
[[nodiscard]] Result<> check_groups_above(const std::filesystem::path& dir);

class DirectoryLock {
 public:
  explicit DirectoryLock(std::filesystem::path dir) : dir_(std::move(dir)) {}

  // Makes and locks whatever the path does not lead to yet, or any more: the directory (mode 0700)
  // and the lock file in it. Fails with PSET_CONFLICT if another process holds either, and with
  // PSET_BAD_ARGUMENT if another user owns the directory or can write to it, or can
  // replace it. It makes nothing while a file system that led to the directory is unmounted.
  [[nodiscard]] Result<> take();
  // The same, and then syncs the names of all directories that have been made, which may hang.
  [[nodiscard]] Result<> renew();
  // The one that was locked last. Once there is one, any thread may use this.
  [[nodiscard]] const Descriptor& directory() const { return directory_; }

 private:
  [[nodiscard]] Result<> check_mounts() const;
  [[nodiscard]] Result<> take_directory();

  std::filesystem::path dir_;
  std::filesystem::path target_;                 // the same without links
  std::multiset<std::filesystem::path> mounts_;  // on the way to it, when it was locked
  std::set<std::filesystem::path> unsynced_;
  Descriptor directory_;  // this lock can't be deleted by itself, and /tmp's cleaner respects it
  Descriptor file_;       // this one reaches other hosts, on a shared file system
};

// A DirectoryLock that has been taken. Renew it before anything there must be durable.
[[nodiscard]] Result<DirectoryLock> lock_directory(const std::filesystem::path& dir);

// Makes the names in a directory durable.
[[nodiscard]] Result<> sync_directory(const std::filesystem::path& dir);

}  // namespace pset
