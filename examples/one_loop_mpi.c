/* The one loop with MPI: rebuild, communicate until MPI gives an error, repeat.
 *
 * Its arguments are a set, and then the communicators to make.
 * docs/mpi-library.md says how to run it. */
#include <pset_mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kSteps = 200, kMostComms = 16 };

/* One time step: the members of each communicator count themselves, or the other side. */
static int compute(const MPI_Comm* comms, int count, char** names, int tell) {
  usleep(10000);
  for (int i = 0; i < count; ++i) {
    if (comms[i] == MPI_COMM_NULL) continue;
    const int one = 1;
    int rank = 0;
    int sum = 0;
    const int error = MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comms[i]);
    if (error != MPI_SUCCESS) return error;
    MPI_Comm_rank(comms[i], &rank);
    if (tell) printf("rank %d of %s hears %d\n", rank, names[i], sum);
  }
  return MPI_SUCCESS;
}

/* A real program looks for its newest complete checkpoint here, as Tidewater does. */
static int64_t step_on_disk(void) {
  puts("nobody holds a step, and this program saves none: starting afresh");
  return 0;
}

static int complain(const char* why) {
  fprintf(stderr, "one-loop-mpi: %s\n", why);
  return 1;
}

int main(int argc, char** argv) {
  const int count = argc - 2;
  char** names = argv + 2;
  if (count < 1 || count > kMostComms) return complain("give a set, and 1 to 16 of SET or SET:SET");
  setvbuf(stdout, NULL, _IOLBF, 0);

  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK) return complain(pset_mpi_error_message());
  pset_status status = pset_attach(NULL, 60000, &me);
  if (status == PSET_ENDED) return 0; /* a spare that came too late */
  if (status != PSET_OK) return complain(pset_error_message());
  pset_follow(me, argv[1]); /* other sets need not wake it */
  status = pset_mpi_open(me, argv[1], (const char* const*)names, count, &mpi);

  int64_t step = PSET_NO_VALUE; /* a process that has computed nothing has no say */
  while (status == PSET_OK || status == PSET_NO_QUORUM || status == PSET_UNKNOWN) {
    MPI_Comm comms[kMostComms];
    pset_result met;
    status = pset_mpi_rebuild(mpi, step, PSET_FOREVER, comms, &met); /* spares wait here */
    if (status != PSET_OK) continue;
    const int64_t first = met.value == PSET_NO_VALUE ? step_on_disk() : met.value;
    step = first;
    while (step < kSteps && compute(comms, count, names, step == first) == MPI_SUCCESS) ++step;
    /* The end revokes the communicators, so everyone must be done with them first. */
    pset_result last = {0};
    if (step == kSteps && pset_meet(me, met.set, step, PSET_FOREVER, &last) == PSET_OK) {
      pset_end(me, 0, "done", PSET_FOREVER);
    }
    pset_result_clear(&last);
    pset_result_clear(&met);
  }
  const int exit_status = status == PSET_ENDED ? 0 : complain(pset_mpi_error_message());
  pset_mpi_close(mpi);
  pset_detach(me);
  return exit_status;
}
