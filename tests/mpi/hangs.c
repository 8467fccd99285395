/* For test_mpi_unattended.py. The members step together until the job ends. On SIGUSR1 they commit
 * their step. A file makes the member at place 3 hang, and it removes the file unless "always"
 * exists:
 *
 * deadlock  it waits for a message that nobody sends
 * spin      it never calls MPI again
 * dawdle    the same, but only once a fault has interrupted it
 * abort     it calls MPI_Abort instead
 *
 * A rank hangs before its first rebuild while there is a file "late.RANK", or "late". */
#include <pset_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { VICTIM = 3 };
static volatile sig_atomic_t warned;
static int place;

static void note_warning(int signal_number) { warned = signal_number; }

static int is_told(const char* file) {
  return place == VICTIM && access(file, F_OK) == 0 &&
         (access("always", F_OK) == 0 || unlink(file) == 0);
}

static void spin(void) {
  for (;;) pause();
}

static void run(pset_process* me, MPI_Comm all, uint64_t version, int64_t step) {
  MPI_Comm_rank(all, &place);
  dprintf(1, "rank %s: holds %d in coupled@%d from step %d\n", getenv("PSET_WORLD_RANK"), place,
          (int)version, (int)step);
  for (; MPI_Barrier(all) == MPI_SUCCESS; usleep(10000)) {
    ++step;
    pset_progress();
    if (is_told("deadlock")) MPI_Recv(NULL, 0, MPI_INT, 0, 0, all, MPI_STATUS_IGNORE);
    if (is_told("spin")) spin();
    if (is_told("abort")) MPI_Abort(all, 9);
    if (!warned) continue;
    warned = 0;
    dprintf(1, "place %d was warned at step %d\n", place, (int)step);
    if (place == 0) pset_commit(me, "coupled", version, step, PSET_FOREVER, NULL);
  }
  if (is_told("dawdle")) spin();
}

int main(void) {
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  signal(SIGUSR1, note_warning);
  char late[32];
  snprintf(late, sizeof late, "late.%s", getenv("PSET_WORLD_RANK"));
  while (access(late, F_OK) == 0 || access("late", F_OK) == 0) usleep(50000);
  MPI_Comm all = MPI_COMM_NULL;
  pset_result met;
  while (pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &all, &met) == PSET_OK) {
    run(me, all, pset_set_version(met.set), met.value == PSET_NO_VALUE ? 0 : met.value);
    pset_result_clear(&met);
  }
  return 0;
}
