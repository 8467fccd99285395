/* A rank that only shows when it runs, in a file in $BENCH_TICKS. ticking.py reads that. With
 * $BENCH_LOAD it also asks for 'latest' ten times a second, and rank 0 publishes as often. */
#include <pset.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>

#include "record.h"

enum { kTickUs = 5000, kCallUs = 100000, kCallLimitMs = 2000 };

struct Ticks {
  int64_t node;
  int64_t first_ns;
  int64_t last_ns;
  int64_t stops;
};

static volatile struct Ticks* ticks;

static void count_stop(int signal_number) {
  (void)signal_number;
  ++ticks->stops;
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
  for (;; usleep(kTickUs)) ticks->last_ns = now_ns();
}
