// Preloaded into the rig's programs, this makes the shared folder slow: while the file RIG_JOB/slow
// exists, the sync of a tar file takes RIG_SYNC_S seconds.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
  char link[64], path[1024] = {0}, mark[512];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  snprintf(mark, sizeof mark, "%s/slow", getenv("RIG_JOB"));
  const ssize_t size = readlink(link, path, sizeof path - 1);
  if (size > 4 && !strcmp(path + size - 4, ".tar") && access(mark, F_OK) == 0)
    sleep(atoi(getenv("RIG_SYNC_S")));
  return syscall(SYS_fsync, file);
}
