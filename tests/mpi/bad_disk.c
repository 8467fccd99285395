/* Makes the folder of flushed checkpoints misbehave, while one of these files is in the launcher's
 * working directory:
 *
 *   full     a tar file can't be written
 *   hung     its write waits, and meanwhile makes the file `hanging`
 *   frozen   a link never returns. A copy of the process outlives the job, and goes on from there
 *            once the file to which `frozen` is a link exists. It exits with the file `story`. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_helper(void) { return strcmp(program_invocation_short_name, "pset-flush") == 0; }

static int applies(const char* sign) { return is_helper() && access(sign, F_OK) == 0; }

/* A launcher would keep this library from its helpers. */
int unsetenv(const char* name) {
  int (*unset)(const char*) = dlsym(RTLD_NEXT, "unsetenv");
  return strcmp(name, "LD_PRELOAD") == 0 ? 0 : unset(name);
}

int fdatasync(int file) {
  for (; applies("hung"); usleep(10000)) close(creat("hanging", 0600));
  if (!applies("full")) return (int)syscall(SYS_fdatasync, file);
  errno = ENOSPC;
  return -1;
}

int link(const char* from, const char* to) {
  static int has_woken;
  char thaw[64] = "";
  if (!has_woken && is_helper() && readlink("frozen", thaw, sizeof thaw - 1) > 0) {
    if (fork() != 0) pause();
    setsid();
    close(STDOUT_FILENO);
    for (; access(thaw, F_OK) != 0; usleep(10000)) {
      if (access("story", F_OK) != 0) _exit(0);
    }
    has_woken = 1;
  }
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
