/* Each rank reads a window on another node until a fault, and in the next version in another way.
 */
#include <pset_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 1 << 12, MEMBERS = 6, WAYS = 4 };
static int cells[CELLS];
static int copy[CELLS];

static int fetch(MPI_Win window, int from, int way) {
  MPI_Request request = MPI_REQUEST_NULL;
  if (way == 0) {
    return MPI_Win_fence(0, window) ||
           MPI_Get(copy, CELLS, MPI_INT, from, 0, CELLS, MPI_INT, window) ||
           MPI_Win_fence(0, window);
  }
  if (way == 1) {
    return MPI_Win_lock(MPI_LOCK_EXCLUSIVE, from, 0, window) ||
           MPI_Get(copy, CELLS, MPI_INT, from, 0, CELLS, MPI_INT, window) ||
           MPI_Win_unlock(from, window);
  }
  if (way == 2) {
    return MPI_Get_accumulate(NULL, 0, MPI_INT, copy, CELLS, MPI_INT, from, 0, CELLS, MPI_INT,
                              MPI_NO_OP, window) ||
           MPI_Win_flush(from, window);
  }
  return MPI_Rget(copy, CELLS, MPI_INT, from, 0, CELLS, MPI_INT, window, &request) ||
         MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void run(MPI_Comm all, int version) {
  int place = 0;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Comm_rank(all, &place);
  dprintf(1, "rank %s: holds %d in coupled@%d\n", getenv("PSET_WORLD_RANK"), place, version);
  cells[CELLS - 1] = place + 1;
  if (MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, all, &window) != MPI_SUCCESS) return;
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (version % WAYS >= 2 && MPI_Win_lock_all(0, window) != MPI_SUCCESS) return;
  const int from = (place + 2) % MEMBERS;
  for (; !fetch(window, from, version % WAYS); copy[CELLS - 1] = 0) {
    if (copy[CELLS - 1] != from + 1) dprintf(1, "WRONG: way %d gave no data\n", version % WAYS);
  }
}

int main(void) {
  const char* whole = "coupled";
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() || pset_attach(NULL, PSET_FOREVER, &me) ||
      pset_mpi_open(me, whole, &whole, 1, &mpi))
    return 1;
  MPI_Comm all = MPI_COMM_NULL;
  for (pset_result met; !pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &all, &met);
       pset_result_clear(&met)) {
    run(all, (int)pset_set_version(met.set));
    /* A reset can come before the log has the death, and a rebuild would then add a version. */
    while (pset_check(me, met.set) == PSET_STATE_UNCHANGED) usleep(1000);
  }
  return 0;
}
