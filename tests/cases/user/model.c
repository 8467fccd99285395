/* model STEPS STEP_MS EVERY: a small MPI model that keeps its checkpoints as docs/keep.md says.
 * Rank 0 appends each start to the file "starts", and leaves the last sum in "result".
 * SIGUSR1 asks for a checkpoint. SIGTERM, and SIGUSR2, ask for a checkpoint and an exit with 75.
 * These files in its folder make it misbehave at the step that they hold: abort-at, segv-at,
 * hang-at, exit-at. */
#include <mpi.h>
#include <pset.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t asked;
static void ask(int number) { asked = number == SIGUSR1 && asked < 2 ? 1 : 2; }

static long number_in(const char* name) {
  long number = -1;
  FILE* file = fopen(name, "r");
  if (file && fscanf(file, "%ld", &number) != 1) number = -1;
  if (file) fclose(file);
  return number;
}

static const char* variable(const char* name) { return getenv(name) ? getenv(name) : "-"; }

int main(int argc, char** argv) {
  signal(SIGUSR1, ask), signal(SIGUSR2, ask), signal(SIGTERM, ask);
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long steps = number_in("steps") >= 0 ? number_in("steps") : atol(argv[1]), every = atol(argv[3]);
  struct {
    long step, bad_since;
    uint64_t value;
  } state = {0, -1, rank + 1};
  for (const char* c = variable("PSET_SET"); *c; ++c) state.value = state.value * 131 + *c;
  char path[4096], name[64];
  snprintf(name, sizeof name, "bytes.%d", rank);
  const long bytes = number_in(name) > 0 ? number_in(name) : 0;
  char* bulk = malloc(bytes + 1);
  if (getenv("PSET_KEPT")) {
    snprintf(path, sizeof path, "%s/last/state", getenv("PSET_KEEP"));
    FILE* file = fopen(path, "r");
    if (!file || fread(&state, sizeof state, 1, file) != 1 ||
        state.step != atol(getenv("PSET_KEPT")))
      MPI_Abort(MPI_COMM_WORLD, 91);
    if (bytes && (fread(bulk, bytes, 1, file) != 1 || bulk[0] != (char)state.step ||
                  bulk[bytes - 1] != (char)state.step))
      MPI_Abort(MPI_COMM_WORLD, 92);
    fclose(file);
  }
  if (rank == 0) {
    FILE* file = fopen("starts", "a");
    fprintf(file, "%s from %ld %s rejected=%s\n", variable("PSET_SET"), state.step,
            variable("PSET_KEPT_FROM"), variable("PSET_REJECTED"));
    fclose(file);
  }
  uint64_t sum = 0;
  int wish = 0;
  while (state.step < steps && wish < 2) {
    ++state.step;
    if (rank == size - 1) {
      if (state.step == number_in("abort-at")) MPI_Abort(MPI_COMM_WORLD, 42);
      if (state.step == number_in("exit-at")) exit(3);
      if (state.step == number_in("segv-at")) raise(SIGSEGV);
      if (state.step == number_in("spoil-at"))
        state.bad_since = state.step, state.value ^= 1, unlink("spoil-at");
      if (state.bad_since >= 0 && state.step >= state.bad_since + 3) raise(SIGSEGV);
      while (state.step == number_in("hang-at")) sleep(1);
    }
    MPI_Allreduce(&state.value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    state.value = (state.value ^ sum >> 7) * 6364136223846793005u + rank;
    usleep(atol(argv[2]) * 1000);
    int own = asked;
    MPI_Allreduce(&own, &wish, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (wish == 1 && asked == 1) asked = 0;
    if (getenv("PSET_KEEP") && (state.step % every == 0 || wish)) {
      snprintf(path, sizeof path, "%s/next/state", getenv("PSET_KEEP"));
      FILE* file = fopen(path, "w");
      memset(bulk, (char)state.step, bytes);
      if (!file || fwrite(&state, sizeof state, 1, file) != 1 ||
          (bytes && fwrite(bulk, bytes, 1, file) != 1) || fclose(file))
        MPI_Abort(MPI_COMM_WORLD, 93);
      const int status = pset_keep(state.step);
      if (rank == 0)
        file = fopen("sealed", "a"), fprintf(file, "%ld %d\n", state.step, status), fclose(file);
    }
  }
  MPI_Allreduce(&state.value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0 && state.step >= steps) {
    FILE* file = fopen("result", "w");
    fprintf(file, "%ld %llu\n", state.step, (unsigned long long)sum);
    fclose(file);
  }
  MPI_Finalize();
  return state.step >= steps ? 0 : 75;
}
