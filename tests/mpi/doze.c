/* Preloaded into a rank, this makes it sleep when MPI has polled in vain for a while. MPI libraries
 * expect a core for each rank, and the trials have many ranks on each core. */
#define _GNU_SOURCE
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

enum { kVainPolls = 8, kDozeUs = 1000 };

static int doze_if_idle(int events, int timeout_ms) {
  static _Thread_local int vain_polls;
  vain_polls = events == 0 && timeout_ms == 0 ? vain_polls + 1 : 0;
  if (vain_polls >= kVainPolls) {
    vain_polls = 0;
    usleep(kDozeUs);
  }
  return events;
}

int epoll_wait(int set, struct epoll_event* events, int capacity, int timeout_ms) {
  return doze_if_idle(epoll_pwait(set, events, capacity, timeout_ms, NULL), timeout_ms);
}

int poll(struct pollfd* files, nfds_t count, int timeout_ms) {
  const struct timespec timeout = {timeout_ms / 1000, timeout_ms % 1000 * 1000000L};
  return doze_if_idle(ppoll(files, count, timeout_ms < 0 ? NULL : &timeout, NULL), timeout_ms);
}

/* Open MPI calls it after each poll in vain, if mpi_yield_when_idle is set. */
int sched_yield(void) { return doze_if_idle(0, 0); }
