/* A rank that only shows when it runs, in a file in $BENCH_TICKS. ticking.py reads that. With
 * $BENCH_LOAD it also asks for 'latest' ten times a second, and rank 0 publishes as often. With
 * $BENCH_BARRIER, a file of 8 bytes, all ranks work in uneven steps and report their progress. */
#include <pset.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>

#include "record.h"

enum { kTickUs = 5000, kCallUs = 100000, kCallLimitMs = 2000 };
enum { kLongestStepMs = 7000, kLongestTickMs = 100, kNsPerMs = 1000000 };

struct Ticks {
  int64_t node;
  int64_t first_ns;
  int64_t last_ns;
  int64_t stops;
  int64_t stopped_ns; /* the last stop's start and end */
  int64_t continued_ns;
};

static volatile struct Ticks* ticks;

static void count_stop(int signal_number) {
  (void)signal_number;
  ticks->stopped_ns = ticks->last_ns;
  ticks->continued_ns = now_ns();
  ++ticks->stops;
}

/* A step ends once every rank has run for its length, so one rank's stop holds up all. */
static void* work_in_steps(void* path) {
  _Atomic int64_t* arrivals =
      mmap(NULL, sizeof *arrivals, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0);
  if (arrivals == MAP_FAILED) exit(2);
  unsigned seed = 0;
  for (int64_t step = 1;; ++step) {
    for (int64_t left = (int64_t)(rand_r(&seed) % kLongestStepMs) * kNsPerMs; left > 0;) {
      const int64_t before = now_ns();
      usleep(kTickUs * 4);
      const int64_t tick = now_ns() - before;
      if (tick / kNsPerMs < kLongestTickMs) left -= tick;
    }
    ++*arrivals;
    while (*arrivals < step * number_in("PSET_WORLD_SIZE")) usleep(kTickUs * 4);
    pset_progress();
  }
}

/* Creates a set if it is missing, and deletes it if not. */
static void publish(pset_process* observer, const pset_view* view) {
  const uint64_t version = pset_view_version(view, "busy");
  pset_change* change = pset_change_new();
  if (version == 0) pset_change_create(change, "busy", NULL, 0, PSET_REPAIR_SHRINK);
  if (version != 0) pset_change_delete(change, "busy", version);
  pset_publish(observer, change, kCallLimitMs, NULL);
  pset_change_free(change);
}

static void* make_load(void* unused) {
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  pset_process* observer = NULL;
  if (pset_attach(&options, PSET_FOREVER, &observer) != PSET_OK) exit(2);
  for (;; usleep(kCallUs)) {
    pset_result latest = {0};
    const pset_status status = pset_latest(observer, kCallLimitMs, &latest);
    if (status == PSET_ENDED) return unused;
    if (status == PSET_OK && number_in("PSET_WORLD_RANK") == 0) publish(observer, latest.view);
    pset_result_clear(&latest);
  }
}

int main(void) {
  const struct Record record = begin_record();
  char path[4096];
  snprintf(path, sizeof path, "%s/%d.%d", getenv("BENCH_TICKS"), (int)record.world,
           number_in("PSET_WORLD_RANK"));
  const int file = open(path, O_RDWR | O_CREAT, 0600);
  const struct Ticks first = {record.node, record.main_ns, record.main_ns, 0};
  if (write(file, &first, sizeof first) != sizeof first) return 2;
  ticks = mmap(NULL, sizeof first, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (ticks == MAP_FAILED) return 2;
  signal(SIGCONT, count_stop);
  pthread_t load = 0;
  if (number_in("BENCH_LOAD") && pthread_create(&load, NULL, make_load, NULL) != 0) return 2;
  pthread_t work = 0;
  char* barrier = getenv("BENCH_BARRIER");
  if (barrier != NULL && pthread_create(&work, NULL, work_in_steps, barrier) != 0) return 2;
  for (;; usleep(kTickUs)) ticks->last_ns = now_ns();
}
