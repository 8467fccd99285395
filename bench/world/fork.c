/* bench-fork COUNT PROGRAM: the floor of a start. It prints the time, and only forks and execs. */
#include <inttypes.h>
#include <stdio.h>
#include <sys/wait.h>

#include "record.h"

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const int64_t began = now_ns();
  for (long left = strtol(argv[1], NULL, 10); left > 0; --left) {
    if (fork() != 0) continue;
    execv(argv[2], argv + 2);
    _exit(127);
  }
  printf("%" PRId64 "\n", began);
  fflush(stdout);
  while (wait(NULL) > 0) continue;
  return 0;
}
