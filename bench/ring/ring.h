/* A computation that checks itself. In each step every rank sends to another, at a distance that
 * changes, and all fold what they have received into a checksum. ./machine reads what it prints. */
#pragma once

#include <mpi.h>
#include <stdint.h>

struct Ring {
  int64_t steps;
  int64_t pause_ms; /* in each step */
  /* The steps that are done, above 32 bits of checksum. So it serves as a checkpoint's number, or a
   * meeting's value, and the program needs no shared disk. */
  int64_t state;
  double began; /* to make this world's communicator */
  /* When MPI_Init began and ended its exchange of addresses, or 0. */
  double fence_began;
  double fence_ended;
  /* Rank 0 calls it now and then, unless it is NULL. */
  void (*save)(uint64_t version, int64_t state);
};

double wall_time(void);
/* The set that is this rank's world. */
const char* world_name(void);
/* From the arguments STEPS and PAUSE_MS. */
struct Ring ring_from(int argc, char** argv);
/* Goes on from the state until the last step, or until MPI's first error, which it returns. Exits
 * with 3 if a message or the result is wrong. */
int run_ring(struct Ring* ring, MPI_Comm comm, uint64_t version);
