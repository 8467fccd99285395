/* Rank 2 calls MPI_Abort with code 7: at the `start`, before it has attached; in the first `step`;
 * after `close`; after a `declined` send; or after the first MPI `error`, though it has closed
 * another handle. The others meet at barriers until the job ends. With `poll` nobody aborts, and no
 * call of pset_mpi_rebuild waits. With `exit` or `_exit` it fails in that way at the first step,
 * and with `early` before it rebuilds. After the job's end, rank 0 takes longest over its results.
 * With `all`, every rank then fails: with `open` it has not closed its handle, and with `hang` rank
 * 2 never gets past its first step. With `together`, all members abort in the first step. With
 * `always` or `segv`, whoever holds the third place fails in every version. */
#include <pset_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* It needs mpi.h first. */
#include <mpi-ext.h>

static void abort_if(const char* when, const char* now) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(when, "together") == 0 && strcmp(now, "step") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
  if (rank != 2) return;
  if (strcmp(when, now) == 0) MPI_Abort(MPI_COMM_WORLD, 7);
  if (strcmp(now, "step") != 0) return;
  while (strcmp(when, "hang") == 0) pause();
  if (strcmp(when, "_exit") == 0) _exit(7);
  if (strcmp(when, "exit") == 0) {
    printf("last words");
    exit(7);
  }
}

/* As if rank 0 had heard of a new version before rank 2. */
static void decline(MPI_Comm all) {
  int rank = 0;
  MPI_Comm_rank(all, &rank);
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(all, &copy);
  if (rank == 0) MPIX_Comm_revoke(copy);
  if (rank == 2 && MPI_Ssend(NULL, 0, MPI_INT, 0, 0, copy) != MPI_SUCCESS) MPI_Abort(all, 7);
}

static pset_status rebuild(pset_mpi* mpi, int64_t timeout_ms, MPI_Comm* all, pset_result* met) {
  pset_status status = PSET_OK;
  while ((status = pset_mpi_rebuild(mpi, 0, timeout_ms, all, met)) == PSET_TIMED_OUT) usleep(10000);
  return status;
}

int main(int argc, char** argv) {
  if (argc != 2 || pset_mpi_init() != PSET_OK) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  abort_if(argv[1], "start");
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_attach(NULL, 5000, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  if (strcmp(argv[1], "early") == 0 && pset_id(me) == 3) return 7;
  pset_mpi* other = NULL;
  if (strcmp(argv[1], "error") == 0)
    pset_mpi_open(me, "ocean", (const char*[]){"ocean"}, 1, &other);
  pset_mpi_close(other);
  MPI_Comm all = MPI_COMM_NULL;
  pset_result met;
  while (rebuild(mpi, strcmp(argv[1], "poll") == 0 ? 0 : PSET_FOREVER, &all, &met) == PSET_OK) {
    abort_if(argv[1], "step");
    if (pset_set_rank(met.set, pset_id(me)) == 2) {
      if (strcmp(argv[1], "always") == 0) return 7;
      if (strcmp(argv[1], "segv") == 0) raise(SIGSEGV);
    }
    if (strcmp(argv[1], "close") == 0 && pset_set_rank(met.set, pset_id(me)) == 2) {
      pset_mpi_close(mpi);
      MPI_Abort(MPI_COMM_WORLD, 7);
    }
    printf("in coupled@%d\n", (int)pset_set_version(met.set));
    if (strcmp(argv[1], "declined") == 0 && pset_set_version(met.set) == 1) decline(all);
    while (MPI_Barrier(all) == MPI_SUCCESS) continue;
    abort_if(argv[1], "error");
    pset_result_clear(&met);
  }
  const int is_first = pset_id(me) == 1;
  const int stays_open = strcmp(argv[1], "open") == 0;
  if (!stays_open) pset_mpi_close(mpi);
  if (!stays_open) pset_detach(me);
  if (is_first && sleep(2) == 0) puts("results written");
  return stays_open || strcmp(argv[1], "all") == 0 || strcmp(argv[1], "hang") == 0 ? 7 : 0;
}
