/* The model of ./flush-chains. It seals every step, and its result depends on every rank's every
 * step and on its world's name. chains/history.py describes the records that it appends to `story`.
 *
 *   chained dies|saves|slow|hangs
 *
 * The argument says what it does at SIGTERM. To save is to seal and exit with 75, which it also
 * does at SIGUSR1. If it is slow or hangs, only its last rank does so. These files steer it:
 *
 *   finish    it reports its result, and exits
 *   writing   its last rank does not exit yet
 *   nan       its state is spoiled, which it notices two steps later
 *   skip      its first rank leaves out one seal
 *
 * With -DIN_PLACE it uses the MPI library. */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#ifdef IN_PLACE
#include <pset_mpi.h>
#endif

enum { WORDS = 32768, STEP_US = 100000, SLOW_S = 3, REQUEUE = 75 };

/* Ranks add up their orders, so each order has eight bits. */
enum { TERMINATED = 1, WARNED = 1 << 8, FINISH = 1 << 16, SPOIL = 1 << 24, COUNT = 255 };

static struct {
  int64_t step;
  int64_t spoiled_at; /* 0 while it is sound */
  uint64_t value;
  uint64_t ballast[WORDS]; /* follows from the value */
} state;
static jmp_buf rebuild;
static MPI_Comm world;
static int rank, size;
static uint64_t stamp;
static const char* at_sigterm;
static volatile sig_atomic_t is_terminated, is_warned;

static void tell(const char* what, int64_t number) {
  struct timespec now;
  char host[64] = "";
  clock_gettime(CLOCK_BOOTTIME, &now);
  gethostname(host, sizeof host - 1);
  const int story = open("story", O_WRONLY | O_APPEND);
  dprintf(story, "%ld.%09ld %" PRIx64 " %s %d %s %" PRId64 "\n", now.tv_sec, now.tv_nsec, stamp,
          host, rank, what, number);
  close(story);
}

static const char* variable(const char* name, const char* otherwise) {
  const char* value = getenv(name);
  return value ? value : otherwise;
}

static FILE* open_kept(const char* name, const char* mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("PSET_KEEP"), name);
  return fopen(path, mode);
}

/* It sleeps, since there may be far fewer cores than ranks. */
static uint64_t sum(uint64_t own) {
  MPI_Request request;
  int done = 0;
  int error = MPI_Iallreduce(MPI_IN_PLACE, &own, 1, MPI_UINT64_T, MPI_SUM, world, &request);
  while (!error && !(error = MPI_Test(&request, &done, MPI_STATUS_IGNORE)) && !done) usleep(2000);
  if (error) longjmp(rebuild, 1);
  return own;
}

static int has_read(int64_t kept) {
  FILE* file = open_kept("last/state", "r");
  int is_whole = file && fread(&state, sizeof state, 1, file) == 1 && state.step == kept;
  if (file) fclose(file);
  for (int at = 0; at < WORDS; ++at) is_whole &= state.ballast[at] == state.value + at;
  return is_whole;
}

static void begin(int64_t kept) {
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  tell("starts", strtoll(variable("PSET_REJECTED", "0"), NULL, 10));
  state.step = state.spoiled_at = 0;
  state.value = rank;
  for (const char* name = variable("PSET_SET", "coupled"); *name; ++name)
    state.value = state.value * 257 + *name;
  /* The files of a world that is over may go at any time, and then this sum fails. */
  tell(sum(kept && !has_read(kept)) ? "misreads" : "begins", kept);
}

static void advance(void) {
  state.value = (state.value ^ state.value >> 29) * 0x9e3779b97f4a7c15 + sum(state.value);
  ++state.step;
}

static void seal(void) {
  if (rank == 0 && unlink("skip") == 0) return;
  for (int at = 0; at < WORDS; ++at) state.ballast[at] = state.value + at;
  FILE* file = open_kept("next/state", "w");
  const int is_whole = file && fwrite(&state, sizeof state, 1, file) == 1;
  if (file && fclose(file) == 0 && is_whole && pset_keep(state.step) == PSET_OK)
    tell("sealed", state.step);
}

/* Returns whether any checkpoint has reached that level. */
static int look(pset_keep_level level, const char* what) {
  int64_t reached = PSET_NO_VALUE;
  if (pset_keep_wait(PSET_NO_VALUE, level, 0, &reached) != PSET_OK || reached == PSET_NO_VALUE)
    return 0;
  tell(what, reached);
  return 1;
}

static uint64_t own_orders(void) {
  const uint64_t signals = is_terminated * TERMINATED + is_warned * WARNED;
  if (rank != 0) return signals;
  look(PSET_IN_MEMORY, "committed");
  const int may_spoil = look(PSET_ON_DISK, "flushed") && !state.spoiled_at;
  if (may_spoil && unlink("nan") == 0) return signals + SPOIL;
  return signals + (access("finish", F_OK) == 0 && !state.spoiled_at ? FINISH : 0);
}

static void save(int is_at_sigterm) {
  if (is_at_sigterm && rank == size - 1) {
    if (strcmp(at_sigterm, "slow") == 0)
      for (unsigned left = SLOW_S; left; left = sleep(left)) continue;
    while (strcmp(at_sigterm, "hangs") == 0) pause();
  }
  seal();
  tell("exits", REQUEUE);
  exit(REQUEUE);
}

static void reject(void) {
  tell("rejects", state.spoiled_at);
  sum(0);
  if (pset_keep_reject(state.spoiled_at, "NaNs") == PSET_NOT_FOUND)
    tell("cannot-reject", state.spoiled_at);
  longjmp(rebuild, 1);
}

static void run_world(int64_t kept) {
  begin(kept);
  for (;; usleep(STEP_US)) {
    if (state.spoiled_at && state.step > state.spoiled_at) reject();
    const uint64_t orders = sum(own_orders());
    advance();
    if (orders & SPOIL) {
      state.spoiled_at = state.step;
      ++state.value;
    }
    if (orders & (TERMINATED + WARNED) * COUNT) save((orders & TERMINATED * COUNT) != 0);
    seal();
    if (orders & FINISH) break;
  }
  tell("stops", state.step);
  tell("result", (int64_t)(sum(state.value) >> 1));
}

#ifdef IN_PLACE
static int run(void) {
  static pset_process* me;
  static pset_mpi* mpi;
  static pset_result met;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  setjmp(rebuild);
  for (;;) {
    pset_result_clear(&met);
    const pset_status status = pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &world, &met);
    if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN) continue;
    if (status != PSET_OK) return status != PSET_ENDED;
    stamp = pset_set_stamp(met.set);
    const int64_t kept = pset_mpi_kept(mpi);
    run_world(kept == PSET_NO_VALUE ? 0 : kept);
    if (pset_meet(me, met.set, PSET_NO_VALUE, PSET_FOREVER, NULL) == PSET_OK)
      pset_end(me, 0, "it has its result", PSET_FOREVER);
  }
}
#else
static int run(void) {
  MPI_Init(NULL, NULL);
  world = MPI_COMM_WORLD;
  stamp = strtoull(variable("PSET_STAMP", "0"), NULL, 16);
  if (setjmp(rebuild)) return 1;
  run_world(strtoll(variable("PSET_KEPT", "0"), NULL, 10));
  MPI_Finalize();
  while (rank == size - 1 && access("writing", F_OK) == 0) usleep(5000);
  tell("exits", 0);
  return 0;
}
#endif

static void note(int number) { *(number == SIGTERM ? &is_terminated : &is_warned) = 1; }

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  at_sigterm = argv[1];
  signal(SIGUSR1, note);
  if (strcmp(at_sigterm, "dies") != 0) signal(SIGTERM, note);
  return run();
}
