/* A model for ./flush-chains that only seals. Its result depends on every rank's every step,
 * and on which member of an ensemble it is.
 *
 *   chained STEPS
 *
 * Rank 0 appends what happens to the file `story`. While there is a file `slow`, the model stays
 * short of its last steps. A file `nan` spoils the state, which the model notices two steps later.
 * With -DIN_PLACE it uses the MPI library. */
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef IN_PLACE
#include <pset_mpi.h>
#endif

enum { WORDS = 4096, LAST_STEPS = 3 };

static struct {
  int64_t step;
  int64_t spoiled_at; /* 0 while it is sound */
  uint64_t words[WORDS];
} state;
static jmp_buf rebuild;
static MPI_Comm world;
static int rank;

static void tell(const char* what, int64_t number) {
  FILE* story = rank == 0 ? fopen("story", "a") : NULL;
  if (!story) return;
  fprintf(story, "%s %" PRId64 "\n", what, number);
  fclose(story);
}

static FILE* open_kept(const char* name, const char* mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("PSET_KEEP"), name);
  return fopen(path, mode);
}

/* It sleeps, since there may be far fewer cores than ranks. */
static uint64_t sum(uint64_t own) {
  MPI_Request request;
  int error = MPI_Iallreduce(MPI_IN_PLACE, &own, 1, MPI_UINT64_T, MPI_SUM, world, &request);
  for (int done = 0; !error && !done; usleep(500))
    error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  if (error) longjmp(rebuild, 1);
  return own;
}

static void begin(int64_t kept) {
  MPI_Comm_rank(world, &rank);
  state.step = state.spoiled_at = 0;
  const char* copy = getenv("PSET_WORLD_COPY");
  const uint64_t salt = copy ? strtoull(copy, NULL, 10) << 32 : 0;
  for (int at = 0; at < WORDS; ++at) state.words[at] = salt + (uint64_t)rank * WORDS + at;
  FILE* file = kept ? open_kept("last/state", "r") : NULL;
  /* The files of a world that is over may go at any time, and then this sum fails. */
  const int is_whole = !kept || (file && fread(&state, sizeof state, 1, file) == 1);
  if (file) fclose(file);
  tell(sum(!is_whole || state.step != kept) ? "WRONG" : "begins", kept);
}

static void advance(void) {
  const uint64_t mixed = sum(state.words[state.step % WORDS]);
  for (int at = 0; at < WORDS; ++at)
    state.words[at] = (state.words[at] ^ state.words[at] >> 29) * 0x9e3779b97f4a7c15 + mixed;
  ++state.step;
}

static void seal(void) {
  FILE* file = open_kept("next/state", "w");
  const int is_whole = file && fwrite(&state, sizeof state, 1, file) == 1;
  if (file && fclose(file) == 0 && is_whole) pset_keep(state.step);
  int64_t flushed = PSET_NO_VALUE;
  if (rank == 0) pset_keep_wait(PSET_NO_VALUE, PSET_ON_DISK, 0, &flushed);
  if (flushed != PSET_NO_VALUE) tell("flushed", flushed);
  const int may_spoil = flushed != PSET_NO_VALUE && !state.spoiled_at;
  if (sum(may_spoil && unlink("nan") == 0)) {
    state.spoiled_at = state.step + 1;
    ++state.words[0];
  }
}

static void run_world(int64_t kept, int64_t steps) {
  begin(kept);
  while (state.step < steps || state.spoiled_at) {
    if (state.spoiled_at && state.step > state.spoiled_at) {
      tell("rejects", state.spoiled_at);
      sum(0);
      if (pset_keep_reject(state.spoiled_at, "NaNs") == PSET_NOT_FOUND) tell("WRONG", state.step);
      longjmp(rebuild, 1);
    }
    if (sum(access("slow", F_OK) == 0)) {
      usleep(30000);
      if (state.step + LAST_STEPS >= steps) continue;
    }
    advance();
    seal();
  }
  tell("result", (int64_t)(sum(state.words[0] + state.words[WORDS - 1]) >> 1));
}

#ifdef IN_PLACE
static int run(int64_t steps) {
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
    const int64_t kept = pset_mpi_kept(mpi);
    run_world(kept == PSET_NO_VALUE ? 0 : kept, steps);
    if (pset_meet(me, met.set, PSET_NO_VALUE, PSET_FOREVER, NULL) == PSET_OK)
      pset_end(me, 0, "it has its result", PSET_FOREVER);
  }
}
#else
static int run(int64_t steps) {
  MPI_Init(NULL, NULL);
  world = MPI_COMM_WORLD;
  if (setjmp(rebuild)) return 1;
  const char* kept = getenv("PSET_KEPT");
  run_world(kept ? strtoll(kept, NULL, 10) : 0, steps);
  return MPI_Finalize();
}
#endif

int main(int argc, char** argv) { return argc == 2 ? run(strtoll(argv[1], NULL, 10)) : 2; }
