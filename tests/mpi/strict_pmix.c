/* Preloaded into a rank, this says when it asks PMIx for a group, which pset does not serve. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>

typedef int Construct(const char*, const void*, size_t, const void*, size_t, void*, size_t*);

int PMIx_Group_construct(const char* name, const void* members, size_t member_count,
                         const void* directives, size_t count, void* results,
                         size_t* result_count) {
  puts(count > 1 ? "PMIx: WRONG: the server keeps a value" : "PMIx: a group");
  Construct* const construct = (Construct*)dlsym(RTLD_NEXT, __func__);
  return construct(name, members, member_count, directives, count, results, result_count);
}

int PMIx_Group_destruct(const char* name, const void* directives, size_t count) {
  (void)name, (void)directives, (void)count;
  puts("PMIx: WRONG: a group is destructed");
  return 0;
}
