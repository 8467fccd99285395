/* What each rank tells the benchmark, in the file $BENCH_RECORDS. records.py reads it. */
#pragma once

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

struct Record {
  int64_t world;
  int64_t rank;
  int64_t size;
  int64_t node;
  int64_t pid;
  int64_t main_ns;
  int64_t fenced_ns; /* the fences of MPI_Init are over */
  int64_t ready_ns;  /* it has its addresses, or has left its first collective */
  int64_t copy;      /* which of a job's many worlds it is in */
};

static inline int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000000LL + time.tv_nsec;
}

/* 0 if it is not set. */
static inline int number_in(const char* variable) {
  const char* text = getenv(variable);
  return text ? (int)strtol(text, NULL, 10) : 0;
}

static inline struct Record begin_record(void) {
  return (struct Record){.world = number_in("PSET_RESTARTS"),
                         .node = number_in("BENCH_NODE"),
                         .pid = getpid(),
                         .main_ns = now_ns(),
                         .copy = number_in("PSET_WORLD_COPY")};
}

static inline void finish_record(struct Record* record) {
  record->ready_ns = now_ns();
  const char* path = getenv("BENCH_RECORDS");
  const int file = path ? open(path, O_WRONLY | O_APPEND) : -1;
  if (write(file, record, sizeof *record) != sizeof *record) exit(2);
  close(file);
}
