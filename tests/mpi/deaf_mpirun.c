/* Preloaded into a rank, this loses its requests to mpirun, as a frozen node's daemon would. */
#include <stddef.h>

int PMIx_Job_control(const void* targets, size_t target_count, const void* directives,
                     size_t directive_count, void** results, size_t* result_count) {
  (void)targets, (void)target_count, (void)directives, (void)directive_count;
  *results = NULL;
  *result_count = 0;
  return 0;
}
