/* A program of the MPI library that seals a checkpoint every 50 ms. After each rebuild, rank 1
 * appends its process id and its checkpoint to `rebuilds`. */
#include <mpi.h>
#include <pset.h>
#include <pset_mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  pset_process* me;
  pset_mpi* mpi;
  MPI_Comm world;
  if (pset_mpi_init() != PSET_OK || pset_attach(0, PSET_FOREVER, &me) != PSET_OK) return 1;
  if (pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) return 1;
  for (;;) {
    const pset_status status = pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &world, 0);
    if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN) continue;
    if (status != PSET_OK) return status != PSET_ENDED;
    long number = pset_mpi_kept(mpi) == PSET_NO_VALUE ? 0 : pset_mpi_kept(mpi);
    int rank;
    MPI_Comm_rank(world, &rank);
    FILE* file = fopen("rebuilds", "a");
    if (rank == 1) fprintf(file, "%d %ld\n", getpid(), number);
    fclose(file);
    for (; MPI_Barrier(world) == MPI_SUCCESS; usleep(50000)) pset_keep(++number);
  }
}
