// An MPI program that knows nothing of pset. It keeps a checkpoint in the current directory, and
// runs until a file named "finish" appears there. An argument sets the milliseconds of each step.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kNameBytes = 64, kStepsBetweenCheckpoints = 5 };

struct State {
  long step;
  long total;  // of step * (rank + 1), over all steps and ranks
};

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

static struct State load(void) {
  struct State state = {0, 0};
  FILE* file = fopen("checkpoint", "r");
  if (file == NULL) return state;
  if (fread(&state, sizeof state, 1, file) != 1) abort();
  fclose(file);
  return state;
}

static void save(struct State state) {
  FILE* file = fopen("checkpoint.new", "w");
  if (file == NULL || fwrite(&state, sizeof state, 1, file) != 1 || fclose(file) != 0 ||
      rename("checkpoint.new", "checkpoint") != 0) {
    abort();
  }
  if (state.step == kStepsBetweenCheckpoints) puts("model: checkpoint");
}

// Says when the last rank entered main(), left MPI_Init and left the first MPI_Allreduce.
static void announce(int rank, int size, long step, double times[3]) {
  char name[kNameBytes] = "";
  char(*names)[kNameBytes] = calloc(size, kNameBytes);
  double last[3];
  gethostname(name, kNameBytes - 1);
  MPI_Gather(name, kNameBytes, MPI_CHAR, names, kNameBytes, MPI_CHAR, 0, MPI_COMM_WORLD);
  MPI_Reduce(times, last, 3, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    printf("model: runs from step %ld at %.6f %.6f %.6f on", step, last[0], last[1], last[2]);
    for (int other = 0; other < size; ++other) printf(" %s", names[other]);
    puts("");
  }
  free(names);
}

int main(int count, char** arguments) {
  static char line[1 << 16];
  setvbuf(stdout, line, _IOLBF, sizeof line);
  const int step_ms = count > 1 ? atoi(arguments[1]) : 100;
  double times[3] = {now()};
  MPI_Init(&count, &arguments);
  times[1] = now();
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  struct State state = rank == 0 ? load() : (struct State){0, 0};
  MPI_Allreduce(MPI_IN_PLACE, &state, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  times[2] = now();
  announce(rank, size, state.step, times);

  for (long sums[2] = {0, 0}; sums[1] == 0;) {
    sums[0] = ++state.step * (rank + 1);
    sums[1] = rank == 0 && access("finish", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    state.total += sums[0];
    if (rank == 0 && state.step % kStepsBetweenCheckpoints == 0) save(state);
    if (sums[1] == 0) usleep(1000 * step_ms);
  }
  const int right = 4 * state.total == state.step * (state.step + 1) * size * (size + 1);
  if (rank == 0 && right) puts("model: every step was done once");
  MPI_Finalize();
  return right ? 0 : 1;
}
