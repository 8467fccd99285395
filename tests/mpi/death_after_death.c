/* In each of ROUNDS rounds the members sum long arrays on their communicators. Then they rebuild,
 * and one of them dies in that creation. It has Tidewater's layout, and needs a spare a round. */
#include <math.h>
#include <mpi.h>
#include <pset_mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>

enum { kComms = 6, kMembers = 16, kLongMessage = 8192 };

static const char* const kNames[kComms] = {"ocean",         "atmosphere",         "coupler",
                                           "ocean:coupler", "atmosphere:coupler", "coupled"};

/* Backwards, so that the newest communicator is used at once. */
static bool sum_on_each(const MPI_Comm* comms) {
  static int ones[kLongMessage];
  static int sums[kLongMessage];
  for (int i = 0; i < kLongMessage; ++i) ones[i] = 1;
  for (int i = kComms - 1; i >= 0; --i) {
    if (comms[i] == MPI_COMM_NULL) continue;
    if (MPI_Allreduce(ones, sums, kLongMessage, MPI_INT, MPI_SUM, comms[i]) != MPI_SUCCESS) {
      return false;
    }
  }
  return true;
}

/* Arms fault_in_creation.c, with a delay from 10 us to 100 ms. */
static void die_in_next_creation(long seed) {
  srand48(seed);
  const long call = 1 + lrand48() % 3;
  char fault[40];
  snprintf(fault, sizeof fault, "%ld %.0f %d", call, pow(10, 1 + 4 * drand48()), SIGKILL);
  setenv("FAULT", fault, 1);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const long rounds = atol(argv[1]);
  const long seed = atol(argv[2]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", kNames, kComms, &mpi) != PSET_OK) {
    return 1;
  }

  int64_t round = PSET_NO_VALUE;
  MPI_Comm comms[kComms];
  pset_result met;
  for (; pset_mpi_rebuild(mpi, round, PSET_FOREVER, comms, &met) == PSET_OK;
       pset_result_clear(&met)) {
    round = met.value == PSET_NO_VALUE ? 0 : met.value;
    if (!sum_on_each(comms) || pset_meet(me, met.set, round, PSET_FOREVER, NULL) != PSET_OK)
      continue;
    const int64_t rank = pset_set_rank(met.set, pset_id(me));
    if (rank == 0) printf("round %ld is done\n", (long)round);
    if (round == rounds) pset_end(me, 0, "done", PSET_FOREVER);
    /* By turns, since a rank that crashes too often stays vacant. */
    if (rank == (seed + round) % kMembers) die_in_next_creation(seed * rounds + round);
    ++round;
  }
  pset_mpi_close(mpi);
  pset_detach(me);
  return 0;
}
