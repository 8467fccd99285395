/* A model with checkpoints, for the unattended run. Files in its folder order its faults.
 *
 *   unattended [STEPS]     Without STEPS, it runs until the file `stop` exists. */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

enum { kRanks = 3, kCheckpointInterval = 10 };

static struct {
  int step;
  uint64_t cells[kRanks];
} state;
static int rank;
static volatile sig_atomic_t warned;

static void note_warning(int number) { warned = number; }

static int exists(const char* file) { return access(file, F_OK) == 0; }

static int has_defect(const char* defect) {
  char file[64];
  snprintf(file, sizeof file, "%s.%s", defect, strrchr(getenv("PSET_DIR"), '/') + 1);
  return exists(file);
}

static void suffer(void) {
  if (rank == 1 && unlink("deadlock") == 0)
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (volatile int spins = rank == 2 && unlink("spin") == 0; spins;) continue;
  if (has_defect("kills")) raise(SIGKILL);
  /* Pretend nodes share one network, so this stands for messages that never leave a node. */
  while (has_defect("mute")) sleep(1);
}

static void resume(void) {
  if (rank == 0 && flock(open("lock", O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB) != 0) exit(3);
  FILE* file = fopen("checkpoint", "r");
  if (file && (fread(&state, sizeof state, 1, file) != 1 || fclose(file) != 0)) exit(4);
}

static void save(void) {
  char command[64];
  const char* draft = getenv("PSET_STAMP");
  FILE* file = fopen(draft, "w");
  if (fwrite(&state, sizeof state, 1, file) != 1 || fclose(file) != 0) exit(5);
  snprintf(command, sizeof command, "pset checkpoint %d", state.step);
  if (rename(draft, "checkpoint") != 0 || system(command) != 0) exit(6);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGUSR1, note_warning);
  resume();
  for (int orders[2] = {0}; !orders[0];) {
    suffer();
    if (argc == 1) usleep(exists("slow") ? 2000000 : 100000);
    if (pset_progress() != PSET_OK) exit(7);
    uint64_t cell = state.cells[rank] * 6364136223846793005U + state.cells[(rank + 1) % kRanks];
    cell += ++state.step + rank;
    MPI_Allgather(&cell, 1, MPI_UINT64_T, state.cells, 1, MPI_UINT64_T, MPI_COMM_WORLD);
    if (rank == 0) dprintf(1, "step %d in world %s\n", state.step, getenv("PSET_RESTARTS"));
    orders[0] = argc > 1 ? state.step == atoi(argv[1]) : exists("stop");
    orders[1] = warned || state.step % kCheckpointInterval == 0;
    MPI_Allreduce(MPI_IN_PLACE, orders, 2, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (!orders[1]) continue;
    warned = 0;
    if (rank == 0) save();
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 0) {
    dprintf(1, "result %d %" PRIx64 " %" PRIx64 " %" PRIx64 "\n", state.step, state.cells[0],
            state.cells[1], state.cells[2]);
  }
  return MPI_Finalize();
}
