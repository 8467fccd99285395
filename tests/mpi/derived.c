/* Sums long arrays, only on communicators that it has derived from the library's. Each version of
 * `coupled` takes the next way to derive them. It runs until the job is ended.
 *
 *   derived keep     derives once for each version
 *   derived churn    derives and frees at every step, so that faults strike inside those calls
 *   derived idups    the same, always with several MPI_Comm_idup open at once
 *   derived split    does nothing but derive and free, with MPI_Comm_split_type
 *   derived inter    the same, with MPI_Intercomm_create
 *   derived isend    the same, with MPI_Comm_dup and one long MPI_Isend on each copy */
#include <pset_mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kLongMessage = 8192, kAtOnce = 4 };
enum Comm { kCoupled, kOcean, kAtmosphere, kLink, kComms };
enum Way {
  kCart,
  kDup,
  kSplit,
  kCreateGroup,
  kIntercomm,
  kMerge,
  kIdup,
  kGrandchild,
  kWays,
  kSplitType
};

static int derive(enum Way way, const MPI_Comm* comms, MPI_Comm* made) {
  const MPI_Comm all = comms[kCoupled];
  const bool in_ocean = comms[kOcean] != MPI_COMM_NULL;
  int size = 0;
  int rank = 0;
  MPI_Comm_size(all, &size);
  MPI_Comm_rank(all, &rank);
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm child = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  int error = MPI_SUCCESS;
  switch (way) {
    case kCart:
      return MPI_Cart_create(all, 1, &size, (int[]){1}, 0, made);
    case kDup:
      return MPI_Comm_dup(all, made);
    case kSplit: /* one rank stays outside */
      return MPI_Comm_split(all, rank == size - 1 ? MPI_UNDEFINED : 0, -rank, made);
    case kCreateGroup:
      MPI_Comm_group(all, &group);
      error = MPI_Comm_create_group(all, group, 0, made);
      MPI_Group_free(&group);
      return error;
    case kIntercomm:
      return MPI_Intercomm_create(comms[in_ocean ? kOcean : kAtmosphere], 0, all, in_ocean ? 4 : 0,
                                  0, made);
    case kMerge:
      return MPI_Intercomm_merge(comms[kLink], in_ocean, made);
    case kSplitType: /* keys that differ make it use the new one at once */
      return MPI_Comm_split_type(all, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, made);
    case kIdup:
      error = MPI_Comm_idup(all, made, &request);
      return error != MPI_SUCCESS ? error : MPI_Wait(&request, MPI_STATUS_IGNORE);
    default:
      error = MPI_Comm_split_type(all, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &child);
      if (error != MPI_SUCCESS) return error;
      error = MPI_Comm_dup(child, made);
      MPI_Comm_free(&child);
      return error;
  }
}

/* Each step has its own summand, so a message from another step gives a wrong sum. */
static int sum(MPI_Comm comm, int summand) {
  static int given[kLongMessage];
  static int sums[kLongMessage];
  if (comm == MPI_COMM_NULL) return MPI_SUCCESS;
  for (int i = 0; i < kLongMessage; ++i) given[i] = summand;
  const int error = MPI_Allreduce(given, sums, kLongMessage, MPI_INT, MPI_SUM, comm);
  if (error != MPI_SUCCESS) return error;
  int has_two_sides = 0;
  int givers = 0;
  MPI_Comm_test_inter(comm, &has_two_sides);
  (has_two_sides ? MPI_Comm_remote_size : MPI_Comm_size)(comm, &givers);
  for (int i = 0; i < kLongMessage; ++i) {
    if (sums[i] == givers * summand) continue;
    printf("WRONG SUM %d for %d times %d\n", sums[i], givers, summand);
    exit(1);
  }
  return MPI_SUCCESS;
}

static int pass_on(MPI_Comm comm) {
  static int cells[2][3 * kLongMessage];
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Request two[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  const int error =
      MPI_Irecv(cells[0], sizeof cells[0], MPI_BYTE, (rank + 5) % 6, 0, comm, &two[0]) ||
      MPI_Isend(cells[1], sizeof cells[1], MPI_BYTE, (rank + 1) % 6, 0, comm, &two[1]);
  return MPI_Waitall(2, two, MPI_STATUSES_IGNORE) || error;
}

/* Each waits for its turn behind the one before. */
static int derive_at_once(const MPI_Comm* parents, MPI_Comm* made) {
  MPI_Comm copies[kAtOnce];
  MPI_Request requests[kAtOnce];
  int error = MPI_SUCCESS;
  for (int i = 0; i < kAtOnce; ++i) {
    requests[i] = MPI_REQUEST_NULL;
    if (!error) error = MPI_Comm_idup(parents[i], &copies[i], &requests[i]);
  }
  if (MPI_Waitall(kAtOnce, requests, MPI_STATUSES_IGNORE) != MPI_SUCCESS || error) return 1;
  for (int i = 1; i < kAtOnce; ++i) MPI_Comm_free(&copies[i]);
  *made = copies[0];
  return MPI_SUCCESS;
}

static void run(pset_process* me, const pset_set* set, const MPI_Comm* comms, const char* mode) {
  const bool churn = strcmp(mode, "keep") != 0;
  const bool at_once = strcmp(mode, "idups") == 0;
  const bool only_derives = strcmp(mode, "split") == 0 || strcmp(mode, "inter") == 0;
  const bool sends = strcmp(mode, "isend") == 0;
  MPI_Comm parents[kAtOnce];
  for (int i = 0; at_once && i < kAtOnce; ++i) {
    if (MPI_Comm_dup(comms[kCoupled], &parents[i]) != MPI_SUCCESS) return;
  }
  const int version = (int)pset_set_version(set);
  MPI_Comm made = MPI_COMM_NULL;
  int world_rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  for (int step = 0;; ++step) {
    if (churn || step == 0) {
      enum Way way = (version - 1) % kWays;
      if (strcmp(mode, "split") == 0) way = kSplitType;
      if (strcmp(mode, "inter") == 0) way = kIntercomm;
      if (sends) way = kDup;
      if (at_once ? derive_at_once(parents, &made) : derive(way, comms, &made)) return;
    }
    const bool outside = made == MPI_COMM_NULL;
    int error = sends ? pass_on(made) : MPI_SUCCESS;
    if (!sends && (!only_derives || step <= 1)) error = sum(made, version * 1000 + step % 1000);
    if (!outside && (churn || error != MPI_SUCCESS)) MPI_Comm_free(&made);
    if (error != MPI_SUCCESS || (outside && !churn && step > 1)) return;
    if (step == 1) {
      printf("rank %d: holds %d in coupled@%d\n", world_rank, (int)pset_set_rank(set, pset_id(me)),
             version);
    }
  }
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  const char* const names[kComms] = {"coupled", "ocean", "atmosphere", "ocean:atmosphere"};
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, kComms, &mpi) != PSET_OK) {
    return 1;
  }
  MPI_Comm comms[kComms];
  pset_result met;
  while (pset_mpi_rebuild(mpi, 0, PSET_FOREVER, comms, &met) == PSET_OK) {
    run(me, met.set, comms, argv[1]);
    while (pset_check(me, met.set) == PSET_STATE_UNCHANGED) usleep(1000);
    pset_result_clear(&met);
  }
  pset_mpi_close(mpi);
  pset_detach(me);
  return 0;
}
