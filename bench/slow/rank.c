// A rank of a lockstep program. Each step is about 20 us of arithmetic, and a spinning barrier in
// the file `board`. Rank 0 counts the steps there, by the millisecond of the 5 s tick.
//
// Usage: rank RANKS [uneven]. Uneven ranks have more and more work, and rank 0 shares its core with
// a busy thread of its own. The ranks exit once the board says so.
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kTickMs = 5000, kMostRanks = 16, kWork = 16000 };

// `run` has the same layout.
struct Board {
  atomic_long is_over;
  atomic_long pids[kMostRanks];
  atomic_long steps[kTickMs];
  atomic_long arrivals;
};

static void work(long amount) {
  uint64_t value = 3;
  for (long done = 0; done < amount; ++done) {
    value = value * value + 1;
    __asm__ volatile("" : "+r"(value));
  }
}

static void* work_beside(void* unused) {
  for (;; usleep(60000)) work(1000L * kWork);
  return unused;
}

int main(int argc, char** argv) {
  const char* own = getenv("PSET_WORLD_RANK");
  const int file = open("board", O_RDWR);
  if (argc < 2 || own == NULL || file < 0) return 2;
  struct Board* board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (board == MAP_FAILED) return 2;
  const long ranks = strtol(argv[1], NULL, 10);
  const long rank = strtol(own, NULL, 10);
  const int is_uneven = argc > 2;
  pthread_t thread = 0;
  if (is_uneven && rank == 0) pthread_create(&thread, NULL, work_beside, NULL);
  board->pids[rank] = getpid();
  for (long step = 1; !board->is_over; ++step) {
    work(is_uneven ? kWork + rank * kWork / 2 : kWork);
    ++board->arrivals;
    while (board->arrivals < step * ranks && !board->is_over) continue;
    if (rank != 0) continue;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    ++board->steps[(now.tv_sec * 1000 + now.tv_nsec / 1000000) % kTickMs];
  }
  return 0;
}
