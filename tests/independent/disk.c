/* Preloaded into psetd as its disk. A sync of the log takes a random time and is then recorded:
 * where the records that it covered end, which a power cut keeps, and which tokens were in them.
 *
 * DISK_RECORD: the file to append to. DISK_NODE: the node's number. DISK_DELAY_US: the longest
 * sync. DISK_FAILING, DISK_HANGING: while that file exists, syncs fail, or don't return. Times are
 * CLOCK_MONOTONIC. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kTokenSize = 16, kFileHeaderSize = 36, kRecordHeaderSize = 16 };
static const uint32_t kRoom = 0xa5a5a5a5;

static ino_t synced_file;
static off_t synced_size;

/* The file may end in room for later records, so its size does not tell. */
static off_t end_of_records(int reader, off_t from, off_t file_size) {
  off_t end = from < kFileHeaderSize ? kFileHeaderSize : from;
  uint32_t length = 0;
  while (pread(reader, &length, sizeof length, end) == sizeof length && length != kRoom &&
         end + kRecordHeaderSize + length <= file_size) {
    end += kRecordHeaderSize + (off_t)length;
  }
  return end < file_size ? end : file_size;
}

static void print_tokens(FILE* line, int reader, off_t from, off_t to) {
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
}

/* A sync of any other file, such as `tethers`, says nothing of what a power cut keeps. */
static int is_log(const char* link) {
  char target[PATH_MAX] = "";
  if (readlink(link, target, sizeof target - 1) < 0) abort();
  const char* name = basename(target);
  return strcmp(name, "log") == 0 || strcmp(name, "log.new") == 0;
}

int fdatasync(int descriptor) {
  struct stat file;
  if (fstat(descriptor, &file) != 0) return -1;
  if (!S_ISREG(file.st_mode)) return 0;
  if (access(getenv("DISK_FAILING"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  if (!is_log(path)) return 0;
  if (file.st_ino != synced_file || file.st_size < synced_size) synced_size = 0;

  const int reader = open(path, O_RDONLY | O_CLOEXEC);
  const off_t end = end_of_records(reader, synced_size, file.st_size);

  char* text = NULL;
  size_t size = 0;
  FILE* line = open_memstream(&text, &size);
  fprintf(line, "{\"kind\":\"synced\",\"node\":%s,\"size\":%lld,\"tokens\":[", getenv("DISK_NODE"),
          (long long)end);
  print_tokens(line, reader, synced_size, end);
  close(reader);
  usleep(arc4random_uniform((unsigned)atoi(getenv("DISK_DELAY_US"))));
  while (access(getenv("DISK_HANGING"), F_OK) == 0) usleep(1000);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  fprintf(line, "],\"at\":%lld.%09ld}\n", (long long)now.tv_sec, now.tv_nsec);
  fclose(line);

  const int record = open(getenv("DISK_RECORD"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (write(record, text, size) != (ssize_t)size) abort();
  close(record);
  free(text);
  synced_file = file.st_ino;
  synced_size = end;
  return 0;
}

int fsync(int descriptor) { return fdatasync(descriptor); }
