/* For test_mpi_edges.py. Each play, which the argument names, ends with every rank saying "done".
 */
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

enum { CELLS = 1 << 18, RANKS = 6 };
static pset_process* me;
static pset_mpi* mpi;
static MPI_Comm comms[2]; /* of all, and between the ocean and the atmosphere */
static pset_set* whole;
static int rank;
static int cells[CELLS];

static void expect(int condition, const char* otherwise) {
  if (!condition) dprintf(1, "WRONG: %s\n", otherwise);
}

static uint64_t rebuild(void) {
  pset_result met;
  expect(pset_mpi_rebuild(mpi, 0, PSET_FOREVER, comms, &met) == PSET_OK, "no rebuild");
  const uint64_t version = pset_set_version(met.set);
  pset_meet(me, met.set, 0, PSET_FOREVER, NULL);
  whole = met.set;
  return version;
}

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

#define EXPECT_TO(fail, call) expect(((call) != MPI_SUCCESS) == (fail), #call)
#define AND_WAIT(call) ((call) || MPI_Wait(&request, MPI_STATUS_IGNORE))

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

static int poll_window(MPI_Win window) {
  int error = MPI_SUCCESS;
  for (int done = 0; !done && !error;) error = MPI_Win_test(window, &done);
  return error;
}

/* Rank 2 waits for rank 0 in that call. */
static void epoch_of_the_dead(const char* call) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Group first = MPI_GROUP_NULL;
  MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Comm_group(comms[0], &all);
  MPI_Group_incl(all, 1, (int[]){0}, &first);
  const int locks = strncmp(call, "lock", 4) == 0;
  if (rank == 2 && !locks) MPI_Win_post(first, 0, window);
  if (rank == 0 && locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 0) raise(SIGKILL);
  if (rank == 1) pause(); /* it goes with its node, so its rebuild would fail */
  if (rank == 2) {
    if (strcmp(call, "wait") == 0) EXPECT_TO(1, MPI_Win_wait(window));
    if (strcmp(call, "test") == 0) EXPECT_TO(1, poll_window(window));
    if (strcmp(call, "start") == 0) EXPECT_TO(1, MPI_Win_start(first, 0, window));
    if (strcmp(call, "lock") == 0) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window));
    if (strcmp(call, "lock_shared") == 0) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, window));
    MPI_Win_free(&window);
  }
  rebuild();
}

static int read_by_request(const char* call, MPI_Win window, int got[8]) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Datatype strided = MPI_DATATYPE_NULL;
  if (strcmp(call, "rget_accumulate") == 0) {
    return AND_WAIT(MPI_Rget_accumulate(NULL, 0, MPI_INT, got, 8, MPI_INT, 4, 0, 8, MPI_INT,
                                        MPI_NO_OP, window, &request));
  }
  MPI_Type_vector(8, 1, 2, MPI_INT, &strided);
  MPI_Type_commit(&strided);
  int error =
      MPI_Rget(got, 8, MPI_INT, strcmp(call, "rget") == 0 ? 4 : 1, 0, 1, strided, window, &request);
  for (int done = 0; !done && !error;) error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  MPI_Type_free(&strided);
  return error;
}

/* Rank 0 dies, and rank 2 repeats that call until it fails. */
static void transfers_beside_a_death(const char* call) {
  MPI_Win window = MPI_WIN_NULL;
  for (int cell = 0; cell < CELLS; ++cell) cells[cell] = 7;
  MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 0) raise(SIGKILL);
  if (rank == 1) pause();
  while (rank == 2) {
    int got[8] = {0};
    if (read_by_request(call, window, got)) break;
    expect(got[0] == 7 && got[7] == 7, "a read succeeded without its data");
  }
  MPI_Barrier(comms[0]); /* the others serve the transfers in it */
  rebuild();
}

/* The two ranks exchange no message in a rebuild, which would queue behind the transfer. */
static void transfer_across_a_rebuild(void) {
  const int origin = 3;
  const int target = 4;
  static const int last = 9;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  for (int put = 0; rank == origin && put < 1000; ++put)
    MPI_Put(cells, CELLS - 1, MPI_INT, target, 1, CELLS - 1, MPI_INT, window);
  if (rank == origin) MPI_Put(&last, 1, MPI_INT, target, 0, 1, MPI_INT, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  rebuild();
  expect(rank != target || cells[0] == last, "a transfer has outlasted the rebuild");
}

static void* revoke_soon(void* nothing) {
  usleep(random() % 30000);
  MPIX_Comm_revoke(comms[0]);
  pset_request* request = NULL;
  pset_rebuild_start(me, "coupled", 0, pset_set_version(whole), 0, &request);
  pset_finish(request, NULL);
  return nothing;
}

static void windows_amid_versions(void) {
  for (int turn = 0; turn < 400; ++turn) {
    pthread_t thread;
    if (rank == 0) pthread_create(&thread, NULL, revoke_soon, NULL);
    MPI_Win window = MPI_WIN_NULL;
    void* base = NULL;
    while (!MPI_Win_allocate_shared(4096, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window) &&
           !MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN) && !MPI_Win_free(&window))
      continue;
    if (rank == 0) pthread_join(thread, NULL);
    rebuild();
  }
}

int main(int argc, char** argv) {
  const char* names[] = {"coupled", "ocean:atmosphere"};
  if (argc != 2 || pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, 2, &mpi) != PSET_OK) {
    puts(pset_mpi_error_message());
    return 1;
  }
  rebuild();
  MPI_Comm_rank(comms[0], &rank);
  const char* play = argv[1];
  if (strcmp(play, "sendrecv") == 0) sendrecv_at_edge(0);
  if (strcmp(play, "sendrecv_replace") == 0) sendrecv_at_edge(1);
  if (strcmp(play, "late_message") == 0) sendrecv_with_late_message();
  if (strcmp(play, "early_messages") == 0) early_messages();
  if (strcmp(play, "idups") == 0) polls_beside_idups(comms[0], RANKS);
  if (strcmp(play, "inter_idups") == 0) polls_beside_idups(comms[1], rank < 4 ? 2 : 4);
  if (strcmp(play, "file_with_hole") == 0) file_with_hole();
  if (strcmp(play, "file_without_room") == 0) file_without_room();
  if (strcmp(play, "file_of_longs") == 0) file_of_longs();
  if (strcmp(play, "scratch_file") == 0) scratch_file();
  if (strcmp(play, "close") == 0) close_without_a_rank();
  if (strcmp(play, "short_sends") == 0) short_sends_after_the_revocation();
  if (strcmp(play, "start_all") == 0) start_all_after_the_revocation();
  if (strcmp(play, "no_messages") == 0) collectives_without_messages();
  if (strcmp(play, "shared_file") == 0) collectives_on_a_file(1);
  if (strcmp(play, "own_file") == 0) collectives_on_a_file(0);
  if (strcmp(play, "lock") == 0) writes_behind_a_lock();
  if (strncmp(play, "epoch_", 6) == 0 && pset_set_version(whole) == 1) epoch_of_the_dead(play + 6);
  if (strncmp(play, "death_in_", 9) == 0 && pset_set_version(whole) == 1)
    transfers_beside_a_death(play + 9);
  if (strcmp(play, "open_transfer") == 0) transfer_across_a_rebuild();
  if (strcmp(play, "window") == 0) windows_amid_versions();
  if (strcmp(play, "world") == 0) MPI_Bcast(cells, 1, MPI_INT, 0, MPI_COMM_WORLD);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  if (strcmp(play, "finalize") == 0) expect(MPI_Finalize() == MPI_SUCCESS, "MPI_Finalize failed");
  pset_leave(me, PSET_FOREVER);
  puts("done");
  return 0;
}
