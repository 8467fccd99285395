// A tiny rank. It checks the checkpoint that it is given, notes its start, and then seals rising
// numbers. RIG_SEALS: so many, each waited for.  RIG_PAUSE_MS: between two.  RIG_BYTES: their size.
// It then waits for the lock on the file "gate", seals RIG_LAST more, and exits with 0.
// RIG_LEAVE: every rank but 0 seals once and exits, so that a large world needs few processes.
#include <fcntl.h>
#include <pset.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>

static const char* text(const char* name) { return getenv(name) ? getenv(name) : "-"; }
static long number(const char* name, long otherwise) {
  return getenv(name) ? atol(getenv(name)) : otherwise;
}

static void note(const char* kind, long value) {
  char path[512];
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  snprintf(path, sizeof path, "%s/events", text("RIG_JOB"));
  int file = open(path, O_WRONLY | O_APPEND);
  dprintf(file, "%s %s %s %s %s %d %ld %s %ld.%03ld\n", kind, text("PSET_SET"), text("PSET_STAMP"),
          text("PSET_WORLD_RANK"), text("RIG_NODE"), getpid(), value, text("PSET_KEPT_FROM"),
          now.tv_sec, now.tv_nsec / 1000000);
  close(file);
}

static void label(char* into, long n) {
  sprintf(into, "%s %s %ld", text("PSET_SET"), text("PSET_WORLD_RANK"), n);
}

static int seal(long n) {
  char path[512], words[256] = {0};
  snprintf(path, sizeof path, "%s/next/state", text("PSET_KEEP"));
  label(words, n);
  int file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (write(file, words, sizeof words) < 0 ||
      posix_fallocate(file, 0, number("RIG_BYTES", sizeof words)) != 0)
    return 1;
  close(file);
  return pset_keep(n);
}

int main(void) {
  char path[512], found[256] = {0}, wanted[256];
  long n = number("PSET_KEPT", 0);
  if (n) {
    snprintf(path, sizeof path, "%s/last/state", text("PSET_KEEP"));
    int file = open(path, O_RDONLY);
    label(wanted, n);
    if (read(file, found, sizeof found) < 0 || strcmp(found, wanted)) note("wrong", n);
    close(file);
  }
  note("start", n);
  if (number("RIG_LEAVE", 0) && number("PSET_WORLD_RANK", 0) > 0) return seal(++n);
  int64_t reached;
  for (long left = number("RIG_SEALS", 1); left > 0; --left) {
    int failed = seal(++n) || pset_keep_wait(n, PSET_IN_MEMORY, -1, &reached);
    if (number("PSET_WORLD_RANK", 0) == 0 &&
        (failed || left == 1 || n % number("RIG_NOTE", 1) == 0))
      note(failed ? "failed" : "commit", n);
    if (left > 1) usleep(1000 * number("RIG_PAUSE_MS", 0));
  }
  snprintf(path, sizeof path, "%s/gate", text("RIG_JOB"));
  flock(open(path, O_RDONLY), LOCK_SH);
  for (long left = number("RIG_LAST", 0); left > 0; --left) seal(++n);
  return 0;
}
