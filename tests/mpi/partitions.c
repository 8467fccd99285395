/* Ranks of small.toml pass two partitioned messages with one tag round a ring, until the job is
 * ended. It prints WRONG if one succeeds with other data than was sent. */
#include <pset_mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kMessages = 2, kParts = 4, kPart = 1 << 13, kCells = kParts * kPart };

static int sent[kMessages][kCells];
static int got[kMessages][kCells];

/* The second message is ready first, and still goes to the second receive. */
static int pass_on(MPI_Request* requests, int step) {
  int error = MPI_Startall(2 * kMessages, requests);
  for (int message = kMessages - 1; message >= 0; --message) {
    for (int i = 0; i < kCells; ++i) sent[message][i] = step + message + i;
    if (!error) error = MPI_Pready(kParts - 1, requests[message]);
    if (!error) error = MPI_Pready_range(0, kParts - 2, requests[message]);
  }
  for (int arrived = 0; !arrived && !error;) error = MPI_Parrived(requests[kMessages], 0, &arrived);
  if (!error && got[0][0] != step) puts("WRONG: a partition has not arrived");
  if (!error) error = MPI_Waitall(2 * kMessages, requests, MPI_STATUSES_IGNORE);
  for (int i = 0; !error && i < kCells; ++i) {
    if (got[0][i] != step + i || got[1][i] != step + 1 + i) return puts("WRONG data");
  }
  return error;
}

static void run(MPI_Comm comm, int version) {
  int world_rank = 0;
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  MPI_Request requests[2 * kMessages];
  for (int i = 0; i < kMessages; ++i) {
    MPI_Psend_init(sent[i], kParts, kPart, MPI_INT, (rank + 1) % size, 0, comm, MPI_INFO_NULL,
                   &requests[i]);
    MPI_Precv_init(got[i], 1, kCells, MPI_INT, (rank + size - 1) % size, 0, comm, MPI_INFO_NULL,
                   &requests[kMessages + i]);
  }
  for (int step = 0; pass_on(requests, step) == MPI_SUCCESS; ++step) {
    if (step == 2) printf("rank %d: holds %d in coupled@%d\n", world_rank, rank, version);
  }
  for (int i = 0; i < 2 * kMessages; ++i) {
    MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
    if (MPI_Request_free(&requests[i]) != MPI_SUCCESS) puts("WRONG: it can't be freed");
  }
}

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  MPI_Comm comm = MPI_COMM_NULL;
  pset_result met;
  while (pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &comm, &met) == PSET_OK) {
    run(comm, (int)pset_set_version(met.set));
    while (pset_check(me, met.set) == PSET_STATE_UNCHANGED) usleep(1000);
    pset_result_clear(&met);
  }
  return 0;
}
