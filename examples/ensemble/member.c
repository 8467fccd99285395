/* One member of an ensemble: Lorenz's model of 1996, a ring of cells that MPI ranks share out.
 *
 *   member STEPS STEP_MS [UNSTABLE_COPY]
 *
 * Each member runs in a folder of its own, goes on from the last restart file there, and leaves its
 * last state in the file "forecast". It starts from the file that $PSET_WORLD_PARAMETER names, if
 * any, which it perturbs by $PSET_WORLD_COPY. The unstable copy takes too long a time step, so it
 * always crashes. docs/ensembles.md says how to run it. */
#define _POSIX_C_SOURCE 200809L
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kCells = 48, kStepsPerRestart = 10, kLongestName = 96 };
static const double kForcing = 8;

static void give_up(const char* what) {
  perror(what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static const char* variable(const char* name, const char* otherwise) {
  const char* value = getenv(name);
  return value != NULL && *value != '\0' ? value : otherwise;
}

static void read_state(const char* name, double* cells) {
  FILE* file = fopen(name, "r");
  if (file == NULL) give_up(name);
  for (int i = 0; i < kCells; ++i) {
    if (fscanf(file, "%lf", &cells[i]) != 1) give_up(name);
  }
  fclose(file);
}

/* The file appears whole or not at all. A lost node's late rename does no harm, since a name always
 * gets the same numbers. */
static void write_state(const char* name, const double* cells) {
  char draft[kLongestName];
  snprintf(draft, sizeof draft, "draft.%s", variable("PSET_STAMP", "0"));
  FILE* file = fopen(draft, "w");
  if (file == NULL) give_up(draft);
  for (int i = 0; i < kCells; ++i) fprintf(file, "%.17g\n", cells[i]);
  if (fflush(file) != 0 || fsync(fileno(file)) != 0 || fclose(file) != 0) give_up(draft);
  if (rename(draft, name) != 0) give_up(name);
}

/* Returns the step that the cells are at. */
static int load(double* cells, int steps, int copy) {
  for (int step = steps - steps % kStepsPerRestart; step > 0; step -= kStepsPerRestart) {
    char name[kLongestName];
    snprintf(name, sizeof name, "restart.%d", step);
    if (access(name, F_OK) != 0) continue;
    read_state(name, cells);
    return step;
  }
  for (int i = 0; i < kCells; ++i) cells[i] = kForcing;
  const char* analysis = variable("PSET_WORLD_PARAMETER", NULL);
  if (analysis != NULL) read_state(analysis, cells);
  cells[copy % kCells] += 0.01 * (copy + 1);
  return 0;
}

static void save(const double* cells, int step) {
  char text[kLongestName];
  snprintf(text, sizeof text, "restart.%d", step);
  write_state(text, cells);
  /* Only a world that has been replaced can't commit, and that one is about to be killed. */
  snprintf(text, sizeof text, "pset checkpoint %d", step);
  if (system(text) != 0) fprintf(stderr, "member: step %d is saved, but not committed\n", step);
}

/* Each rank advances its own cells, and then all get all. */
static void advance(double* cells, double time_step, int rank, int size) {
  const int share = kCells / size;
  double next[kCells];
  for (int own = 0; own < share; ++own) {
    const int i = kCells + rank * share + own;
    const double flow =
        (cells[(i + 1) % kCells] - cells[(i - 2) % kCells]) * cells[(i - 1) % kCells];
    next[own] = cells[i % kCells] + time_step * (flow - cells[i % kCells] + kForcing);
    if (fabs(next[own]) > 1000) abort();
  }
  MPI_Allgather(next, share, MPI_DOUBLE, cells, share, MPI_DOUBLE, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc < 3 || kCells % size != 0) {
    fprintf(stderr, "usage: member STEPS STEP_MS [UNSTABLE_COPY], on a divisor of 48 ranks\n");
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  const int steps = atoi(argv[1]);
  const int step_ms = atoi(argv[2]);
  const struct timespec pause = {step_ms / 1000, step_ms % 1000 * 1000000L};
  const char* name = variable("PSET_SET", "member");
  const int copy = atoi(variable("PSET_WORLD_COPY", "0"));
  const double time_step = argc > 3 && atoi(argv[3]) == copy ? 5 : 0.005;

  double cells[kCells];
  int step = rank == 0 ? load(cells, steps, copy) : 0;
  MPI_Bcast(&step, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Bcast(cells, kCells, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%s: starting from step %d\n", name, step);
  fflush(stdout);
  while (step < steps) {
    advance(cells, time_step, rank, size);
    nanosleep(&pause, NULL);
    if (++step % kStepsPerRestart == 0 && rank == 0) save(cells, step);
  }
  if (rank == 0) {
    double energy = 0;
    for (int i = 0; i < kCells; ++i) energy += cells[i] * cells[i] / 2;
    write_state("forecast", cells);
    printf("%s: energy %.17g\n", name, energy);
  }
  MPI_Finalize();
  return 0;
}
