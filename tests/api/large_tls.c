/* A program with more thread-local data than a default stack holds, as THREADPRIVATE arrays make.
 * The library's thread looks for a daemon that is not there, and must have room to say so. */
#include <pset.h>
#include <stdio.h>

_Thread_local volatile char field[64 << 20];

int main(void) {
  const pset_options options = {"/nonexistent", 0, 0, NULL, PSET_ROLE_LAYOUT, 0};
  pset_process* me = NULL;
  field[0] = 1;
  const pset_status status = pset_attach(&options, 300, &me);
  printf("%s: %s\n", pset_status_name(status), pset_error_message());
  return status != PSET_UNREACHABLE;
}
