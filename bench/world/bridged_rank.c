/* The MPI program of lost-node and flaps. It reports its first collective, and keeps three marks in
 * a file. bridge.py builds it when it is needed. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

/* Ranks share cores here. Open MPI calls this after each poll in vain. */
int sched_yield(void) { return usleep(100); }

static sigset_t continued;

/* Notes when this process last ran, and how often and for how long it was stopped. */
static void* tick(void* memory) {
  volatile double* marks = memory;
  for (;;) {
    marks[0] = now();
    const int signal = sigtimedwait(&continued, NULL, &(struct timespec){0, 4000000});
    if (signal < 0 && sigtimedwait(&continued, NULL, &(struct timespec){0}) < 0) continue;
    marks[1] += 1;
    marks[2] += now() - marks[0];
  }
}

int main(int argc, char** argv) {
  const double began = now();
  char host[64], name[128];
  gethostname(host, sizeof host);
  snprintf(name, sizeof name, "marks.%s.%s.%s", getenv("PSET_VERSION"), host,
           getenv("PSET_WORLD_RANK"));
  const int file = open(name, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 24) != 0) return 3;
  sigaddset(&continued, SIGCONT);
  pthread_sigmask(SIG_BLOCK, &continued, NULL);
  pthread_t thread;
  pthread_create(&thread, NULL, tick, mmap(NULL, 24, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  MPI_Init(&argc, &argv);
  const double initialized = now();
  int size;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (long step = 0;; ++step) {
    int one = 1, sum = 0;
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (sum != size) return 4;
    if (step == 0) {
      printf("runs %s %s %f %f %f\n", getenv("PSET_VERSION"), host, began, initialized, now());
      fflush(stdout);
    }
    usleep(20000);
  }
}
