/* One member of an ensemble, for --keep. Rank 0 reads a seed from its input. Each step mixes every
 * rank's words with all others', so the result shows any word that came from another member, rank
 * or step. While its folder has a file named `slow`, which holds a time, a step is due every
 * STEP_MS from then on. It seals each step that is not late. So all members seal the same numbers
 * at once.
 *
 *   member BYTES STEPS STEP_MS
 *
 * The member's ranks also map the file `shared` in that folder, which must begin as 512 zeros.
 * So the nodes must have one kernel. A rank that still runs beside a newer one says so. */
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <pset.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { SEED, RANK, STEP, HEAD_WORDS };
enum { LOOK_US = 10000, MAX_RANKS = 31 };

static uint64_t rank, version;
static size_t count;
static uint64_t* words; /* the head, and then the state */
static struct {
  _Atomic uint64_t newest; /* version that has started */
  _Atomic uint64_t ran_at_ms[MAX_RANKS];
  _Atomic uint64_t ran_in[MAX_RANKS]; /* which version */
} * shared;

static void require(int condition, const char* otherwise) {
  if (condition) return;
  printf("member: WRONG on rank %" PRIu64 " of version %" PRIu64 ": %s\n", rank, version,
         otherwise);
  exit(3);
}

static uint64_t number_in(const char* text) { return text ? strtoull(text, NULL, 10) : 0; }

static uint64_t mix(uint64_t word) {
  word = (word ^ word >> 31) * 0x9e3779b97f4a7c15 + 1;
  return word ^ word >> 29;
}

static uint64_t now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

/* It has a thread of its own, since an old rank is usually blocked in MPI. */
static void* look_for_successors(void* unused) {
  for (uint64_t now = now_ms(); shared->newest <= version; now = now_ms()) {
    shared->ran_in[rank] = version;
    shared->ran_at_ms[rank] = now;
    usleep(LOOK_US);
  }
  printf("member: OVERLAP of version %" PRIu64 " on rank %" PRIu64 "\n", version, rank);
  return unused;
}

static void announce_start(void) {
  const int file = open("shared", O_RDWR);
  shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  require(shared != MAP_FAILED && rank < MAX_RANKS, "it is not in its own folder");
  for (uint64_t seen = shared->newest; seen < version;)
    atomic_compare_exchange_weak(&shared->newest, &seen, version);
  printf("member: rank %" PRIu64 " starts at %" PRIu64 " ms, and last ran at %" PRIu64
         " ms in version %" PRIu64 "\n",
         rank, now_ms(), shared->ran_at_ms[rank], shared->ran_in[rank]);
  pthread_t thread;
  require(pthread_create(&thread, NULL, look_for_successors, NULL) == 0, "no thread");
}

/* It sleeps, since there are far fewer cores than ranks. */
static uint64_t sum(uint64_t own) {
  MPI_Request request;
  MPI_Iallreduce(MPI_IN_PLACE, &own, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD, &request);
  int done = 0;
  for (unsigned pause_us = 250;; pause_us += pause_us < LOOK_US ? pause_us : 0) {
    for (int tries = 0; tries < 4 && !done; ++tries) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    if (done) return own;
    usleep(pause_us);
  }
}

static uint64_t digest(void) {
  uint64_t hash = 0;
  for (size_t at = 0; at < count; ++at) hash = mix(hash ^ words[at]);
  return hash;
}

static FILE* open_kept(const char* name, const char* mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("PSET_KEEP"), name);
  return fopen(path, mode);
}

static void seal(void) {
  FILE* file = open_kept("next/words", "w");
  const int whole = file && fwrite(words, sizeof *words, count, file) == count;
  if (file && fclose(file) == 0 && whole) pset_keep((int64_t)words[STEP]);
}

static void begin_from(uint64_t seed, uint64_t kept) {
  words[SEED] = seed;
  words[RANK] = rank;
  for (size_t at = HEAD_WORDS; at < count; ++at) words[at] = mix(mix(seed + rank) + at);
  if (kept == 0) return;
  FILE* file = open_kept("last/words", "r");
  require(file && fread(words, sizeof *words, count, file) == count && fgetc(file) == EOF,
          "its kept file is missing or has another length");
  fclose(file);
  require(words[SEED] == seed, "it was given another member's checkpoint");
  require(words[RANK] == rank && words[STEP] == kept, "it was given another rank's or step's file");
}

static void take_step(void) {
  const uint64_t all = sum(digest());
  for (size_t at = HEAD_WORDS; at < count; ++at) words[at] = mix(words[at] + all);
  ++words[STEP];
}

/* 0 once the file has gone. */
static uint64_t read_slow(void) {
  char text[32];
  FILE* file = fopen("slow", "r");
  const uint64_t began_ms = file ? number_in(fgets(text, sizeof text, file)) : 0;
  if (file) fclose(file);
  return began_ms;
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  setlinebuf(stdout);
  count = number_in(argv[1]) / sizeof *words;
  words = calloc(count, sizeof *words);
  rank = number_in(getenv("PSET_WORLD_RANK"));
  version = number_in(getenv("PSET_VERSION"));
  announce_start();
  MPI_Init(NULL, NULL);
  char line[32];
  const uint64_t given = number_in(fgets(line, sizeof line, stdin));
  require((given != 0) == (rank == 0), "only rank 0 has an input");
  const uint64_t restarts = number_in(getenv("PSET_RESTARTS"));
  begin_from(sum(given), number_in(getenv("PSET_KEPT")));
  printf("member: version %" PRIu64 " begins on rank %" PRIu64 " from step %" PRIu64 "\n", version,
         rank, words[STEP]);
  const uint64_t steps = number_in(argv[2]);
  const uint64_t step_ms = number_in(argv[3]);
  for (uint64_t began_ms = 1; words[STEP] < steps;) {
    if (began_ms) began_ms = sum(rank == 0 ? read_slow() : 0);
    require(!began_ms || words[STEP] + 1 < steps, "the storms have outlasted its steps");
    take_step();
    const int64_t early_ms = (int64_t)(began_ms + words[STEP] * step_ms - now_ms());
    if (!began_ms || sum(early_ms < 0) > 0) continue;
    usleep(1000 * early_ms);
    seal();
  }
  const uint64_t result = sum(digest());
  if (rank == 0)
    printf("member: result %016" PRIx64 " after %" PRIu64 " restarts\n", result, restarts);
  return MPI_Finalize();
}
