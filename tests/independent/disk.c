/* Preloaded into psetd as its disk. A sync of the log takes a random time and is then recorded:
 * how much of the file it covered, which a power cut keeps, and which tokens were in that part.
 *
 * DISK_RECORD: the file to append to. DISK_NODE: the node's number. DISK_DELAY_US: the longest
 * sync. DISK_FAILING: while this file exists, syncs fail. Times are CLOCK_MONOTONIC. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kTokenSize = 16 };

static ino_t synced_file;
static off_t synced_size;

static void print_tokens(FILE* line, int descriptor, off_t from, off_t to) {
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  const int reader = open(path, O_RDONLY | O_CLOEXEC);
  const size_t size = (size_t)(to - from);
  char* bytes = malloc(size + 1);
  if (!bytes || pread(reader, bytes, size, from) != (ssize_t)size) abort();
  const char* end = bytes + size;
  const char* comma = "";
  for (const char* at = bytes; (at = memmem(at, (size_t)(end - at), "tok.", 4)); at += 4) {
    if (end - at < kTokenSize) break;
    fprintf(line, "%s\"%.*s\"", comma, kTokenSize, at);
    comma = ",";
  }
  free(bytes);
  close(reader);
}

int fdatasync(int descriptor) {
  struct stat file;
  if (fstat(descriptor, &file) != 0) return -1;
  if (!S_ISREG(file.st_mode)) return 0;
  if (access(getenv("DISK_FAILING"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  if (file.st_ino != synced_file || file.st_size < synced_size) synced_size = 0;

  char* text = NULL;
  size_t size = 0;
  FILE* line = open_memstream(&text, &size);
  fprintf(line, "{\"kind\":\"synced\",\"node\":%s,\"size\":%lld,\"tokens\":[", getenv("DISK_NODE"),
          (long long)file.st_size);
  print_tokens(line, descriptor, synced_size, file.st_size);
  usleep(arc4random_uniform((unsigned)atoi(getenv("DISK_DELAY_US"))));
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  fprintf(line, "],\"at\":%lld.%09ld}\n", (long long)now.tv_sec, now.tv_nsec);
  fclose(line);

  const int record = open(getenv("DISK_RECORD"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (write(record, text, size) != (ssize_t)size) abort();
  close(record);
  free(text);
  synced_file = file.st_ino;
  synced_size = file.st_size;
  return 0;
}

int fsync(int descriptor) { return fdatasync(descriptor); }
