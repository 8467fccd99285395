/* The model of recovery-times and fault-share. A step is a sleep and a sum. It is built in three
 * ways: for the restarting launcher, with -DIN_PLACE for the MPI library, and with -DULFM for
 * mpirun.
 *
 *   stepper STEPS STEP_MS BYTES EVERY DISK_MS
 *
 * Every so many steps, unless that is 0, each rank saves BYTES. With --keep that is in memory.
 * Otherwise it is in a file, and a sleep of DISK_MS at each save and load stands for a file system.
 */
#include <mpi.h>
#include <pset.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#ifdef IN_PLACE
#include <pset_mpi.h>
#elif defined ULFM
#include <mpi-ext.h>
#endif

enum { STEPS = 1, STEP_MS, BYTES, EVERY, DISK_MS, ARGUMENTS };
static long given[ARGUMENTS];
static long* cells;
static long count;
static int rank;

static void require(int condition, const char* otherwise) {
  if (condition) return;
  printf("WRONG on rank %d: %s\n", rank, otherwise);
  exit(3);
}

static void announce(const char* what, long step) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  char host[256] = "";
  gethostname(host, sizeof host - 1);
  printf("rank %d, pid %d on %s, %s step %ld at %ld.%09ld\n", rank, getpid(), host, what, step,
         now.tv_sec, now.tv_nsec);
}

static FILE* open_checkpoint(long step, const char* folder, const char* mode) {
  char path[4096];
  if (getenv("PSET_KEEP")) {
    snprintf(path, sizeof path, "%s/%s/cells", getenv("PSET_KEEP"), folder);
  } else {
    snprintf(path, sizeof path, "cells.%d.%ld", rank, step / given[EVERY] % 2);
    usleep(1000 * given[DISK_MS]);
  }
  FILE* file = fopen(path, mode);
  require(file != NULL, path);
  return file;
}

static void load(long step) {
  FILE* file = open_checkpoint(step, "last", "r");
  require(fread(cells, sizeof *cells, count, file) == (size_t)count, "a short checkpoint");
  fclose(file);
  for (long at = 0; at < count; ++at)
    require(cells[at] == (step << 32) + at + rank, "a wrong cell");
}

static void save(long step, MPI_Comm all) {
  for (long at = 0; at < count; ++at) cells[at] = (step << 32) + at + rank;
  FILE* file = open_checkpoint(step, "next", "w");
  require(fwrite(cells, sizeof *cells, count, file) == (size_t)count && fclose(file) == 0,
          "no room");
  if (getenv("PSET_KEEP")) {
    pset_keep(step);
  } else if (MPI_Barrier(all) == MPI_SUCCESS && rank == 0) {
    char command[64];
    snprintf(command, sizeof command, "pset checkpoint %ld", step);
    if (system(command) != 0) puts("the world is over");
  }
}

/* Returns MPI's code. */
static int run(MPI_Comm all, long first) {
  MPI_Comm_rank(all, &rank);
  if (first > 0) load(first);
  for (long step = first;;) {
    long least = 0;
    const int error = MPI_Allreduce(&step, &least, 1, MPI_LONG, MPI_MIN, all);
    if (error != MPI_SUCCESS) return error;
    require(least == step, "ranks at different steps");
    if (step == first) announce("runs from", step);
    if (step == given[STEPS]) break;
    usleep(1000 * given[STEP_MS]);
    ++step;
    if (given[EVERY] != 0 && step % given[EVERY] == 0) save(step, all);
  }
  announce("ends with", given[STEPS]);
  return MPI_SUCCESS;
}

#ifdef IN_PLACE
static int survive(char** argv) {
  (void)argv;
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  for (MPI_Comm all = MPI_COMM_NULL;;) {
    const pset_status status = pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &all, NULL);
    if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN) continue;
    if (status != PSET_OK) return status != PSET_ENDED;
    const int64_t kept = pset_mpi_kept(mpi);
    if (run(all, kept == PSET_NO_VALUE ? 0 : kept) == MPI_SUCCESS) pause();
  }
}
#elif defined ULFM
/* It leaves out the split that would give each rank its old number. */
static int survive(char** argv) {
  MPI_Init(NULL, NULL);
  MPI_Comm all = MPI_COMM_NULL;
  MPI_Comm others = MPI_COMM_NULL;
  MPI_Comm_get_parent(&others);
  others == MPI_COMM_NULL ? MPI_Comm_dup(MPI_COMM_WORLD, &all)
                          : MPI_Intercomm_merge(others, 1, &all);
  int size = 0;
  MPI_Comm_size(all, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(all, MPI_ERRORS_RETURN);
  while (run(all, 0) != MPI_SUCCESS) {
    MPI_Comm survivors = MPI_COMM_NULL;
    int left = 0;
    MPIX_Comm_revoke(all);
    require(MPIX_Comm_shrink(all, &survivors) == MPI_SUCCESS, "no shrink");
    MPI_Comm_size(survivors, &left);
    announce("has shrunk at", 0);
    require(MPI_Comm_spawn(argv[0], argv + 1, size - left, MPI_INFO_NULL, 0, survivors, &others,
                           MPI_ERRCODES_IGNORE) == MPI_SUCCESS,
            "no spawn");
    require(MPI_Intercomm_merge(others, 0, &all) == MPI_SUCCESS, "no merge");
  }
  return MPI_Finalize();
}
#else
static int survive(char** argv) {
  (void)argv;
  MPI_Init(NULL, NULL);
  const char* first = getenv(getenv("PSET_KEEP") ? "PSET_KEPT" : "PSET_CHECKPOINT");
  run(MPI_COMM_WORLD, first ? strtol(first, NULL, 10) : 0);
  return MPI_Finalize();
}
#endif

int main(int argc, char** argv) {
  if (argc != ARGUMENTS) return 2;
  setlinebuf(stdout);
  for (int at = 1; at < argc; ++at) given[at] = strtol(argv[at], NULL, 10);
  count = given[BYTES] / (long)sizeof *cells;
  cells = calloc(count + 1, sizeof *cells);
  return survive(argv);
}
