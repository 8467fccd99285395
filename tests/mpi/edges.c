/* For test_mpi_edges.py. Each play, which the argument names, ends with every rank saying "done".
 */
#define _GNU_SOURCE
#include <aio.h>
#include <dlfcn.h>
#include <errno.h>
#include <pset_mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

/* It needs mpi.h first. */
#include <mpi-ext.h>

#include "plays.h"

/* Rank 1 has seen a fault first, and so declines rank 0's long message. */
static void decline(void) {
  int found = 0;
  while (!found) MPI_Iprobe(0, 0, comms[0], &found, MPI_STATUS_IGNORE);
  MPIX_Comm_revoke(comms[0]);
}

static void sendrecv_at_edge(int replaces) {
  if (rank == 1) decline();
  if (rank != 0) return;
  expect(replaces ? MPI_Sendrecv_replace(cells, CELLS, MPI_INT, 1, 0, MPI_PROC_NULL, 0, comms[0],
                                         MPI_STATUS_IGNORE)
                  : MPI_Sendrecv(cells, CELLS, MPI_INT, 1, 0, NULL, 0, MPI_INT, MPI_PROC_NULL, 0,
                                 comms[0], MPI_STATUS_IGNORE),
         "a declined send succeeded");
}

/* Rank 4's message comes once rank 0's call has failed. */
static void sendrecv_with_late_message(void) {
  const int late = 7;
  if (rank == 1) decline();
  if (rank == 4) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, comms[1], MPI_STATUS_IGNORE);
    MPI_Send(&late, 1, MPI_INT, 0, 0, comms[0]);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, comms[1]);
  }
  if (rank != 0) return;
  expect(MPI_Sendrecv_replace(cells, CELLS, MPI_INT, 1, 0, 4, 0, comms[0], MPI_STATUS_IGNORE),
         "a declined send succeeded");
  MPI_Sendrecv(NULL, 0, MPI_INT, 0, 0, NULL, 0, MPI_INT, 0, 0, comms[1], MPI_STATUS_IGNORE);
  expect(cells[0] != late, "a failed call wrote to its buffer later");
}

static atomic_int is_over;

static void* poll_mpi(void* nothing) {
  for (int found = 0; !is_over;) MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
  return nothing;
}

/* Another thread takes in the first messages of communicators that this rank has yet to make. */
static void early_messages(void) {
  pthread_t poller = 0;
  pthread_create(&poller, NULL, poll_mpi, NULL);
  for (uint64_t version = 2; version < 60; ++version)
    expect(rebuild() == version, "a creation was given up");
  is_over = 1;
  pthread_join(poller, NULL);
}

/* The ranks poll for different times between two MPI_Comm_idup and the next collective. */
static void polls_beside_idups(MPI_Comm parent, int others) {
  for (int turn = 1; turn <= 30; ++turn) {
    MPI_Comm copies[2];
    MPI_Request requests[3];
    int sums[3] = {0};
    for (int copy = 0, found = 0; copy < 2; ++copy) {
      MPI_Comm_idup(parent, &copies[copy], &requests[copy]);
      for (int polls = (rank + turn) % RANKS * 3; polls > 0; --polls)
        MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
    }
    MPI_Iallreduce(&turn, &sums[2], 1, MPI_INT, MPI_SUM, parent, &requests[2]);
    expect(MPI_Wait(&requests[2], MPI_STATUS_IGNORE) == MPI_SUCCESS && sums[2] == others * turn,
           "a wrong sum");
    expect(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS, "an idup failed");
    for (int copy = 0; copy < 2; ++copy) {
      MPI_Allreduce(&turn, &sums[copy], 1, MPI_INT, MPI_SUM, copies[copy]);
      expect(sums[copy] == others * turn, "a wrong sum on a copy");
    }
  }
}

enum { WAYS_TO_WRITE = 4 };

static int write_part(MPI_File file, int way, MPI_Status* status) {
  const MPI_Offset at = (way * RANKS + rank) * (MPI_Offset)sizeof rank;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_File_seek(file, at, MPI_SEEK_SET);
  if (way == 0) return MPI_File_write_at_all(file, at, &rank, 1, MPI_INT, status);
  if (way == 1) return MPI_File_write_all(file, &rank, 1, MPI_INT, status);
  if (way == 2)
    return MPI_File_iwrite_all(file, &rank, 1, MPI_INT, &request) || MPI_Wait(&request, status);
  return MPI_File_write_at_all_begin(file, at, &rank, 1, MPI_INT) ||
         MPI_File_write_at_all_end(file, &rank, status);
}

/* Each way of writing is used once by all, and once without rank 0, which asks for a new version.
 */
static void file_with_hole(void) {
  for (int way = 0; way < WAYS_TO_WRITE; ++way) {
    MPI_File file = MPI_FILE_NULL;
    MPI_Status status;
    int count = 0;
    MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    expect(
        !write_part(file, way, &status) && !MPI_Get_count(&status, MPI_INT, &count) && count == 1,
        "a write failed");
    MPI_File_read_at(file, (MPI_Offset)sizeof rank * way * RANKS, cells, RANKS, MPI_INT, &status);
    for (int other = 0; other < RANKS; ++other) expect(cells[other] == other, "a part is missing");
    pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
    if (rank != 0)
      expect(write_part(file, way, &status), "a write succeeded without rank 0's part");
    rebuild();
  }
}

/* The last rank has room for only half of its part. */
static void file_without_room(void) {
  signal(SIGXFSZ, SIG_IGN);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  for (int way = 0; way < WAYS_TO_WRITE; ++way) {
    const struct rlimit room = {sizeof rank * (way + 1) * RANKS - 2, RLIM_INFINITY};
    if (rank == RANKS - 1) setrlimit(RLIMIT_FSIZE, &room);
    MPI_Status status;
    expect(write_part(file, way, &status), "a write succeeded in part");
  }
  for (int half = 0; half < 2 && rank == RANKS - 1; ++half) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iwrite_at(file, (MPI_Offset)sizeof rank * (WAYS_TO_WRITE * RANKS - half), &rank, 1,
                       MPI_INT, &request);
    expect(MPI_Wait(&request, MPI_STATUS_IGNORE), "a nonblocking write succeeded without room");
  }
  expect(!MPI_File_close(&file), "a close failed");
}

static int writes_until_refusal = -1;

/* Stands in front of the C library's, which fails so if it lacks memory or threads. */
int aio_write(struct aiocb* aiocbp) {
  int (*begin)(struct aiocb*) = NULL;
  *(void**)&begin = dlsym(RTLD_NEXT, "aio_write");
  if (writes_until_refusal-- != 0) return begin(aiocbp);
  errno = EAGAIN;
  return -1;
}

/* The file has room for half of each write. Open MPI may then be refused its try at the rest. */
static void own_file_in_want(int lacks_resources) {
  signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){1002, RLIM_INFINITY});
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  char name[16];
  snprintf(name, sizeof name, "data.%d", rank);
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
#define EXPECT_CUT(call)                                                       \
  (MPI_File_set_view(file, 1000, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL), \
   writes_until_refusal = lacks_resources ? 1 : -1, EXPECT_TO(1, call))
  EXPECT_CUT(AND_WAIT(MPI_File_iwrite_all(file, &rank, 1, MPI_INT, &request)));
  EXPECT_CUT(AND_WAIT(MPI_File_iwrite_at_all(file, 0, &rank, 1, MPI_INT, &request)));
  EXPECT_CUT(AND_WAIT(MPI_File_iwrite(file, &rank, 1, MPI_INT, &request)));
  EXPECT_CUT(AND_WAIT(MPI_File_iwrite_at(file, 0, &rank, 1, MPI_INT, &request)));
  EXPECT_CUT(AND_WAIT(MPI_File_iwrite_shared(file, &rank, 1, MPI_INT, &request)));
  EXPECT_CUT(MPI_File_write_shared(file, &rank, 1, MPI_INT, &status));
  EXPECT_CUT(MPI_File_write_ordered(file, &rank, 1, MPI_INT, &status));
  EXPECT_CUT(MPI_File_write_all(file, &rank, 1, MPI_INT, &status));
  EXPECT_CUT(MPI_File_write_all_begin(file, &rank, 1, MPI_INT) ||
             MPI_File_write_all_end(file, &rank, &status));
  EXPECT_CUT(MPI_File_write_at_all_begin(file, 0, &rank, 1, MPI_INT) ||
             MPI_File_write_at_all_end(file, &rank, &status));
  EXPECT_CUT(MPI_File_write_ordered_begin(file, &rank, 1, MPI_INT) ||
             MPI_File_write_ordered_end(file, &rank, &status));
}

/* A long has half its size in external32. The file has room for no more than that. */
static void file_of_longs(void) {
  signal(SIGXFSZ, SIG_IGN);
  MPI_File file = MPI_FILE_NULL;
  MPI_Status status;
  const long written[2] = {rank, 7};
  long read[2] = {0};
  const MPI_Offset start = rank * (MPI_Offset)sizeof written / 2;
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  setrlimit(RLIMIT_FSIZE, &(struct rlimit){RANKS * sizeof written / 2, RLIM_INFINITY});
  MPI_File_set_view(file, start, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
  expect(MPI_File_write_all(file, written, 2, MPI_LONG, &status), "half a write succeeded");
  MPI_File_set_view(file, start, MPI_BYTE, MPI_BYTE, "external32", MPI_INFO_NULL);
  expect(MPI_File_write_at_all(file, 1, written, 2, MPI_LONG, &status), "a short write succeeded");
  expect(!MPI_File_write_all(file, written, 2, MPI_LONG, &status), "a whole write failed");
  MPI_File_read_at(file, 0, read, 2, MPI_LONG, &status);
  expect(read[0] == rank && read[1] == 7, "other data were read");
}

/* A step reads ahead beside its halo, and is cut. */
static void read_in_a_voided_step(int is_split) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  MPI_Request requests[2] = {MPI_REQUEST_NULL};
  enum { PIECES = 10000 };
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, (MPI_Offset)sizeof cells);
  MPI_Type_vector(PIECES, 1, 2, MPI_INT, &strided);
  MPI_Type_commit(&strided);
  MPI_File_set_view(file, 0, MPI_INT, strided, "native", MPI_INFO_NULL);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (is_split) MPI_File_read_at_all_begin(file, 0, cells, PIECES, MPI_INT);
  if (!is_split) MPI_File_iread_at_all(file, 0, cells, PIECES, MPI_INT, &requests[0]);
  MPI_Irecv(&cells[PIECES], 1, MPI_INT, 0, 0, comms[0], &requests[1]);
  MPIX_Comm_revoke(comms[0]);
  EXPECT_TO(1, MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
  expect(requests[0] == MPI_REQUEST_NULL, "a failed MPI_Waitall has left a read open");
  rebuild();
  cells[PIECES - 1] = 7;
  if (is_split) MPI_File_read_at_all_end(file, cells, MPI_STATUS_IGNORE);
  expect(cells[PIECES - 1] == 7, "a voided read has overwritten what was restored");
}

static atomic_int has_rebuilt;
static atomic_int writes;

/* One of its two writes is always open. */
static void* write_in_turns(void* file) {
  MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
  for (; !has_rebuilt; ++writes) {
    MPI_Request* const request = &requests[writes % 2];
    EXPECT_TO(0,
              MPI_Wait(request, MPI_STATUS_IGNORE) ||
                  MPI_File_iwrite_at(file, 0, cells, writes % 2 ? 9000 : 5000, MPI_INT, request));
  }
  EXPECT_TO(0, MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
  return NULL;
}

static void rebuild_beside_a_writer(void) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  pthread_t writer = 0;
  if (rank == 0) {
    MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_Type_vector(9000, 1, 2, MPI_INT, &strided);
    MPI_Type_commit(&strided);
    MPI_File_set_view(file, 0, MPI_INT, strided, "native", MPI_INFO_NULL);
    pthread_create(&writer, NULL, write_in_turns, file);
    while (writes < 2) usleep(1000);
  }
  rebuild();
  has_rebuilt = 1;
  if (rank == 0) pthread_join(writer, NULL);
}

/* Each read asks for more than the file has. No wait follows the last before the rebuild. */
static void reads_past_the_end(void) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  int count = 0;
  enum { HELD = 10, WANTED = 5000 };
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, HELD * sizeof(int));
  MPI_Type_vector(WANTED, 1, 2, MPI_INT, &strided);
  MPI_Type_commit(&strided);
  for (int stride = 1; stride <= 2; ++stride) {
    MPI_File_set_view(file, 0, MPI_INT, stride == 1 ? MPI_INT : strided, "native", MPI_INFO_NULL);
    for (int start = 0; start <= HELD; start += HELD) {
      cells[HELD] = 7;
      EXPECT_TO(0, MPI_File_iread_at(file, start, cells, WANTED, MPI_INT, &request) ||
                       MPI_Wait(&request, &status) || MPI_Get_count(&status, MPI_INT, &count));
      expect(count == (HELD - start) / stride && cells[HELD] == 7, "a read has the wrong length");
    }
  }
  MPI_File_read_at_all_begin(file, 0, cells, WANTED, MPI_INT);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  rebuild();
}

static int count_deletion(MPI_Comm comm, int key, void* count, void* state) {
  (void)comm, (void)key, (void)state;
  ++*(int*)count;
  return MPI_SUCCESS;
}

static void hook_across_a_rebuild(void) {
  static int deletions;
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, count_deletion, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, &deletions);
  rebuild();
  expect(deletions == 0, "a rebuild has run a hook of MPI_Finalize");
}

static void scratch_file(void) {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  expect(!MPI_File_close(&file), "a close failed");
  expect(access("data", F_OK), "the file is still there");
}

static int is_draft_open(void) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    char link[32];
    char target[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, target, sizeof target - 1) > 0 && strstr(target, "/draft")) return 1;
  }
  return 0;
}

static void close_without_a_rank(void) {
  MPI_File file = MPI_FILE_NULL;
  MPI_File_open(comms[0], "draft", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank != 0) expect(MPI_File_close(&file), "a close succeeded without rank 0");
  expect(is_draft_open() == (rank == 0), "a closed file is open");
  rebuild();
}

static void short_sends_after_the_revocation(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  const int next = (rank + 1) % RANKS;
  MPI_Comm old = comms[0];
  rebuild();
  MPI_Isend(&rank, 1, MPI_INT, next, 0, old, &request);
  expect(MPI_Wait(&request, MPI_STATUS_IGNORE), "MPI_Isend succeeded");
  expect(MPI_Ibcast(cells, 1, MPI_INT, 0, old, &request) || MPI_Wait(&request, MPI_STATUS_IGNORE),
         "MPI_Ibcast succeeded");
  expect(MPI_Send_init(&rank, 1, MPI_INT, next, 0, old, &request) || MPI_Start(&request) ||
             MPI_Wait(&request, MPI_STATUS_IGNORE),
         "a persistent send succeeded");
}

static void start_all_after_the_revocation(void) {
  MPI_Request halo[2];
  MPI_Recv_init(cells, 1, MPI_INT, (rank + RANKS - 1) % RANKS, 0, comms[0], &halo[0]);
  MPI_Send_init(&rank, 1, MPI_INT, (rank + 1) % RANKS, 0, comms[0], &halo[1]);
  expect(!MPI_Startall(2, halo) && !MPI_Waitall(2, halo, MPI_STATUSES_IGNORE), "a halo failed");
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  rebuild();
  for (int one = 0; one < 2; ++one) {
    MPI_Startall(1, &halo[one]);
    expect(MPI_Waitall(1, &halo[one], MPI_STATUSES_IGNORE), "a halo succeeded with no message");
    MPI_Request_free(&halo[one]);
  }
}

static void collectives_without_messages(void) {
  MPI_Comm all = comms[0];
  MPI_Comm alone = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Request lasting[2];
  MPI_Comm_split(all, rank, 0, &alone);
  MPI_Barrier_init(alone, MPI_INFO_NULL, &lasting[0]);
  MPI_Allreduce_init(MPI_IN_PLACE, cells, 1, MPI_INT, MPI_SUM, alone, MPI_INFO_NULL, &lasting[1]);
  for (int fail = 0; fail < 2; ++fail) {
    EXPECT_TO(fail, MPI_Barrier(alone));
    EXPECT_TO(fail, MPI_Bcast(cells, 0, MPI_INT, 0, all));
    EXPECT_TO(fail, MPI_Allreduce(&rank, cells, 1, MPI_INT, MPI_SUM, alone));
    EXPECT_TO(fail, AND_WAIT(MPI_Ibarrier(alone, &request)));
    EXPECT_TO(fail, AND_WAIT(MPI_Ibcast(cells, 0, MPI_INT, 0, all, &request)));
    EXPECT_TO(fail, AND_WAIT(MPI_Iallreduce(&rank, cells, 1, MPI_INT, MPI_SUM, alone, &request)));
    EXPECT_TO(fail, MPI_Start(lasting) || MPI_Wait(lasting, MPI_STATUS_IGNORE));
    EXPECT_TO(fail, MPI_Startall(2, lasting) || MPI_Waitall(2, lasting, MPI_STATUSES_IGNORE));
    pset_meet(me, whole, 0, PSET_FOREVER, NULL);
    rebuild();
  }
  MPI_Request_free(lasting);
}

static void collectives_on_a_file(int is_shared) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  const char name[] = {(char)('a' + (is_shared ? 0 : rank)), '\0'};
  MPI_Comm_split(comms[0], name[0], 0, &comm);
  MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  for (int fail = 0; fail < 2; ++fail) {
    EXPECT_TO(fail, MPI_File_set_size(file, 4096));
    EXPECT_TO(fail, MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL));
    EXPECT_TO(fail, MPI_File_set_atomicity(file, 0));
    for (int way = 0; way < WAYS_TO_WRITE; ++way) EXPECT_TO(fail, write_part(file, way, &status));
    EXPECT_TO(fail, MPI_File_write_ordered(file, cells, 1, MPI_INT, &status));
    EXPECT_TO(fail, MPI_File_sync(file));
    EXPECT_TO(fail, MPI_File_seek_shared(file, 0, MPI_SEEK_SET));
    EXPECT_TO(fail, MPI_File_read_ordered(file, cells, 1, MPI_INT, &status));
    EXPECT_TO(fail, MPI_File_read_all(file, cells, 1, MPI_INT, &status));
    EXPECT_TO(fail, MPI_File_read_at_all(file, 0, cells, 1, MPI_INT, &status));
    EXPECT_TO(fail, AND_WAIT(MPI_File_iread_all(file, cells, 1, MPI_INT, &request)));
    EXPECT_TO(fail, AND_WAIT(MPI_File_iread_at_all(file, 0, cells, 1, MPI_INT, &request)));
    EXPECT_TO(fail, MPI_File_read_all_begin(file, cells, 1, MPI_INT) ||
                        MPI_File_read_all_end(file, cells, &status));
    pset_meet(me, whole, 0, PSET_FOREVER, NULL);
    rebuild();
  }
}

/* The test takes the locks once the file is open, and then asks for a new version. */
static void writes_behind_a_lock(void) {
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  MPI_File_open(comms[0], "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, access("atomic", F_OK) == 0);
  for (dprintf(1, "opened\n"); access("locked", F_OK) != 0;) usleep(10000);
  dprintf(1, "begins\n");
  if (rank == 0) EXPECT_TO(1, MPI_File_write_shared(file, cells, 1, MPI_INT, &status));
  if (rank == 1) EXPECT_TO(1, AND_WAIT(MPI_File_iwrite(file, cells, 1, MPI_INT, &request)));
  if (rank == 2) EXPECT_TO(1, AND_WAIT(MPI_File_iread(file, cells, 1, MPI_INT, &request)));
  if (rank == 3) EXPECT_TO(1, MPI_File_read(file, cells, 1, MPI_INT, &status));
  if (rank == 4) EXPECT_TO(1, MPI_File_write(file, cells, 1, MPI_INT, &status));
  if (rank == 5) EXPECT_TO(1, MPI_File_write_all(file, cells, 1, MPI_INT, &status));
  MPI_File_close(&file);
  rebuild();
}

static MPI_Comm copy_that_is_never_revoked(void) {
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_group(comms[0], &group);
  EXPECT_TO(0, MPI_Comm_create_from_group(group, "copy", MPI_INFO_NULL, MPI_ERRORS_RETURN, &copy));
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  return copy;
}

/* Rank 0 dies, and rank 2 waits for what no revocation ends. */
static void stuck_beside_a_death(const char* call) {
  MPI_Comm copy = copy_that_is_never_revoked();
  int found = 0;
  int (*poll)(void) = NULL; /* with which Open MPI's own waits spin */
  *(void**)&poll = dlsym(RTLD_DEFAULT, "opal_progress");
  if (rank == 0) raise(SIGKILL);
  if (rank == 1) pause(); /* it goes with its node, so its rebuild would fail */
  while (rank == 2) {
    if (strcmp(call, "poll") == 0) poll();
    if (strcmp(call, "recv") == 0) MPI_Recv(cells, 1, MPI_INT, 4, 0, copy, MPI_STATUS_IGNORE);
    if (strcmp(call, "iprobe") == 0) MPI_Iprobe(4, 0, copy, &found, MPI_STATUS_IGNORE);
    if (strcmp(call, "own_iprobe") == 0) MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
  }
  rebuild();
}

static void chat_for_ever(void) {
  MPI_Comm copy = copy_that_is_never_revoked();
  for (dprintf(1, "begins\n");; usleep(1000))
    MPI_Allreduce(&rank, cells, 1, MPI_INT, MPI_SUM, copy);
}

static void perform(const char* play) {
  if (strcmp(play, "sendrecv") == 0) sendrecv_at_edge(0);
  if (strcmp(play, "sendrecv_replace") == 0) sendrecv_at_edge(1);
  if (strcmp(play, "late_message") == 0) sendrecv_with_late_message();
  if (strcmp(play, "early_messages") == 0) early_messages();
  if (strcmp(play, "idups") == 0) polls_beside_idups(comms[0], RANKS);
  if (strcmp(play, "inter_idups") == 0) polls_beside_idups(comms[1], rank < 4 ? 2 : 4);
  if (strcmp(play, "file_with_hole") == 0) file_with_hole();
  if (strcmp(play, "file_without_room") == 0) file_without_room();
  if (strcmp(play, "own_file_without_room") == 0) own_file_in_want(0);
  if (strcmp(play, "own_file_without_resources") == 0) own_file_in_want(1);
  if (strcmp(play, "file_of_longs") == 0) file_of_longs();
  if (strcmp(play, "voided_read") == 0) read_in_a_voided_step(0);
  if (strcmp(play, "voided_split_read") == 0) read_in_a_voided_step(1);
  if (strcmp(play, "past_the_end") == 0) reads_past_the_end();
  if (strcmp(play, "writer") == 0) rebuild_beside_a_writer();
  if (strcmp(play, "hook") == 0) hook_across_a_rebuild();
  if (strcmp(play, "scratch_file") == 0) scratch_file();
  if (strcmp(play, "close") == 0) close_without_a_rank();
  if (strcmp(play, "short_sends") == 0) short_sends_after_the_revocation();
  if (strcmp(play, "start_all") == 0) start_all_after_the_revocation();
  if (strcmp(play, "no_messages") == 0) collectives_without_messages();
  if (strcmp(play, "shared_file") == 0) collectives_on_a_file(1);
  if (strcmp(play, "own_file") == 0) collectives_on_a_file(0);
  if (strcmp(play, "lock") == 0) writes_behind_a_lock();
  if (strncmp(play, "stuck_in_", 9) == 0 && pset_set_version(whole) == 1)
    stuck_beside_a_death(play + 9);
  if (strcmp(play, "chat") == 0) chat_for_ever();
  if (strcmp(play, "world") == 0) MPI_Bcast(cells, 1, MPI_INT, 0, MPI_COMM_WORLD);
}

int main(int argc, char** argv) { return argc == 2 ? stage(perform, argv[1]) : 1; }
