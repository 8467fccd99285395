/* A program with more thread-local data than a default stack holds, as THREADPRIVATE arrays make.
 * The library's thread must still have room to work in. */
#include <errno.h>
#include <pset.h>
#include <stdatomic.h>
#include <stdio.h>

_Thread_local volatile char field[64 << 20];
static atomic_int connects;

/* Stands in for the C library's, on the library's thread, and uses the stack page by page. */
__attribute__((visibility("default"))) int connect(int socket, const void* address, unsigned size) {
  volatile char room[256 << 10];
  (void)socket, (void)address, (void)size;
  for (size_t end = sizeof room; end > 0; end -= 1024) room[end - 1] = 1;
  ++connects;
  errno = ENOENT;
  return -1;
}

int main(void) {
  const pset_options options = {"/", 0, 0, NULL, PSET_ROLE_LAYOUT, 0};
  pset_process* me = NULL;
  pset_status status = PSET_UNREACHABLE;
  field[0] = 1;
  for (int tries = 0; tries < 200 && connects == 0 && status == PSET_UNREACHABLE; ++tries) {
    status = pset_attach(&options, 300, &me);
  }
  printf("%s: %s\n", pset_status_name(status), pset_error_message());
  return status != PSET_UNREACHABLE || connects == 0;
}
