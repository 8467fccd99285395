/* The one loop that most programs need: rebuild, compute until the set changes, repeat.
 *
 *   pset run --nodes 3 --layout examples/one_loop.toml --spares 2 -- build/bin/one-loop
 */
#include <inttypes.h>
#include <pset.h>
#include <stdio.h>
#include <threads.h>

enum { STEPS = 200 };

/* Stands for one time step. Returns PSET_SUPERSEDED if the set has changed. */
static pset_status compute(pset_process* me, const pset_set* set) {
  thrd_sleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
  return pset_check(me, set) == PSET_STATE_UNCHANGED ? PSET_OK : PSET_SUPERSEDED;
}

/* Nobody holds a step at a job's start, or when all members died before they had agreed on one. A
 * real program looks for its newest complete checkpoint here, as Tidewater does. */
static int64_t step_on_disk(void) {
  puts("nobody holds a step, and this program saves none: starting afresh");
  return 0;
}

/* Runs from the agreed step until the job ends or the set changes. */
static pset_status run(pset_process* me, const pset_result* met, int64_t* step) {
  const int64_t rank = pset_set_rank(met->set, pset_id(me));
  *step = met->value == PSET_NO_VALUE ? step_on_disk() : met->value;
  printf("rank %" PRId64 " of %" PRIu32 " in world@%" PRIu64 ", from step %" PRId64 "\n", rank,
         pset_set_size(met->set), pset_set_version(met->set), *step);
  fflush(stdout);

  /* Make communicators from met->view here, and load the checkpoint of this step. */
  for (; *step < STEPS; ++*step) {
    const pset_status status = compute(me, met->set);
    if (status != PSET_OK) return status;
  }
  return PSET_OK;
}

int main(void) {
  pset_process* me = NULL;
  int64_t step = PSET_NO_VALUE; /* a process that has computed nothing has no say */
  pset_status status = pset_attach(NULL, PSET_FOREVER, &me);
  if (status == PSET_OK) status = pset_follow(me, "world"); /* other sets need not wake it */

  while (status == PSET_OK || status == PSET_SUPERSEDED || status == PSET_NO_QUORUM ||
         status == PSET_UNKNOWN) {
    pset_result met = {0};
    status = pset_rebuild(me, "world", step, 0, PSET_FOREVER, &met); /* spares wait here */
    /* The least of the members' steps is the last one only when all have finished. */
    if (status == PSET_OK && met.value == STEPS) {
      pset_end(me, 0, "done", PSET_FOREVER); /* the next rebuild says whether it took effect */
    } else if (status == PSET_OK) {
      status = run(me, &met, &step);
    }
    pset_result_clear(&met);
    if (status == PSET_EVICTED) {
      step = PSET_NO_VALUE;
      status = pset_rejoin(me, PSET_FOREVER);
    }
  }

  if (status != PSET_ENDED) fprintf(stderr, "one-loop: %s\n", pset_error_message());
  pset_detach(me);
  return status != PSET_ENDED;
}
