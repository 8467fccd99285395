// Preloaded into Tidewater's speaker: it prints the checksum, and never gets to end the job.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <unistd.h>

size_t fwrite(const void* text, size_t size, size_t count, FILE* file) {
  const size_t written = fwrite_unlocked(text, size, count, file);
  if (memmem(text, size * count, "checksum", strlen("checksum")) == NULL) return written;
  fflush(file);
  for (;;) pause();
}
