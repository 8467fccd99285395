/* A rank under `pset launch`: records its world and that it runs. Rank 0 commits checkpoints.
 * It is in C so that a thousand can start at once. Usage: rank PSET RECORDS NODE LAUNCHER */
#define _GNU_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <pset.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static int open_record(const char* records, const char* prefix) {
  char* path = NULL;
  if (asprintf(&path, "%s/%s-%d-%s.jsonl", records, prefix, getpid(), getenv("PSET_VERSION")) < 0) {
    abort();
  }
  return open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
}

static void print_set(FILE* record, const pset_view* view, size_t key) {
  pset_set* set = NULL;
  if (pset_view_set(view, pset_view_name(view, key), &set) != PSET_OK) abort();
  fprintf(record,
          "{\"kind\":\"set\",\"key\":%zu,\"name\":\"%s\",\"version\":%" PRIu64 ",\"epoch\":%" PRIu64
          ",\"members\":[",
          key, pset_set_name(set), pset_set_version(set), pset_set_epoch(set));
  for (uint32_t rank = 0; rank < pset_set_size(set); ++rank) {
    fprintf(record, "%s%" PRIu32, rank ? "," : "", pset_set_member(set, rank));
  }
  fprintf(record, "]}\n");
  pset_set_free(set);
}

static int is_ballast(const pset_view* view, size_t key) {
  return pset_view_name(view, key)[0] == '_';
}

/* The variables are noted as the call's arguments, and what libpset says as its result. */
static void print_world(FILE* record, const char* launcher) {
  const double start = now();
  pset_result world;
  if (pset_world(&world) != PSET_OK) abort();
  const size_t count = pset_view_count(world.view);
  for (size_t key = 0; key < count; ++key) {
    if (!is_ballast(world.view, key)) print_set(record, world.view, key);
  }
  fprintf(record, "{\"kind\":\"call\",\"number\":0,\"op\":\"world\",\"id\":0,\"sets\":[");
  for (size_t key = 0, printed = 0; key < count; ++key) {
    if (!is_ballast(world.view, key)) fprintf(record, "%s%zu", printed++ ? "," : "", key);
  }
  const char* checkpoint = getenv("PSET_CHECKPOINT");
  fprintf(record,
          "],\"start\":%.9f,\"end\":%.9f,\"status\":\"OK\",\"epoch\":%" PRIu64
          ",\"args\":{\"version\":%s,\"restarts\":%s,\"world_rank\":%s,\"world_size\":%s,"
          "\"stamp\":%llu,\"committed\":%lld,\"launcher\":\"%s\"},",
          start, now(), pset_view_epoch(world.view), getenv("PSET_VERSION"),
          getenv("PSET_RESTARTS"), getenv("PSET_WORLD_RANK"), getenv("PSET_WORLD_SIZE"),
          strtoull(getenv("PSET_STAMP"), NULL, 16), checkpoint ? atoll(checkpoint) : PSET_NO_VALUE,
          launcher);
  fprintf(record,
          "\"got\":{\"version\":%" PRIu64 ",\"value\":%" PRId64 ",\"meeting\":%" PRIu64
          ",\"stamp\":%" PRIu64 ",\"meetings\":%" PRIu64 ",\"committed\":%" PRId64
          ",\"size\":%" PRIu32 "}}\n",
          pset_set_version(world.set), world.value, world.meeting, pset_set_stamp(world.set),
          pset_set_meetings(world.set), pset_set_committed(world.set), pset_set_size(world.set));
  fflush(record);
}

static void print_commit(FILE* record, int number, const char* value, double start) {
  fprintf(record,
          "{\"kind\":\"call\",\"number\":%d,\"op\":\"commit\",\"id\":0,\"start\":%.9f,"
          "\"args\":{\"version\":%s,\"value\":%s}",
          number, start, getenv("PSET_VERSION"), value);
}

/* The command fails with 1 both for an old world and for an unknown outcome. */
_Noreturn static void commit_for_ever(FILE* record, char* pset) {
  for (int number = 1;; ++number) {
    char value[32];
    snprintf(value, sizeof value, "%" PRIu64, (uint64_t)arc4random() << 16 ^ arc4random());
    const double start = now();
    print_commit(record, number, value, start);
    fprintf(record, "}\n");
    fflush(record);
    char* words[] = {pset, "checkpoint", value, NULL};
    pid_t child = 0;
    int status = 0;
    if (posix_spawn(&child, pset, NULL, NULL, words, environ) != 0) abort();
    waitpid(child, &status, 0);
    print_commit(record, number, value, start);
    fprintf(record, ",\"end\":%.9f,\"status\":\"%s\"}\n", now(), status ? "UNKNOWN" : "OK");
    fflush(record);
    usleep(arc4random_uniform(300000));
  }
}

/* Only the last sign of life matters, so it overwrites the one before. */
static void* note_life_for_ever(void* records) {
  const int record = open_record(records, "ran");
  for (;;) {
    const double time = now();
    lseek(record, 0, SEEK_SET);
    dprintf(record, "{\"kind\":\"ran\",\"start\":%.6f,\"end\":%.6f,\"clients\":[\"rank-%d-%s\"]}\n",
            time, time, getpid(), getenv("PSET_VERSION"));
    usleep(50000);
  }
  return NULL;
}

int main(int count, char** words) {
  if (count != 5) return 2;
  FILE* record = fdopen(open_record(words[2], "rank"), "w");
  fprintf(record, "{\"kind\":\"client\",\"node\":%s,\"role\":\"rank\"}\n", words[3]);
  print_world(record, words[4]);
  if (atoi(getenv("PSET_WORLD_RANK")) != 0) note_life_for_ever(words[2]);
  pthread_t thread;
  pthread_create(&thread, NULL, note_life_for_ever, words[2]);
  commit_for_ever(record, words[1]);
}
