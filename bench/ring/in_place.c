/* The ring with the MPI library: survivors keep the state in memory, and spares get it from them.
 */
#include <pset_mpi.h>
#include <stdio.h>

#include "ring.h"

static int complain(const char* why) {
  fprintf(stderr, "%s\n", why);
  return 1;
}

int main(int argc, char** argv) {
  const char* const name = "world";
  struct Ring ring = ring_from(argc, argv);
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK) return complain(pset_mpi_error_message());
  pset_status status = pset_attach(NULL, PSET_FOREVER, &me);
  if (status != PSET_OK) return status == PSET_ENDED ? 0 : complain(pset_error_message());
  status = pset_mpi_open(me, name, &name, 1, &mpi);

  ring.state = PSET_NO_VALUE;
  while (status == PSET_OK || status == PSET_NO_QUORUM || status == PSET_UNKNOWN) {
    MPI_Comm comm = MPI_COMM_NULL;
    pset_result met;
    status = pset_mpi_rebuild(mpi, ring.state, PSET_FOREVER, &comm, &met);
    if (status != PSET_OK) continue;
    ring.state = met.value == PSET_NO_VALUE ? 0 : met.value;
    if (run_ring(&ring, comm, pset_set_version(met.set)) == MPI_SUCCESS &&
        pset_meet(me, met.set, ring.state, PSET_FOREVER, NULL) == PSET_OK) {
      pset_end(me, 0, "done", PSET_FOREVER);
    }
    ring.began = wall_time();
    pset_result_clear(&met);
  }
  return status == PSET_ENDED ? 0 : complain(pset_mpi_error_message());
}
