/* A model for --keep that checks every word that it is given. Each world has a random salt, so a
 * word tells which world, step and rank wrote it. It runs until there is a file named `stop`,
 * and makes no step while there is one named `rest`.
 *
 *   kept BYTES STEP_MS
 *
 * With -DIN_PLACE it uses the MPI library, and each rebuild begins a world. If there is a file
 * named `reopen` at the stop, it plays one more world with a new handle. If there is one named
 * `leave`, it stops after its next seal, and finishes with pset_leave. */
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
#ifdef IN_PLACE
#include <pset_mpi.h>
#endif

enum { STEP, SALT, HEAD_WORDS };

static jmp_buf rebuild;
static MPI_Comm world;
static int rank;
static size_t count;
static uint64_t* words;

static void require(int condition, const char* otherwise) {
  if (condition) return;
  printf("kept: WRONG on rank %d: %s\n", rank, otherwise);
  MPI_Abort(MPI_COMM_WORLD, 3);
}

static uint64_t word_at(const uint64_t* head, size_t position) {
  return ((head[SALT] + head[STEP]) * 0x9e3779b97f4a7c15 + rank) * 0xbf58476d1ce4e5b9 + position;
}

static FILE* open_kept(const char* name, const char* mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("PSET_KEEP"), name);
  return fopen(path, mode);
}

static int save(const char* name, const uint64_t* from, size_t length) {
  FILE* file = open_kept(name, "w");
  const int whole = file && fwrite(from, sizeof *from, length, file) == length;
  return file && fclose(file) == 0 && whole;
}

static void load(const char* name, uint64_t* to, size_t length) {
  FILE* file = open_kept(name, "r");
  require(file && fread(to, sizeof *to, length, file) == length && fgetc(file) == EOF,
          "a file is missing or has another length");
  fclose(file);
}

/* It sleeps, since there may be far fewer cores than ranks. */
static uint64_t greatest(uint64_t own) {
  MPI_Request request;
  int error = MPI_Iallreduce(MPI_IN_PLACE, &own, 1, MPI_INT64_T, MPI_MAX, world, &request);
  for (int done = 0; !done && !error; usleep(2000))
    error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  if (error) longjmp(rebuild, 1);
  return own;
}

static void resume(uint64_t* head, uint64_t kept) {
  if (kept) {
    load("last/head", head, HEAD_WORDS);
    load("last/words", words, count);
    require(head[STEP] == kept, "another step's files");
    for (size_t at = 0; at < count; ++at) require(words[at] == word_at(head, at), "a wrong word");
  }
  require(kept || !open_kept("last", "r"), "files without a number");
  for (int at = 0; at < HEAD_WORDS; ++at) require(greatest(head[at]) == head[at], "a mixed world");
}

/* `kept` is 0 for none. */
static void run_world(uint64_t version, uint64_t kept, unsigned step_ms) {
  MPI_Comm_rank(world, &rank);
  uint64_t head[HEAD_WORDS] = {0};
  resume(head, kept);
  uint64_t salt = 0;
  require(getrandom(&salt, sizeof salt, 0) == sizeof salt, "no salt");
  salt = greatest(salt);
  if (rank == 0) {
    printf("kept: version %" PRIu64 " with salt %" PRIx64 " begins from step %" PRIu64
           " of %" PRIx64 "\n",
           version, salt, head[STEP], head[SALT]);
  }
  head[SALT] = salt;
  for (; !greatest(access("stop", F_OK) == 0); usleep(1000 * step_ms)) {
    if (greatest(access("rest", F_OK) == 0)) continue;
    ++head[STEP];
    for (size_t at = 0; at < count; ++at) words[at] = word_at(head, at);
    if (save("next/head", head, HEAD_WORDS) && save("next/words", words, count)) {
      const double before = MPI_Wtime();
      const pset_status status = pset_keep((int64_t)head[STEP]);
      printf("kept: rank %d sealed %" PRIu64 " in %.3f ms: %s\n", rank, head[STEP],
             1000 * (MPI_Wtime() - before), pset_status_name(status));
    } else {
      printf("kept: rank %d cannot write %" PRIu64 "\n", rank, head[STEP]);
    }
    if (greatest(access("leave", F_OK) == 0)) break;
  }
}

static uint64_t number_in(const char* text) { return text ? strtoull(text, NULL, 10) : 0; }

#ifdef IN_PLACE
static pset_process* me;
static pset_mpi* mpi;

static pset_status open_handle(void) {
  return pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi);
}

static int run(unsigned step_ms) {
  static pset_result met;
  static int reopened;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      open_handle() != PSET_OK) {
    return 1;
  }
  setjmp(rebuild);
  for (;;) {
    pset_result_clear(&met);
    const pset_status status = pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &world, &met);
    if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN) continue;
    if (status != PSET_OK) return status != PSET_ENDED;
    const int64_t kept = pset_mpi_kept(mpi);
    run_world(pset_set_version(met.set), kept == PSET_NO_VALUE ? 0 : kept, step_ms);
    if (access("reopen", F_OK) == 0 && !reopened++) {
      if (rank == 0) {
        usleep(500000); /* the others go ahead */
        require(pset_check(me, met.set) != PSET_STATE_CHANGED, "a faster rank ended the world");
      }
      pset_mpi_close(mpi);
      require(open_handle() == PSET_OK, "no second handle");
      continue;
    }
    if (pset_meet(me, met.set, PSET_NO_VALUE, PSET_FOREVER, NULL) != PSET_OK) continue;
    if (access("leave", F_OK) == 0) {
      printf("kept: rank %d leaves\n", rank);
      return pset_leave(me, PSET_FOREVER) != PSET_OK;
    }
    pset_end(me, 0, "it was told to stop", PSET_FOREVER);
  }
}
#else
static int run(unsigned step_ms) {
  MPI_Init(NULL, NULL);
  world = MPI_COMM_WORLD;
  run_world(number_in(getenv("PSET_VERSION")), number_in(getenv("PSET_KEPT")), step_ms);
  return MPI_Finalize();
}
#endif

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  setlinebuf(stdout);
  count = number_in(argv[1]) / sizeof *words;
  words = calloc(count, sizeof *words);
  return run(number_in(argv[2]));
}
