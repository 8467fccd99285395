/* An MPI program that does the steps named by its arguments, in order, for the launcher's tests.
 * A step that begins with ! is only for rank 1 of the first world. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

static volatile sig_atomic_t warned;

static void note_warning(int number) { warned = number; }

static int is(const char* text, const char* wanted) { return text && strcmp(text, wanted) == 0; }

static void take(const char* step, const char* value) {
  if (is(step, "init")) MPI_Init(NULL, NULL);
  if (is(step, "barrier")) MPI_Barrier(MPI_COMM_WORLD);
  if (is(step, "finalize")) MPI_Finalize();
  if (is(step, "abort")) MPI_Abort(MPI_COMM_WORLD, atoi(value));
  if (is(step, "exit")) exit(atoi(value));
  if (is(step, "raise")) {
    signal(atoi(value), SIG_DFL);
    raise(atoi(value));
  }
  if (is(step, "detach") && daemon(1, 1) != 0) abort();
  if (is(step, "system") && system(value) == -1) abort();
  if (is(step, "touch")) fclose(fopen(value, "w"));
  if (is(step, "hide")) prctl(PR_SET_DUMPABLE, 0);
  if (is(step, "sleep")) sleep(atoi(value));
  if (is(step, "say")) dprintf(1, "%s\n", value);
  if (is(step, "handle")) signal(SIGUSR1, note_warning);
  while (is(step, "await") && access(value, F_OK) != 0) usleep(10000);
  while (is(step, "await-warning") && !warned) usleep(10000);
}

int main(int argc, char** argv) {
  const int chosen = is(getenv("PSET_WORLD_RANK"), "1") && is(getenv("PSET_RESTARTS"), "0");
  for (int next = 1; next < argc; ++next) {
    char* step = argv[next];
    if (*step == '!' && chosen) ++step;
    char* value = step + strcspn(step, "=");
    if (*value) *value++ = '\0';
    take(step, value);
  }
  return 0;
}
