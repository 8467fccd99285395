/* Each play, which the argument names, ends with every rank saying "done". */
#include <pset_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static pset_process* me;
static pset_mpi* mpi;
static MPI_Comm all;
static int rank;
static int cells[1 << 17];

static void expect(int condition, const char* otherwise) {
  if (condition) return;
  printf("WRONG: %s\n", otherwise);
  fflush(stdout);
}

static void rebuild(void) {
  expect(pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &all, NULL) == PSET_OK, "no rebuild");
}

/* It runs after the library's own globals have had their turn. */
__attribute__((destructor)) static void exit_slowly(void) { usleep(100000); }

/* The requests are still there at the exit, and the library polls, since the job has ended. */
static void partitioned(void) {
  MPI_Request request = MPI_REQUEST_NULL;
  int size = 42;
  if (rank == 0) MPI_Psend_init(cells, 1, size, MPI_INT, 1, 0, all, MPI_INFO_NULL, &request);
  if (rank == 0) MPI_Send(&size, 1, MPI_INT, 1, 0, all);
  if (rank == 1) MPI_Recv(&size, 1, MPI_INT, 0, 0, all, MPI_STATUS_IGNORE);
  expect(size == 42, "a plain receive got part of a partitioned message");
  if (rank == 1) MPI_Precv_init(cells, 1, 42, MPI_INT, 0, 0, all, MPI_INFO_NULL, &request);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  pset_end(me, 0, "", PSET_FOREVER);
  usleep(300000);
}

static void probed(void) {
  MPI_Message message = MPI_MESSAGE_NULL;
  if (rank == 0) MPI_Send(cells, sizeof cells, MPI_BYTE, 1, 0, all);
  if (rank == 1) MPI_Mprobe(0, 0, all, &message, MPI_STATUS_IGNORE);
  if (rank > 1) MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, all, MPI_STATUS_IGNORE);
  rebuild();
}

static void unrelated(void) {
  MPI_Request requests[2];
  if (rank == 0) {
    MPI_Irecv(&cells[0], 1, MPI_INT, 1, 0, all, &requests[0]);
    MPI_Irecv(&cells[1], 1, MPI_INT, 0, 0, MPI_COMM_SELF, &requests[1]);
  }
  MPI_Barrier(all);
  if (rank == 0) expect(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE), "a wait succeeded");
  rebuild();
}

/* The next derivation would really free the communicator that the request needs. */
static void freed(void) {
  for (int turn = 0; turn < 20; ++turn) {
    MPI_Comm copies[3];
    MPI_Request request = MPI_REQUEST_NULL;
    int sum = 0;
    MPI_Comm_dup(all, &copies[0]);
    if (rank != 0) usleep(3000);
    if (turn % 2) {
      MPI_Comm_idup(copies[0], &copies[1], &request);
    } else {
      MPI_Allreduce_init(&turn, &sum, 1, MPI_INT, MPI_SUM, copies[0], MPI_INFO_NULL, &request);
    }
    MPI_Comm_free(&copies[0]);
    MPI_Comm_dup(all, &copies[2]);
    if (turn % 2 == 0) MPI_Start(&request);
    expect(MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS, "a wait failed");
    if (turn % 2 == 0) expect(!MPI_Request_free(&request) && sum == 6 * turn, "a wrong sum");
  }
}

/* The same with a plain request, which needs its communicator between its messages too. */
static void freed_in_collective(void) {
  enum { HALF = 1 << 16 };
  for (int turn = 0; turn < 300; ++turn) {
    MPI_Comm copies[2];
    MPI_Request request = MPI_REQUEST_NULL;
    cells[0] = turn;
    MPI_Comm_dup(all, &copies[0]);
    MPI_Iallreduce(cells, cells + HALF, turn % 2 ? HALF : 1, MPI_INT, MPI_SUM, copies[0], &request);
    MPI_Comm_free(&copies[0]);
    MPI_Comm_dup(all, &copies[1]);
    expect(!MPI_Wait(&request, MPI_STATUS_IGNORE) && cells[HALF] == 6 * turn, "a wrong sum");
    MPI_Comm_free(&copies[1]);
  }
}

/* The ranks take different times from an MPI_Comm_idup to their next call on its parent. */
static void beside_idup(void) {
  for (int turn = 0; turn < 60; ++turn) {
    MPI_Comm copies[2];
    MPI_Request two[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    int sum = 0;
    MPI_Comm_idup(all, &copies[0], &two[0]);
    usleep((rank + turn) % 6 * 1000);
    if (turn % 3 == 0) MPI_Iallreduce(&turn, &sum, 1, MPI_INT, MPI_SUM, all, &two[1]);
    if (turn % 3 == 1) MPI_Comm_idup(all, &copies[1], &two[1]);
    if (turn % 3 == 2) expect(MPI_Comm_dup(all, &copies[1]) == MPI_SUCCESS, "a derivation failed");
    expect(MPI_Waitall(2, two, MPI_STATUSES_IGNORE) == MPI_SUCCESS, "a wait failed");
    expect(turn % 3 != 0 || sum == 6 * turn, "a wrong sum");
  }
}

/* The same while the library polls for another handle, whose communicators are revoked. */
static void beside_revoked(void) {
  pset_mpi* other = NULL;
  MPI_Comm part = MPI_COMM_NULL;
  const char* name = rank < 4 ? "ocean" : "atmosphere";
  pset_mpi_open(me, name, &name, 1, &other);
  pset_mpi_rebuild(other, 0, PSET_FOREVER, &part, NULL);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  pset_rebuild(me, "coupled", 0, 1, PSET_FOREVER, NULL);
  for (int turn = 0; rank < 4 && turn < 60; ++turn) {
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Request two[2];
    int sum = 0;
    MPI_Comm_idup(part, &copy, &two[0]);
    usleep((rank + turn) % 4 * 7000);
    MPI_Iallreduce(&turn, &sum, 1, MPI_INT, MPI_SUM, part, &two[1]);
    expect(!MPI_Waitall(2, two, MPI_STATUSES_IGNORE) && sum == 4 * turn, "a wrong sum");
  }
}

static void copy_of_self(void) {
  MPI_Comm side = MPI_COMM_NULL;
  MPI_Comm both = MPI_COMM_NULL;
  MPI_Comm_split(all, rank == 0 ? MPI_UNDEFINED : 1, 0, &side);
  if (rank == 0) MPI_Comm_dup(MPI_COMM_SELF, &side);
  expect(!MPI_Intercomm_create(side, 0, all, rank == 0, 1, &both) && !MPI_Barrier(both),
         "no inter-communicator");
}

/* The second has nothing to do, and so is another kind of request. */
static void idle_collective(void) {
  const int none[6] = {0};
  MPI_Request two[2];
  MPI_Allreduce_init(cells, cells + 1, 1, MPI_INT, MPI_SUM, all, MPI_INFO_NULL, &two[0]);
  MPI_Alltoallv_init(cells, none, none, MPI_INT, cells + 2, none, none, MPI_INT, all, MPI_INFO_NULL,
                     &two[1]);
  expect(!MPI_Request_free(&two[0]) && !MPI_Request_free(&two[1]), "a free failed");
}

static int derive(MPI_Comm comm, int key, void* value, void* refusals) {
  (void)comm, (void)key, (void)value;
  MPI_Comm copy = MPI_COMM_NULL;
  expect(MPI_Comm_dup(all, &copy) == MPI_SUCCESS, "a derivation failed");
  return (*(int*)refusals)-- > 0 ? MPI_ERR_OTHER : MPI_SUCCESS;
}

/* A derivation comes in the middle of a free, as another thread's may. The first free fails. */
static void amid_free(void) {
  int refusals = 1;
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, derive, &key, &refusals);
  MPI_Comm_dup(all, &copy);
  MPI_Comm_set_attr(copy, key, NULL);
  expect(MPI_Comm_free(&copy) != MPI_SUCCESS && refusals == 0, "it was freed twice");
  expect(MPI_Comm_free(&copy) == MPI_SUCCESS && refusals == -1, "it was not freed once");
}

/* The file's communicator is revoked with the one that it was opened on. */
static void file(void) {
  MPI_File data = MPI_FILE_NULL;
  MPI_File_open(all, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &data);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  rebuild();
  const MPI_Offset at = rank * (MPI_Offset)sizeof rank;
  int stored = -1;
  if (MPI_File_write_at_all(data, at, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) != MPI_SUCCESS) return;
  MPI_File_read_at(data, at, &stored, 1, MPI_INT, MPI_STATUS_IGNORE);
  expect(stored == rank, "a write succeeded without its data");
}

/* Rank 0 dies, and the others write to its memory. */
static void window(void) {
  MPI_Win open = MPI_WIN_NULL;
  if (MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, all, &open) != MPI_SUCCESS) return;
  MPI_Win_set_errhandler(open, MPI_ERRORS_RETURN);
  MPI_Win_fence(0, open);
  if (rank == 0) raise(SIGKILL);
  usleep(100000);
  MPI_Put(cells, 1024, MPI_INT, 0, 0, 1024, MPI_INT, open);
  MPI_Win_fence(0, open);
  puts("rebuilds");
  fflush(stdout);
  rebuild();
}

/* After a revocation the library polls too. */
static void file_requests(void) {
  MPI_File data = MPI_FILE_NULL;
  MPI_File_open(all, "data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &data);
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  pset_rebuild(me, "coupled", 0, 1, PSET_FOREVER, NULL);
  for (const double began = MPI_Wtime(); MPI_Wtime() < began + 3;) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_File_iwrite_at(data, rank * (MPI_Offset)1024, cells, 1024, MPI_BYTE, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
}

/* With offers the next meeting holds while rank 0 computes. Only its receivers can end its send. */
static void late_send(void) {
  pset_offer(me, "coupled");
  MPI_Barrier(all);
  if (rank == 0) {
    MPI_Request request = MPI_REQUEST_NULL;
    sleep(1);
    MPI_Isend(cells, sizeof cells, MPI_BYTE, 1, 0, all, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  pset_result met;
  expect(pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &all, &met) == PSET_OK, "no rebuild");
  expect(pset_set_version(met.set) == 2, "a creation was given up");
  MPI_Barrier(all);
}

/* Ranks 4 and 5 are left out, and rank 0 asks for a new version instead of coming. */
static void small_topology(int is_grid) {
  MPI_Comm part = MPI_COMM_NULL;
  if (rank == 0) {
    usleep(300000);
  } else {
    expect(is_grid ? MPI_Cart_create(all, 2, (int[]){2, 2}, (int[]){1, 1}, 0, &part)
                   : MPI_Graph_create(all, 4, (int[]){1, 2, 3, 4}, (int[]){1, 0, 3, 2}, 0, &part),
           "a derivation succeeded");
  }
  rebuild();
  expect(!MPI_Cart_create(all, 2, (int[]){2, 2}, (int[]){1, 1}, 0, &part) &&
             (part == MPI_COMM_NULL) == (rank >= 4),
         "no grid");
}

static int derive_and_free(MPI_Comm dying, int key, void* value, void* state) {
  (void)key, (void)value, (void)state;
  MPI_Comm copies[2];
  return MPI_Comm_dup(dying, &copies[0]) || MPI_Comm_free(&copies[0]) ||
         MPI_Comm_dup(all, &copies[1]) || MPI_Barrier(copies[1]) || MPI_Comm_free(&copies[1]);
}

static void derives_in_free(void) {
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, derive_and_free, &key, NULL);
  for (int turn = 0; turn < 10; ++turn) {
    MPI_Comm copy = MPI_COMM_NULL;
    expect(
        !MPI_Comm_dup(all, &copy) && !MPI_Comm_set_attr(copy, key, NULL) && !MPI_Comm_free(&copy),
        "a free failed");
  }
}

/* Once there is a file `go`, rank 0 rebuilds with a freed send that only a new version ends. */
static void freed_send(void) {
  puts("ready");
  fflush(stdout);
  while (access("go", F_OK) != 0) usleep(10000);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Issend(cells, 1, MPI_INT, 1, 0, all, &request);
  if (rank == 0) MPI_Request_free(&request);
  if (rank != 0) MPI_Recv(NULL, 0, MPI_INT, 0, 1, all, MPI_STATUS_IGNORE);
  rebuild();
}

int main(int argc, char** argv) {
  if (argc != 2 || pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  setvbuf(stdout, NULL, _IOFBF, BUFSIZ); /* so that "done" needs a whole exit */
  rebuild();
  MPI_Barrier(all); /* or a play's new version could make a slow rank's first rebuild start over */
  MPI_Comm_rank(all, &rank);
  if (strcmp(argv[1], "partitioned") == 0) partitioned();
  if (strcmp(argv[1], "probed") == 0) probed();
  if (strcmp(argv[1], "unrelated") == 0) unrelated();
  if (strcmp(argv[1], "freed") == 0) freed();
  if (strcmp(argv[1], "freed_in_collective") == 0) freed_in_collective();
  if (strcmp(argv[1], "file") == 0) file();
  if (strcmp(argv[1], "idle_collective") == 0) idle_collective();
  if (strcmp(argv[1], "beside_idup") == 0) beside_idup();
  if (strcmp(argv[1], "file_requests") == 0) file_requests();
  if (strcmp(argv[1], "beside_revoked") == 0) beside_revoked();
  if (strcmp(argv[1], "copy_of_self") == 0) copy_of_self();
  if (strcmp(argv[1], "window") == 0) window();
  if (strcmp(argv[1], "late_send") == 0) late_send();
  if (strcmp(argv[1], "amid_free") == 0) amid_free();
  if (strcmp(argv[1], "small_grid") == 0) small_topology(1);
  if (strcmp(argv[1], "small_graph") == 0) small_topology(0);
  if (strcmp(argv[1], "derives_in_free") == 0) derives_in_free();
  if (strcmp(argv[1], "freed_send") == 0) freed_send();
  pset_rebuild(me, "coupled", 0, 0, PSET_FOREVER, NULL);
  pset_leave(me, PSET_FOREVER);
  puts("done");
  return 0;
}
