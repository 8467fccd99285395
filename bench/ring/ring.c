#include "ring.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { kWords = 256, kDistances = 12, kStepsBetweenSaves = 10 };

double wall_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

const char* world_name(void) {
  const char* name = getenv("PSET_SET");
  return name != NULL ? name : "world";
}

static double cpu_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void expect(int holds, const char* what) {
  if (holds) return;
  printf("ring: WRONG %s\n", what);
  exit(3);
}

struct Ring ring_from(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  expect(argc == 3, "arguments; give STEPS PAUSE_MS");
  return (struct Ring){.steps = strtol(argv[1], NULL, 10),
                       .pause_ms = strtol(argv[2], NULL, 10),
                       .began = wall_time()};
}

static int64_t step_of(int64_t state) { return state >> 32; }

static uint32_t mix(int64_t state, int rank, uint32_t word) {
  const uint64_t bits = (uint64_t)state * 0x9e3779b97f4a7c15U + ((uint64_t)rank << 32 | word);
  return (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9U >> 32;
}

static int distance_in(int64_t state, int size) {
  return (1 << step_of(state) % kDistances) % size;
}

static int sender_to(int rank, int64_t state, int size) {
  return (rank + size - distance_in(state, size)) % size;
}

static int64_t state_after(int64_t state, uint32_t sum) { return (step_of(state) + 1) << 32 | sum; }

/* The whole computation, without MPI. */
static int64_t expected_result(int64_t steps, int size) {
  int64_t state = 0;
  while (step_of(state) < steps) {
    uint32_t sum = 0;
    for (int rank = 0; rank < size; ++rank) {
      sum += mix(state, rank, mix(state, sender_to(rank, state, size), 0));
    }
    state = state_after(state, sum);
  }
  return state;
}

static int take_step(int64_t* state, MPI_Comm comm, int rank, int size) {
  const int sender = sender_to(rank, *state, size);
  uint32_t sent[kWords];
  uint32_t received[kWords];
  for (int word = 0; word < kWords; ++word) sent[word] = mix(*state, rank, word);
  int error = MPI_Sendrecv(sent, kWords, MPI_UINT32_T, (rank + distance_in(*state, size)) % size, 0,
                           received, kWords, MPI_UINT32_T, sender, 0, comm, MPI_STATUS_IGNORE);
  if (error != MPI_SUCCESS) return error;
  for (int word = 0; word < kWords; ++word) {
    expect(received[word] == mix(*state, sender, word), "message");
  }
  uint32_t sum = mix(*state, rank, received[0]);
  error = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UINT32_T, MPI_SUM, comm);
  if (error == MPI_SUCCESS) *state = state_after(*state, sum);
  return error;
}

/* Makes the first collective, and says when the last rank had reached each stage until its end. */
static int time_start(const struct Ring* ring, MPI_Comm comm, uint64_t version, int prints) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  double most[5] = {ring->began, ring->fence_began, ring->fence_ended, wall_time(),
                    (double)usage.ru_maxrss};
  double cpu_s[2] = {cpu_time()};
  int error = MPI_Allreduce(MPI_IN_PLACE, most, 5, MPI_DOUBLE, MPI_MAX, comm);
  double reduced = wall_time();
  cpu_s[1] = cpu_time() - cpu_s[0];
  if (error == MPI_SUCCESS)
    error = MPI_Allreduce(MPI_IN_PLACE, &reduced, 1, MPI_DOUBLE, MPI_MAX, comm);
  if (error == MPI_SUCCESS)
    error = MPI_Allreduce(MPI_IN_PLACE, cpu_s, 2, MPI_DOUBLE, MPI_SUM, comm);
  if (error != MPI_SUCCESS || !prints) return error;
  int size = 0;
  MPI_Comm_size(comm, &size);
  printf("ring: world %s %" PRIu64 " %" PRId64 " %f %f %f %f %f %.0f %f %f\n", world_name(),
         version, step_of(ring->state), most[0], most[1], most[2], most[3], reduced, most[4],
         cpu_s[0] / size, cpu_s[1] / size);
  return MPI_SUCCESS;
}

int run_ring(struct Ring* ring, MPI_Comm comm, uint64_t version) {
  /* One rank of each node prints, since any machine may be lost with its output. */
  const char* local_rank = getenv("PSET_LOCAL_RANK");
  const int prints = local_rank != NULL && strcmp(local_rank, "0") == 0;
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  int error = time_start(ring, comm, version, prints);
  if (error != MPI_SUCCESS) return error;

  while (step_of(ring->state) < ring->steps) {
    usleep(ring->pause_ms * 1000);
    error = take_step(&ring->state, comm, rank, size);
    if (error != MPI_SUCCESS) return error;
    if (prints) {
      printf("ring: step %s %" PRIu64 " %" PRId64 " %f %d\n", world_name(), version,
             step_of(ring->state), wall_time(), getpid());
    }
    if (rank == 0 && ring->save != NULL && step_of(ring->state) % kStepsBetweenSaves == 0) {
      ring->save(version, ring->state);
    }
  }
  if (prints) {
    expect(ring->state == expected_result(ring->steps, size), "result");
    printf("ring: result %08" PRIx32 "\n", (uint32_t)ring->state);
  }
  return MPI_SUCCESS;
}
