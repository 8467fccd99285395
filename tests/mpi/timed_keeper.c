/* A model that only writes and reads checkpoints, checks every word, and says when it did what.
 * Times are CLOCK_MONOTONIC's, in milliseconds. Without --keep it only says when it began.
 *
 *   timed_keeper BYTES FILES ROUNDS
 *
 * If FLUSHED is defined, as the folder that --flush gets, each round times a flush instead.
 */
#include <fcntl.h>
#include <glob.h>
#include <mpi.h>
#include <pset.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int rank;
static long files;
static size_t words_in_a_file;
static uint64_t* words;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void require(int condition, const char* otherwise) {
  if (condition) return;
  printf("WRONG on rank %d: %s\n", rank, otherwise);
  exit(1);
}

/* It sleeps, so that a rank that waits takes no core from a launcher. */
static void barrier(void) {
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (int done = 0; MPI_Test(&request, &done, MPI_STATUS_IGNORE) == MPI_SUCCESS && !done;)
    usleep(100);
}

static uint64_t word_at(size_t position, long number) {
  return position * 0x9e3779b97f4a7c15 + number * 1000 + rank;
}

static void carry(int is_writing) {
  const ssize_t bytes = words_in_a_file * sizeof *words;
  for (long count = 0; count < files; ++count) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s/state.%ld", getenv("PSET_KEEP"),
             is_writing ? "next" : "last", count);
    const int file = open(path, is_writing ? O_WRONLY | O_CREAT : O_RDONLY, 0600);
    uint64_t* part = words + count * words_in_a_file;
    require((is_writing ? write(file, part, bytes) : read(file, part, bytes)) == bytes, path);
    close(file);
  }
}

static void compute(long number) {
  for (size_t at = 0; at < files * words_in_a_file; ++at) words[at] = word_at(at, number);
}

/* Nothing shows when the launcher has freed the old files, so this allows ample time. */
static void await_freeing(void) { usleep(100000 + files * words_in_a_file / 500); }

#ifdef FLUSHED
static void await_level(long number, pset_keep_level level) {
  require(pset_keep_wait(number, level, -1, NULL) == PSET_OK, pset_error_message());
}

static void write_next(long number) {
  compute(number);
  carry(1);
  barrier();
}

static double time_seal(long number) {
  const double began = now();
  require(pset_keep(number) == PSET_OK, pset_error_message());
  return now() - began;
}

static void settle(long number) {
  await_level(number, PSET_IN_MEMORY);
  await_freeing();
  barrier();
}

/* Asks for the flush, and returns once a node has begun to write. */
static void start_flush(long number) {
  char pattern[4096];
  snprintf(pattern, sizeof pattern, "%s/model/*-%ld-*/*.tar", FLUSHED, number);
  if (rank == 0) {
    glob_t found;
    while (glob(pattern, 0, NULL, &found) != 0) pset_keep_wait(number, PSET_ON_DISK, 1, NULL);
    globfree(&found);
  }
  barrier();
}

/* The first flush runs alone, and gives the rate. A checkpoint is sealed during the second. */
static void run_round(long round) {
  const long first = 3 * round;
  write_next(first);
  const double alone = time_seal(first);
  settle(first);
  const double asked = now();
  await_level(first, PSET_ON_DISK);
  const double flushed = now();

  write_next(first + 1);
  time_seal(first + 1);
  settle(first + 1);
  write_next(first + 2);
  start_flush(first + 1);
  const double during = time_seal(first + 2);
  int64_t on_disk = 0;
  require(pset_keep_wait(PSET_NO_VALUE, PSET_ON_DISK, 0, &on_disk) == PSET_OK && on_disk == first,
          "the flush did not outlast the seal; use more bytes");
  await_level(first + 1, PSET_ON_DISK);
  settle(first + 2);
  printf("flushed %ld in %.3f sealed alone %.3f during %.3f\n", round, flushed - asked, alone,
         during);
}
#else
/* The launcher frees the checkpoint before when it learns of a commit. Every release shows that. */
static void await_commit(long number) {
  char pattern[4096];
  snprintf(pattern, sizeof pattern, "%s/../../part.*.%ld.%d", getenv("PSET_KEEP"), number - 1,
           rank);
  glob_t found;
  if (glob(pattern, 0, NULL, &found) != 0) return;
  while (access(found.gl_pathv[0], F_OK) == 0) usleep(200);
  globfree(&found);
}

static void run_round(long number) {
  compute(number);
  barrier();
  const double began = now();
  carry(1);
  require(pset_keep(number) == PSET_OK, pset_error_message());
  const double sealed = now();
  await_commit(number);
  printf("wrote %ld at %.3f sealed %.3f safe %.3f\n", number, began, sealed, now());
  await_freeing();
}
#endif

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  setlinebuf(stdout);
  files = atol(argv[2]);
  words_in_a_file = atol(argv[1]) / sizeof *words / files;
  words = malloc(files * words_in_a_file * sizeof *words);
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const long kept = getenv("PSET_KEPT") ? atol(getenv("PSET_KEPT")) : 0;
  const double met = now();
  if (kept) carry(0);
  const double restored = now();
  barrier();
  for (size_t at = 0; kept && at < files * words_in_a_file; ++at)
    require(words[at] == word_at(at, kept), "a wrong word");
  printf("began from %ld met %.3f read %.3f\n", kept, met, restored);
  for (long number = kept + 1; getenv("PSET_KEEP") && number <= atol(argv[3]); ++number)
    run_round(number);
  printf("idle\n");
  for (;;) pause();
}
