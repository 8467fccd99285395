/* Preloaded into psetd as its disk. A sync of the log or the archive takes a random time and is
 * then recorded: how much of the file a power cut keeps, and which tokens were new in it.
 *
 * DISK_RECORD: the file to append to. DISK_NODE: the node's number. DISK_DELAY_US: the longest
 * sync. Times are CLOCK_MONOTONIC. DISK_FLAGS is a folder in which these files have a meaning:
 *
 *   failing, hanging          syncs fail, or don't return
 *   archive, log.new, folder  the sync of that step of a compaction doesn't return
 *   caught                    made here, when such a step hangs
 *   old-log                   made here: the log that a power cut may bring back, since the folder
 *                             has not been synced after its successor was */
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

enum { kTokenSize = 16, kFileHeaderSize = 36, kRecordHeaderSize = 16, kMostTokens = 1 << 17 };
enum { kPollMicroseconds = 20000 };
static const uint32_t kRoom = 0xa5a5a5a5;

static ino_t synced_file;
static off_t synced_size;
static uint64_t known_tokens[kMostTokens];
static int flags = -1;

__attribute__((constructor)) static void open_flags(void) {
  flags = open(getenv("DISK_FLAGS"), O_PATH | O_CLOEXEC);
}

static int is_set(const char* flag) { return faccessat(flags, flag, F_OK, 0) == 0; }

static void hang_if_trapped(const char* step) {
  if (is_set(step)) close(openat(flags, "caught", O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  while (is_set(step)) usleep(kPollMicroseconds);
}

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

/* Every snapshot repeats the names, and only a token's first sync matters. Returns 0 for a repeat,
 * and for a name that a snapshot's parts have cut in two. */
static int learn_token(const char* token) {
  char digits[kTokenSize] = "";
  memcpy(digits, token + 4, kTokenSize - 4);
  if (strspn(digits, "0123456789abcdef") != kTokenSize - 4) return 0;
  const uint64_t number = strtoull(digits, NULL, 16) + 1;
  size_t slot = number % kMostTokens;
  while (known_tokens[slot] && known_tokens[slot] != number) slot = (slot + 1) % kMostTokens;
  const int is_new = !known_tokens[slot];
  known_tokens[slot] = number;
  return is_new;
}

static void print_tokens(FILE* line, int reader, off_t from, off_t to) {
  const size_t size = (size_t)(to - from);
  char* bytes = malloc(size + 1);
  if (!bytes || pread(reader, bytes, size, from) != (ssize_t)size) abort();
  const char* end = bytes + size;
  const char* comma = "";
  for (const char* at = bytes; (at = memmem(at, (size_t)(end - at), "tok.", 4)); at += 4) {
    if (end - at < kTokenSize || !learn_token(at)) continue;
    fprintf(line, "%s\"%.*s\"", comma, kTokenSize, at);
    comma = ",";
  }
  free(bytes);
}

/* Prints the tokens that this sync of a log covers, and returns where its records end. */
static off_t scan_log(FILE* line, const char* path, const struct stat* file) {
  if (file->st_ino != synced_file || file->st_size < synced_size) synced_size = 0;
  const int reader = open(path, O_RDONLY | O_CLOEXEC);
  const off_t end = end_of_records(reader, synced_size, file->st_size);
  print_tokens(line, reader, synced_size, end);
  close(reader);
  synced_file = file->st_ino;
  return synced_size = end;
}

static void keep_old_log(char* new_log) {
  unlinkat(flags, "old-log", 0);
  memcpy(strstr(new_log, "_pset.drafts/"), "log", sizeof "log");
  if (linkat(AT_FDCWD, new_log, flags, "old-log", 0) != 0 && errno != ENOENT) abort();
}

static int sync_folder(void) {
  if (is_set("old-log")) hang_if_trapped("folder");
  unlinkat(flags, "old-log", 0);
  return 0;
}

static void append_to_record(const char* text, size_t size) {
  const int record = open(getenv("DISK_RECORD"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (write(record, text, size) != (ssize_t)size) abort();
  close(record);
}

int fdatasync(int descriptor) {
  struct stat file;
  if (fstat(descriptor, &file) != 0) return -1;
  if (S_ISDIR(file.st_mode)) return sync_folder();
  if (is_set("failing")) {
    errno = EIO;
    return -1;
  }
  char path[32];
  char target[PATH_MAX] = "";
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  if (readlink(path, target, sizeof target - 1) < 0) abort();
  const char* name = basename(target);
  const int is_new_log = strcmp(name, "log.new") == 0;
  const int is_log = is_new_log || strcmp(name, "log") == 0;
  /* A sync of any other file, such as `tethers`, says nothing of what a power cut keeps. */
  if (!is_log && strcmp(name, "archive") != 0 && strcmp(name, "archive.new") != 0) return 0;

  char* text = NULL;
  size_t size = 0;
  FILE* line = open_memstream(&text, &size);
  fprintf(line, "{\"kind\":\"synced\",\"node\":%s,\"file\":\"%s\",\"tokens\":[",
          getenv("DISK_NODE"), name);
  const off_t end = is_log ? scan_log(line, path, &file) : file.st_size;
  usleep(arc4random_uniform((unsigned)atoi(getenv("DISK_DELAY_US"))));
  while (is_set("hanging")) usleep(kPollMicroseconds);
  hang_if_trapped(name);
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  fprintf(line, "],\"inode\":%llu,\"size\":%lld,\"at\":%lld.%09ld}\n",
          (unsigned long long)file.st_ino, (long long)end, (long long)now.tv_sec, now.tv_nsec);
  fclose(line);
  append_to_record(text, size);
  free(text);
  if (is_new_log) keep_old_log(target);
  return 0;
}

int fsync(int descriptor) { return fdatasync(descriptor); }
