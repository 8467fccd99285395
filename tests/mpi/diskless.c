/* The program of in-place-trials. It has no disk: each rank keeps two checkpoints of its own and
 * two of its buddy's, who is half a world away. So it goes on only if survivors keep their memory.
 *
 * At every step it checks each word of its state and of each message, and at every checkpoint the
 * buffers of calls that have failed, to which nothing may write. SIGWINCH breaks a connection. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <pset_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define TRY(call) \
  if ((call) != MPI_SUCCESS) return MPI_ERR_OTHER

enum { kAll, kOcean, kAir, kBoth, kComms };
enum { kCells = 1 << 16, kHalo = 1 << 15, kInboxes = 4, kPoison = 0x5a, kInterval = 3 };
enum { kMostRanks = 256, kMostDescriptors = 1024 };

struct Copy {
  long step;     /* 0 if it is empty */
  unsigned salt; /* random, so that checkpoints of two versions differ */
  unsigned cells[kCells];
};
struct Inbox {
  unsigned halo[kHalo];
  struct Copy copy;
};

static struct Copy state, own[2], buddys[2];
static struct Inbox inboxes[kInboxes], *inbox;
static unsigned outbox[kHalo];
static int rank, size, buddy;
static unsigned long long version;
static double met_at;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

/* The library calls this before it makes the communicators. */
pset_status pset_rebuild(pset_process* process, const char* name, int64_t value,
                         uint64_t newer_than, int64_t timeout_ms, pset_result* result) {
  __typeof__(pset_rebuild)* const rebuild = dlsym(RTLD_NEXT, __func__);
  const pset_status status = rebuild(process, name, value, newer_than, timeout_ms, result);
  met_at = now();
  return status;
}

static void expect(int holds, const char* otherwise) {
  if (holds) return;
  printf("WRONG: %s, at rank %d of version %llu\n", otherwise, rank, version);
  exit(3);
}

static unsigned mix(unsigned who, unsigned cell, unsigned step) {
  return (who * 2654435761U + cell) * 40503U + step * (2 * cell + 1);
}

static void check_copy(const struct Copy* copy, int who) {
  unsigned wrong = 0;
  for (int i = 0; i < kCells; ++i) wrong |= copy->cells[i] ^ (mix(who, i, copy->step) + copy->salt);
  expect(!wrong, "a wrong state");
}

static void check_poison(void) {
  for (const struct Inbox* old = inboxes; old < inboxes + kInboxes; ++old) {
    const char* bytes = (const char*)old;
    expect(old == inbox || (*bytes == kPoison && memcmp(bytes, bytes + 1, sizeof *old - 1) == 0),
           "a late write");
  }
}

static int shelf_of(long step) { return (int)(step / kInterval % 2); }

/* The newest step that exists for every rank. */
static long newest_whole(long held[][4]) {
  long newest = 0;
  for (int i = 0; i < 4 * size; ++i) {
    const long step = held[i / 4][i % 4];
    int is_whole = step > newest;
    for (int r = 0; r < size && is_whole; ++r) {
      is_whole = held[r][shelf_of(step)] == step ||
                 held[(r + size / 2) % size][2 + shelf_of(step)] == step;
    }
    if (is_whole) newest = step;
  }
  return newest;
}

static int trade(MPI_Comm all, const struct Copy* give, struct Copy* take) {
  TRY(MPI_Sendrecv(give ? give : &state, sizeof state, MPI_BYTE, give ? buddy : MPI_PROC_NULL, 0,
                   &inbox->copy, sizeof state, MPI_BYTE, take ? buddy : MPI_PROC_NULL, 0, all,
                   MPI_STATUS_IGNORE));
  if (take) *take = inbox->copy;
  return MPI_SUCCESS;
}

static int restore(MPI_Comm all, long held[][4]) {
  const long step = newest_whole(held);
  const int shelf = shelf_of(step);
  own[!shelf].step = buddys[!shelf].step = 0;
  if (step == 0) {
    state.step = own[shelf].step = buddys[shelf].step = state.salt = 0;
    for (int i = 0; i < kCells; ++i) state.cells[i] = mix(rank, i, 0);
    return MPI_SUCCESS;
  }
  TRY(trade(all, held[buddy][shelf] != step ? &buddys[shelf] : NULL,
            own[shelf].step != step ? &own[shelf] : NULL));
  TRY(trade(all, held[buddy][2 + shelf] != step ? &own[shelf] : NULL,
            buddys[shelf].step != step ? &buddys[shelf] : NULL));
  state = own[shelf];
  return MPI_SUCCESS;
}

/* A long message round a ring, and a long sum over that communicator or its other side. */
static int exchange(MPI_Comm comm) {
  if (comm == MPI_COMM_NULL) return MPI_SUCCESS;
  const unsigned turn = state.step + version;
  int place = 0;
  int peers = 0;
  int has_two_sides = 0;
  unsigned wrong = 0;
  MPI_Comm_rank(comm, &place);
  MPI_Comm_test_inter(comm, &has_two_sides);
  (has_two_sides ? MPI_Comm_remote_size : MPI_Comm_size)(comm, &peers);
  for (int i = 0; i < kHalo; ++i) outbox[i] = mix(place, i, turn);
  if (!has_two_sides) {
    const int left = (place + peers - 1) % peers;
    TRY(MPI_Sendrecv(outbox, kHalo, MPI_UNSIGNED, (place + 1) % peers, 0, inbox->halo, kHalo,
                     MPI_UNSIGNED, left, 0, comm, MPI_STATUS_IGNORE));
    for (int i = 0; i < kHalo; ++i) wrong |= inbox->halo[i] ^ mix(left, i, turn);
  }
  TRY(MPI_Allreduce(outbox, inbox->halo, kHalo, MPI_UNSIGNED, MPI_SUM, comm));
  for (int i = 0; i < kHalo; ++i) {
    unsigned sum = 0;
    for (int peer = 0; peer < peers; ++peer) sum += mix(peer, i, turn);
    wrong |= inbox->halo[i] ^ sum;
  }
  expect(!wrong, "a wrong message");
  return MPI_SUCCESS;
}

static int advance(MPI_Comm all) {
  unsigned salts[2] = {random(), state.salt};
  TRY(MPI_Allreduce(MPI_IN_PLACE, salts, 2, MPI_UNSIGNED, MPI_SUM, all));
  expect(salts[1] == state.salt * size, "mixed checkpoints");
  for (int i = 0; i < kCells; ++i) state.cells[i] += 2 * i + 1 + salts[0];
  state.salt += salts[0];
  ++state.step;
  pset_progress();
  check_copy(&state, rank);
  if (state.step % kInterval != 0) return MPI_SUCCESS;
  own[shelf_of(state.step)] = state;
  TRY(trade(all, &state, &buddys[shelf_of(state.step)]));
  check_copy(&buddys[shelf_of(state.step)], buddy);
  check_poison();
  return MPI_SUCCESS;
}

/* Until the first error. */
static int run(const MPI_Comm* comms, uint32_t id) {
  MPI_Comm_rank(comms[kAll], &rank);
  MPI_Comm_size(comms[kAll], &size);
  buddy = (rank + size / 2) % size;
  const long mine[4] = {own[0].step, own[1].step, buddys[0].step, buddys[1].step};
  long held[kMostRanks][4];
  TRY(MPI_Allgather(mine, 4, MPI_LONG, held, 4, MPI_LONG, comms[kAll]));
  const double first = now();
  TRY(restore(comms[kAll], held));
  const long from = state.step;

  MPI_Comm node = MPI_COMM_NULL;
  MPI_Comm odd = MPI_COMM_NULL;
  MPI_Comm both = MPI_COMM_NULL;
  TRY(MPI_Comm_split_type(comms[kAll], MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node));
  TRY(MPI_Comm_split(comms[kAll], rank % 2, 0, &odd));
  TRY(comms[kBoth] == MPI_COMM_NULL ? MPI_SUCCESS : MPI_Comm_dup(comms[kBoth], &both));
  int neighbours = 0;
  MPI_Comm_size(node, &neighbours);
  const MPI_Comm turns[kInterval][2] = {
      {comms[kOcean], comms[kAir]}, {odd, comms[kBoth]}, {node, both}};
  for (;;) {
    for (int i = 0; i < 2; ++i) TRY(exchange(turns[state.step % kInterval][i]));
    TRY(advance(comms[kAll]));
    if (state.step != from + 2L * kInterval) continue;
    printf("version %llu: place %d is process %u, rank %s, one of %d, from step %ld at %f %f\n",
           version, rank, id, getenv("PSET_WORLD_RANK"), neighbours, from, met_at, first);
    if (!getenv("TRADE_ONCE_MUTED")) continue;
    while (access("muted", F_OK) != 0) pset_progress(), usleep(10000);
    TRY(trade(comms[kAll], &state, &buddys[shelf_of(state.step)]));
  }
}

static void break_a_connection(int signal_number) {
  (void)signal_number;
  for (int socket = kMostDescriptors; socket > STDERR_FILENO; --socket) {
    struct sockaddr_in peer = {0};
    socklen_t length = sizeof peer;
    if (getpeername(socket, (struct sockaddr*)&peer, &length) == 0 && peer.sin_family == AF_INET &&
        peer.sin_addr.s_addr != htonl(INADDR_LOOPBACK) && shutdown(socket, SHUT_RDWR) == 0) {
      return;
    }
  }
}

int main(void) {
  const char* const names[kComms] = {"coupled", "ocean", "atmosphere", "ocean:atmosphere"};
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, kComms, &mpi) != PSET_OK) {
    return 1;
  }
  signal(SIGWINCH, break_a_connection);
  srandom(pset_id(me));
  memset(inboxes, kPoison, sizeof inboxes);
  for (int turn = 0;;) {
    MPI_Comm comms[kComms];
    pset_result met;
    const long saved = state.step - state.step % kInterval;
    const pset_status status =
        pset_mpi_rebuild(mpi, saved > 0 ? saved : PSET_NO_VALUE, PSET_FOREVER, comms, &met);
    if (status == PSET_NO_QUORUM || status == PSET_UNKNOWN) continue;
    if (status == PSET_EVICTED || status == PSET_ENDED) return 0;
    expect(status == PSET_OK, pset_mpi_error_message());
    version = pset_set_version(met.set);
    inbox = &inboxes[turn++ % kInboxes];
    run(comms, pset_id(me));
    memset(inbox, kPoison, sizeof *inbox);
    pset_result_clear(&met);
  }
}
