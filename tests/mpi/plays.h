/* What edges.c, own_work.c and window_plays.c share. */
#pragma once

#include <pset_mpi.h>
#include <stdio.h>
#include <string.h>

enum { CELLS = 1 << 18, RANKS = 6 };
static pset_process* me;
static pset_mpi* mpi;
static MPI_Comm comms[2]; /* of all, and between the ocean and the atmosphere */
static pset_set* whole;
static int rank;
static int cells[CELLS];

static void expect(int condition, const char* otherwise) {
  if (!condition) dprintf(1, "WRONG: %s\n", otherwise);
}

#define EXPECT_TO(fail, call) expect(((call) != MPI_SUCCESS) == (fail), #call)
#define AND_WAIT(call) ((call) || MPI_Wait(&request, MPI_STATUS_IGNORE))

static uint64_t rebuild(void) {
  pset_result met;
  expect(pset_mpi_rebuild(mpi, 0, PSET_FOREVER, comms, &met) == PSET_OK, "no rebuild");
  const uint64_t version = pset_set_version(met.set);
  pset_meet(me, met.set, 0, PSET_FOREVER, NULL);
  whole = met.set;
  return version;
}

static int stage(void (*perform)(const char*), const char* play) {
  const char* names[] = {"coupled", "ocean:atmosphere"};
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, 2, &mpi) != PSET_OK) {
    puts(pset_mpi_error_message());
    return 1;
  }
  rebuild();
  MPI_Comm_rank(comms[0], &rank);
  perform(play);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  if (strcmp(play, "finalize") == 0) expect(MPI_Finalize() == MPI_SUCCESS, "MPI_Finalize failed");
  pset_leave(me, PSET_FOREVER);
  puts("done");
  return 0;
}
