/* For LD_PRELOAD. A thread that has found a connection broken pauses before its next locks. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

static _Thread_local int pauses_left;

/* Open MPI calls this as it begins to close a connection. */
void opal_progress_event_users_decrement(void) {
  void (*decrement)(void) = NULL;
  *(void**)&decrement = dlsym(RTLD_NEXT, __func__);
  decrement();
  pauses_left = 50;
}

int pthread_mutex_lock(pthread_mutex_t* mutex) {
  static int (*lock)(pthread_mutex_t*);
  if (!lock) *(void**)&lock = dlsym(RTLD_NEXT, __func__);
  if (pauses_left > 0) {
    --pauses_left;
    usleep(10000);
  }
  return lock(mutex);
}
