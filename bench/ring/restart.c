/* The ring as a plain MPI program, which the launcher restarts from its last checkpoint. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pset.h>
#include <stdio.h>

#include "ring.h"

enum { kPatienceMs = 10000 };

typedef void (*FenceCallback)(int status, void* data);

static struct Ring ring;
static FenceCallback after_fence;

static void end_fence(int status, void* data) {
  ring.fence_ended = wall_time();
  after_fence(status, data);
}

/* Open MPI calls this in place of libpmix's. Its first fence carries the addresses, and timing it
 * tells the launcher's part of MPI_Init from Open MPI's own. */
int PMIx_Fence_nb(const void* procs, size_t nprocs, const void* info, size_t ninfo,
                  FenceCallback cbfunc, void* cbdata) {
  __typeof__(PMIx_Fence_nb)* fence = NULL;
  *(void**)&fence = dlsym(RTLD_NEXT, "PMIx_Fence_nb");
  if (after_fence == NULL && cbfunc != NULL) {
    ring.fence_began = wall_time();
    after_fence = cbfunc;
    cbfunc = end_fence;
  }
  return fence(procs, nprocs, info, ninfo, cbfunc, cbdata);
}

/* A commit that fails costs only a longer way back. */
static void save_state(uint64_t version, int64_t state) {
  static pset_process* observer;
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  if (observer == NULL && pset_attach(&options, kPatienceMs, &observer) != PSET_OK) return;
  pset_commit(observer, world_name(), version, state, kPatienceMs, NULL);
}

int main(int argc, char** argv) {
  ring = ring_from(argc, argv);
  ring.save = save_state;
  pset_result world;
  if (pset_world(&world) != PSET_OK) {
    fprintf(stderr, "%s\n", pset_error_message());
    return 1;
  }
  if (pset_set_committed(world.set) != PSET_NO_VALUE) ring.state = pset_set_committed(world.set);
  MPI_Init(NULL, NULL);
  run_ring(&ring, MPI_COMM_WORLD, pset_set_version(world.set)); /* MPI's errors are fatal here */
  pset_result_clear(&world);
  return MPI_Finalize();
}
