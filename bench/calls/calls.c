/* Prints "CALL NANOSECONDS" for each batch of calls. See run. */
#include <pset.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static pset_process* me;
static pset_result met;

static void require(int held) {
  if (held) return;
  fprintf(stderr, "calls: %s\n", pset_error_message());
  exit(1);
}

static double now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e9 + (double)now.tv_nsec;
}

static void check(int count) {
  while (count--) require(pset_check(me, met.set) == PSET_STATE_UNCHANGED);
}

static void lookup(int count) {
  while (count--) {
    pset_result found;
    require(pset_lookup(me, "ocean", 1, PSET_FOREVER, &found) == PSET_OK);
    pset_result_clear(&found);
  }
}

static void rebuild(int count) {
  while (count--) {
    pset_result_clear(&met);
    require(pset_rebuild(me, "ocean", 0, 0, PSET_FOREVER, &met) == PSET_OK);
  }
}

static void time_batch(const char* name, void (*batch)(int), int count) {
  const double start = now_ns();
  batch(count);
  printf("%s %.1f\n", name, (now_ns() - start) / count);
}

int main(void) {
  require(pset_attach(NULL, PSET_FOREVER, &me) == PSET_OK);
  rebuild(1);
  for (int batch = 0; batch < 5; ++batch) {
    time_batch("check", check, 1000000);
    time_batch("lookup", lookup, 100000);
    time_batch("rebuild", rebuild, 200);
  }
  require(pset_end(me, 0, "timed", PSET_FOREVER) == PSET_OK);
  pset_result_clear(&met);
  pset_detach(me);
  return 0;
}
