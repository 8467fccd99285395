/* For LD_PRELOAD. Rank 2 finds its socket full whenever it would answer a call on a window. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { HEADER_BYTES = 8, REPLY_TAG = 0x12 }; /* of Open MPI's TCP transport */

ssize_t writev(int socket, const struct iovec* parts, int count) {
  static int has_told;
  const char* rank = getenv("PSET_WORLD_RANK");
  if (!rank || strcmp(rank, "2") != 0 || count < 2 || parts->iov_len != HEADER_BYTES ||
      *(const char*)parts->iov_base != REPLY_TAG)
    return syscall(SYS_writev, socket, parts, count);
  if (!has_told) dprintf(1, "a reply is queued\n");
  has_told = 1;
  errno = EAGAIN;
  return -1;
}
