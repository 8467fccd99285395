/* Preloaded or linked into a rank, this signals it in the middle of making a communicator.
 *
 * FAULT="CALL MICROSECONDS SIGNAL" counts the calls below from 1, once it is set. The signal comes
 * that long after the chosen call has begun, or else just before it returns. */
#include <mpi.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static atomic_int calls;
static timer_t timer;
static int signal_number;

static bool arm(void) {
  const char* fault = getenv("FAULT");
  if (fault == NULL) return false;
  int call = 0;
  long delay_us = 0;
  if (sscanf(fault, "%d %ld %d", &call, &delay_us, &signal_number) != 3) abort();
  if (++calls != call) return false;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = signal_number};
  const struct itimerspec once = {.it_value = {delay_us / 1000000, delay_us % 1000000 * 1000 + 1}};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) abort();
  timer_settime(timer, 0, &once, NULL);
  return true;
}

static int finish(bool armed, int status) {
  if (!armed) return status;
  struct itimerspec left;
  timer_settime(timer, 0, &(struct itimerspec){0}, &left);
  if (left.it_value.tv_sec != 0 || left.it_value.tv_nsec != 0) raise(signal_number);
  return status;
}

int MPI_Comm_create_from_group(MPI_Group group, const char* tag, MPI_Info info,
                               MPI_Errhandler handler, MPI_Comm* comm) {
  const bool armed = arm();
  return finish(armed, PMPI_Comm_create_from_group(group, tag, info, handler, comm));
}

int MPI_Intercomm_create_from_groups(MPI_Group local, int local_leader, MPI_Group remote,
                                     int remote_leader, const char* tag, MPI_Info info,
                                     MPI_Errhandler handler, MPI_Comm* comm) {
  const bool armed = arm();
  return finish(armed, PMPI_Intercomm_create_from_groups(local, local_leader, remote, remote_leader,
                                                         tag, info, handler, comm));
}
