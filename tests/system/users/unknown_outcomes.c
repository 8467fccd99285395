/* Preloaded, this answers a process's first end and its first rebuild after that as a daemon that
 * is out of touch can. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pset.h>

static int ends = 0;
static int rebuilds = 0;

pset_status pset_end(pset_process* process, int status, const char* reason, int64_t timeout_ms) {
  if (++ends == 1) return pset_id(process) % 2 ? PSET_UNKNOWN : PSET_UNREACHABLE;
  return ((typeof(pset_end)*)dlsym(RTLD_NEXT, __func__))(process, status, reason, timeout_ms);
}

pset_status pset_rebuild(pset_process* process, const char* name, int64_t value,
                         uint64_t newer_than, int64_t timeout_ms, pset_result* result) {
  *result = (pset_result){0};
  if (ends > 0 && ++rebuilds == 1) return PSET_UNKNOWN;
  return ((typeof(pset_rebuild)*)dlsym(RTLD_NEXT, __func__))(process, name, value, newer_than,
                                                             timeout_ms, result);
}
