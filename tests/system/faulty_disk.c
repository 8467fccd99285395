/* Preloaded into psetd. The files in a directory DIR take no writes while DIR.full exists, and
 * their writes and syncs don't return while DIR.hung does. For standard error, wherever it is, only
 * DIR.stalled counts, and holds up its writes. While DIR.unsynced exists only syncs wait, and while
 * DIR.unread does, only reads of entries. While DIR.frozen does, no name there can be removed.
 * While DIR.stale does, pread() gives ESTALE. While DIR.slow does, each read of entries that may
 * wait takes 20 ms. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <libgen.h>
#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int has_fault(int descriptor, const char* fault) {
  char path[PATH_MAX + 16];
  char target[PATH_MAX] = "";
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  if (readlink(path, target, sizeof target - 1) < 0 || target[0] != '/') return 0;
  snprintf(path, sizeof path, "%s.%s", dirname(target), fault);
  return access(path, F_OK) == 0;
}

static void wait_for_disk(int descriptor) {
  while (has_fault(descriptor, descriptor == STDERR_FILENO ? "stalled" : "hung")) usleep(5000);
}

static int has_room(int descriptor) {
  wait_for_disk(descriptor);
  if (descriptor == STDERR_FILENO || !has_fault(descriptor, "full")) return 1;
  errno = ENOSPC;
  return 0;
}

ssize_t write(int descriptor, const void* bytes, size_t size) {
  return has_room(descriptor) ? syscall(SYS_write, descriptor, bytes, size) : -1;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return has_room(descriptor) ? syscall(SYS_pwrite64, descriptor, bytes, size, offset) : -1;
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  if (!has_fault(descriptor, "stale")) return syscall(SYS_pread64, descriptor, bytes, size, offset);
  errno = ESTALE;
  return -1;
}

ssize_t preadv2(int descriptor, const struct iovec* parts, int count, off_t offset, int flags) {
  while (flags == 0 && has_fault(descriptor, "unread")) usleep(5000);
  if (flags == 0 && has_fault(descriptor, "slow")) usleep(20000);
  return syscall(SYS_preadv2, descriptor, parts, count, offset, 0, flags);
}

int fdatasync(int descriptor) {
  while (has_fault(descriptor, "unsynced")) usleep(5000);
  wait_for_disk(descriptor);
  return (int)syscall(SYS_fdatasync, descriptor);
}

int unlink(const char* name) {
  char folder[PATH_MAX];
  char flag[PATH_MAX + 16];
  snprintf(folder, sizeof folder, "%s", name);
  snprintf(flag, sizeof flag, "%s.frozen", dirname(folder));
  while (access(flag, F_OK) == 0) usleep(5000);
  return unlinkat(AT_FDCWD, name, 0);
}
