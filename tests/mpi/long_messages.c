/* Trades long messages in one call after another, on each kind of communicator, until the job is
 * ended. It prints WRONG if a call succeeds with other data than was sent, or if a buffer changes
 * after its call has failed. It has small.toml's layout, or wide.toml's.
 *
 * Each version of `coupled` takes the next call, so one fault a version tries them all. The
 * argument is the number of the first. With a second, `all`, `some` or `any`, every version has
 * requests and waits for them in that way. */
#include <pset_mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#ifndef MEMBERS
#define MEMBERS 6
#endif

enum { kMembers = MEMBERS, kBlock = 1 << 17, kCells = kMembers * kBlock, kWiped = -7 };
enum Comm { kCoupled, kLink, kComms, kDerived = kComms, kDerivedLink, kKinds };
enum Call {
  kAlltoallv,
  kBcast,
  kGatherv,
  kAllgather,
  kAllreduce,
  kIallreduce,
  kScatter,
  kAlltoall,
  kWaitall,
  kAnySource,
  kSendrecv,
  kInPlace,
  kShortAllgatherv,
  kReduceScatter,
  kScan,
  kCalls
};

/* Versions take turns with two pairs of buffers, so a failed call's lie idle during the next. */
static int buffers[2][2][kCells];
static const char* way_to_wait = NULL;

struct Step {
  MPI_Comm comm;
  bool has_two_sides;
  bool in_ocean;
  int rank;
  int size;
  int peers; /* the size of the other side, if there is one */
  int number;
  int* sent;
  int* got;
};

static int cell(const struct Step* step, int sender, int index) {
  return step->number * 1000 + sender * 100 + index % 97;
}

static int sum_of(const struct Step* step, int first_sender, int senders, int index) {
  int sum = 0;
  for (int i = 0; i < senders; ++i) sum += cell(step, first_sender + i, index);
  return sum;
}

static void expect_cell(int got, int right) {
  if (got == right) return;
  printf("WRONG: a call succeeded with %d in place of %d\n", got, right);
  exit(1);
}

static void expect(const struct Step* step, int block, int first_sender, int senders, int from) {
  for (int i = 0; i < kBlock; ++i) {
    expect_cell(step->got[block * kBlock + i],
                sum_of(step, first_sender, senders, from * kBlock + i));
  }
}

static int with_root(const struct Step* step, enum Call call, const int* counts,
                     const int* starts) {
  const int root = step->number % 2;
  const bool root_is_near = !step->has_two_sides || step->in_ocean == (step->number % 4 < 2);
  const bool is_root = root_is_near && step->rank == root;
  const bool is_leaf = !step->has_two_sides || !root_is_near;
  const int named = is_leaf ? root : is_root ? MPI_ROOT : MPI_PROC_NULL;
  int error = MPI_SUCCESS;
  if (call == kBcast) {
    error = MPI_Bcast(is_root ? step->sent : step->got, kBlock, MPI_INT, named, step->comm);
    if (!error && is_leaf && !is_root) expect(step, 0, root, 1, 0);
  } else if (call == kScatter) {
    error = MPI_Scatter(step->sent, kBlock, MPI_INT, step->got, kBlock, MPI_INT, named, step->comm);
    if (!error && is_leaf) expect(step, 0, root, 1, step->rank);
  } else {
    error = MPI_Gatherv(step->sent, kBlock, MPI_INT, step->got, counts, starts, MPI_INT, named,
                        step->comm);
    for (int i = 0; !error && is_root && i < step->peers; ++i) expect(step, i, i, 1, 0);
  }
  return error;
}

static bool way_is(const char* way) { return way_to_wait && strcmp(way_to_wait, way) == 0; }

static int wait_for_all(int count, MPI_Request* requests) {
  if (!way_to_wait || way_is("all")) return MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
  int error = MPI_SUCCESS;
  int which[2 * kMembers];
  for (int done = 0; !error && done != MPI_UNDEFINED;) {
    error = way_is("some") ? MPI_Waitsome(count, requests, &done, which, MPI_STATUSES_IGNORE)
                           : MPI_Waitany(count, requests, &done, MPI_STATUS_IGNORE);
  }
  return error;
}

static int with_requests(const struct Step* step, bool from_any) {
  MPI_Request requests[2 * kMembers];
  int count = 0;
  int error = MPI_SUCCESS;
  for (int i = 0; i < step->peers && !error; ++i) {
    error = MPI_Irecv(step->got + i * kBlock, kBlock, MPI_INT, from_any ? MPI_ANY_SOURCE : i, i,
                      step->comm, &requests[count]);
    if (!error) {
      error = MPI_Isend(step->sent + i * kBlock, kBlock, MPI_INT, i, step->rank, step->comm,
                        &requests[++count]);
    }
    if (!error) ++count;
  }
  const bool is_whole = !error && way_is("all"); /* one MPI_Waitall must do */
  if (!error) error = wait_for_all(count, requests);
  for (int i = 0; error && !is_whole && i < count; ++i) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
  return error;
}

static int in_a_ring(const struct Step* step) {
  const int left = (step->rank + step->size - 1) % step->size;
  const int error =
      MPI_Sendrecv(step->sent, kBlock, MPI_INT, (step->rank + 1) % step->size, 0, step->got, kBlock,
                   MPI_INT, left, 0, step->comm, MPI_STATUS_IGNORE);
  if (!error) expect(step, 0, left, 1, 0);
  return error;
}

static int trade(const struct Step* step, enum Call call) {
  int counts[kMembers];
  int starts[kMembers];
  for (int i = 0; i < kMembers; ++i) counts[i] = kBlock, starts[i] = i * kBlock;
  for (int i = 0; i < kCells; ++i) step->sent[i] = cell(step, step->rank, i);
  MPI_Request request = MPI_REQUEST_NULL;
  int error = MPI_SUCCESS;
  switch (call) {
    case kBcast:
    case kGatherv:
    case kScatter:
      return with_root(step, call, counts, starts);
    case kAllreduce:
    case kIallreduce:
      error = call == kAllreduce
                  ? MPI_Allreduce(step->sent, step->got, kBlock, MPI_INT, MPI_SUM, step->comm)
                  : MPI_Iallreduce(step->sent, step->got, kBlock, MPI_INT, MPI_SUM, step->comm,
                                   &request);
      if (!error) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
      if (!error) expect(step, 0, 0, step->peers, 0);
      return error;
    case kShortAllgatherv: /* a gather, and a broadcast of what that left */
      for (int i = 0; i < kMembers; ++i) counts[i] = 1, starts[i] = i;
      error =
          MPI_Allgatherv(step->sent, 1, MPI_INT, step->got, counts, starts, MPI_INT, step->comm);
      for (int i = 0; !error && i < step->peers; ++i) expect_cell(step->got[i], cell(step, i, 0));
      return error;
    case kReduceScatter:
      for (int i = 0; i < kMembers; ++i) counts[i] = step->has_two_sides ? step->peers : 1;
      error = MPI_Reduce_scatter(step->sent, step->got, counts, MPI_INT, MPI_SUM, step->comm);
      if (!error) expect_cell(step->got[0], sum_of(step, 0, step->peers, step->rank * counts[0]));
      return error;
    case kScan:
      error = MPI_Scan(step->sent, step->got, kBlock, MPI_INT, MPI_SUM, step->comm);
      if (!error) expect(step, 0, 0, step->rank + 1, 0);
      return error;
    case kInPlace:
      memcpy(step->got, step->sent, kCells * sizeof(int));
      error = MPI_Alltoall(MPI_IN_PLACE, kBlock, MPI_INT, step->got, kBlock, MPI_INT, step->comm);
      break;
    case kAllgather:
      error = MPI_Allgather(step->sent, kBlock, MPI_INT, step->got, kBlock, MPI_INT, step->comm);
      break;
    case kAlltoall:
      error = MPI_Alltoall(step->sent, kBlock, MPI_INT, step->got, kBlock, MPI_INT, step->comm);
      break;
    case kAlltoallv:
      error = MPI_Alltoallv(step->sent, counts, starts, MPI_INT, step->got, counts, starts, MPI_INT,
                            step->comm);
      break;
    default:
      if (call == kSendrecv && !step->has_two_sides) return in_a_ring(step);
      error = with_requests(step, call == kAnySource);
  }
  for (int i = 0; !error && i < step->peers; ++i) {
    expect(step, i, i, 1, call == kAllgather ? 0 : step->rank);
  }
  return error;
}

static void expect_untouched(int (*idle)[kCells]) {
  for (int i = 0; i < kCells; ++i) {
    if (idle[0][i] == kWiped && idle[1][i] == kWiped) continue;
    printf("WRONG: a buffer was written after its call had failed\n");
    exit(1);
  }
}

static void wipe(int (*used)[kCells]) {
  for (int i = 0; i < kCells; ++i) used[0][i] = used[1][i] = kWiped;
}

static void run(const MPI_Comm* comms, int version, int turn, int (*used)[kCells],
                int (*idle)[kCells]) {
  const enum Call call = way_to_wait ? kWaitall + turn % 2 : turn % kCalls;
  enum Comm kind = turn % kKinds; /* kKinds and kCalls have no common factor */
  if (call == kInPlace || call == kScan) kind -= kind % kComms; /* these need one side */
  struct Step step = {.comm = comms[kind % kComms], .sent = used[0], .got = used[1]};
  if (kind >= kComms && MPI_Comm_dup(comms[kind - kComms], &step.comm) != MPI_SUCCESS) return;
  int world_rank = 0;
  int place = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_rank(comms[kCoupled], &place);
  MPI_Comm_rank(step.comm, &step.rank);
  MPI_Comm_size(step.comm, &step.size);
  step.in_ocean = place < kMembers - 2;
  step.has_two_sides = kind % kComms == kLink;
  step.peers = step.has_two_sides ? kMembers - step.size : step.size;
  for (int count = 0;; ++count) {
    step.number = version * 1000 + count % 1000;
    if (trade(&step, call) != MPI_SUCCESS) return;
    if (count != 1) continue;
    expect_untouched(idle);
    printf("rank %d: holds %d in coupled@%d\n", world_rank, place, version);
  }
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  way_to_wait = argv[2];
  setvbuf(stdout, NULL, _IOLBF, 0);
  const char* const names[kComms] = {"coupled", "ocean:atmosphere"};
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, kComms, &mpi) != PSET_OK) {
    return 1;
  }
  wipe(buffers[1]);
  MPI_Comm comms[kComms];
  pset_result met;
  for (int pair = 0; pset_mpi_rebuild(mpi, 0, PSET_FOREVER, comms, &met) == PSET_OK; pair ^= 1) {
    const int version = (int)pset_set_version(met.set);
    run(comms, version, atoi(argv[1]) + version - 1, buffers[pair], buffers[pair ^ 1]);
    wipe(buffers[pair]);
    while (pset_check(me, met.set) == PSET_STATE_UNCHANGED) usleep(1000);
    pset_result_clear(&met);
  }
  pset_mpi_close(mpi);
  pset_detach(me);
  return 0;
}
