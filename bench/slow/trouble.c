// Makes work take FACTOR times as long, until it is killed.
//
// Usage: trouble rogue FACTOR            takes its share of the core on which it runs
//        trouble stops FACTOR PID        stops that process for a share of the time
//        trouble clock FACTOR THREAD...  floods those threads with timer interrupts. Their cost is
//                                        billed to the threads, so it stands in for a low clock.
#include <linux/perf_event.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const double kCycle = 0.097;  // in seconds; it does not divide the tick

static double now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void rest(double seconds) {
  if (seconds > 0) usleep((useconds_t)(seconds * 1e6));
}

static int flood(long thread, double period) {
  const struct perf_event_attr event = {.type = PERF_TYPE_SOFTWARE,
                                        .size = sizeof event,
                                        .config = PERF_COUNT_SW_TASK_CLOCK,
                                        .sample_period = (uint64_t)(period * 1e9)};
  const long file = syscall(SYS_perf_event_open, &event, thread, -1, -1, 0);
  if (file >= 0) return (int)file;
  perror("perf_event_open");
  exit(1);
}

// The least of several tries.
static double time_work(void) {
  double least = 1;
  for (int tries = 0; tries < 20; ++tries) {
    const double begun = now(CLOCK_THREAD_CPUTIME_ID);
    uint64_t value = 3;
    for (int done = 0; done < 1000000; ++done) {
      value = value * value + 1;
      __asm__ volatile("" : "+r"(value));
    }
    const double taken = now(CLOCK_THREAD_CPUTIME_ID) - begun;
    if (taken < least) least = taken;
  }
  return least;
}

static double cost_of_interrupt(void) {
  const double period = 50e-6;
  const double calm = time_work();
  const int file = flood(0, period);
  const double flooded = time_work();
  close(file);
  return period * (1 - calm / flooded);
}

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const double share = 1 - 1 / strtod(argv[2], NULL);
  if (strcmp(argv[1], "clock") == 0) {
    const double period = cost_of_interrupt() / share;
    for (int next = 3; next < argc; ++next) flood(strtol(argv[next], NULL, 10), period);
    return pause();
  }
  const pid_t victim = argc > 3 ? (pid_t)strtol(argv[3], NULL, 10) : 0;
  for (;;) {
    const double begun = now(CLOCK_MONOTONIC);
    if (victim != 0) {
      if (kill(victim, SIGSTOP) != 0) return 1;
      rest(share * kCycle);
      kill(victim, SIGCONT);
    } else {
      const double until = now(CLOCK_THREAD_CPUTIME_ID) + share * kCycle;
      while (now(CLOCK_THREAD_CPUTIME_ID) < until) continue;
    }
    rest(begun + kCycle - now(CLOCK_MONOTONIC));
  }
}
