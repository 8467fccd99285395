/* A model for --keep that checks every word that it is given. Each world has a random salt, so a
 * word tells which world, step and rank wrote it. It runs until there is a file named `stop`.
 *
 *   kept BYTES STEP_MS */
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>

enum { STEP, SALT, HEAD_WORDS };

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
  MPI_Iallreduce(MPI_IN_PLACE, &own, 1, MPI_INT64_T, MPI_MAX, MPI_COMM_WORLD, &request);
  for (int done = 0; !done; usleep(2000)) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  return own;
}

static void resume(uint64_t* head) {
  const char* kept = getenv("PSET_KEPT");
  if (kept) {
    load("last/head", head, HEAD_WORDS);
    load("last/words", words, count);
    require(head[STEP] == strtoull(kept, NULL, 10), "another step's files");
    for (size_t at = 0; at < count; ++at) require(words[at] == word_at(head, at), "a wrong word");
  }
  require(kept || !open_kept("last", "r"), "files without a number");
  for (int at = 0; at < HEAD_WORDS; ++at) require(greatest(head[at]) == head[at], "a mixed world");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setlinebuf(stdout);
  count = strtoull(argv[1], NULL, 10) / sizeof *words;
  words = calloc(count, sizeof *words);
  uint64_t head[HEAD_WORDS] = {0};
  resume(head);
  uint64_t salt = 0;
  require(getrandom(&salt, sizeof salt, 0) == sizeof salt, "no salt");
  salt = greatest(salt);
  if (rank == 0) {
    printf("kept: version %s with salt %" PRIx64 " begins from step %" PRIu64 " of %" PRIx64 "\n",
           getenv("PSET_VERSION"), salt, head[STEP], head[SALT]);
  }
  head[SALT] = salt;
  while (!greatest(access("stop", F_OK) == 0)) {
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
    usleep(1000 * strtoul(argv[2], NULL, 10));
  }
  return MPI_Finalize();
}
