/* The ring as a plain MPI program, which the launcher restarts from its last checkpoint. */
#include <pset.h>
#include <stdio.h>

#include "ring.h"

enum { kPatienceMs = 10000 };

/* A commit that fails costs only a longer way back. */
static void save_state(uint64_t version, int64_t state) {
  static pset_process* observer;
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  if (observer == NULL && pset_attach(&options, kPatienceMs, &observer) != PSET_OK) return;
  pset_commit(observer, "world", version, state, kPatienceMs, NULL);
}

int main(int argc, char** argv) {
  struct Ring ring = ring_from(argc, argv);
  ring.save = save_state;
  pset_result world;
  if (pset_world(&world) != PSET_OK) {
    fprintf(stderr, "%s\n", pset_error_message());
    return 1;
  }
  if (pset_set_committed(world.set) != PSET_NO_VALUE) ring.state = pset_set_committed(world.set);
  MPI_Init(NULL, NULL);
  run_ring(&ring, MPI_COMM_WORLD, pset_set_version(world.set)); /* MPI's errors are fatal here */
  pset_result_clear(&world);
  return MPI_Finalize();
}
