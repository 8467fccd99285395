/* For test_mpi_own_work.py. After what the first argument names, ranks go on with the handle open,
 * in MPI calls that need no other rank. The second argument says in which. */
#include <pset_mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

#include "plays.h"

static const char* work;
static MPI_Comm own; /* a copy of MPI_COMM_SELF */
enum { OPEN_RECEIVES = 40 };
static MPI_Request open_receives[OPEN_RECEIVES];

static int does(const char* name) { return strcmp(work, name) == 0; }

static int test_until_done(MPI_Request* request, int way) {
  int error = MPI_SUCCESS;
  int index = 0;
  for (int done = 0; !done && error == MPI_SUCCESS;) {
    if (way == 0) error = MPI_Test(request, &done, MPI_STATUS_IGNORE);
    if (way == 1) error = MPI_Testany(1, request, &index, &done, MPI_STATUS_IGNORE);
    if (way == 2) error = MPI_Testsome(1, request, &done, &index, MPI_STATUSES_IGNORE);
    if (way == 3) error = MPI_Testall(1, request, &done, MPI_STATUSES_IGNORE);
    if (way == 4) error = MPI_Request_get_status(*request, &done, MPI_STATUS_IGNORE);
    if (way == 5) return MPI_Waitany(1, request, &index, MPI_STATUS_IGNORE);
    if (way == 6) return MPI_Waitsome(1, request, &done, &index, MPI_STATUSES_IGNORE);
    if (way == 7) return MPI_Waitall(1, request, MPI_STATUSES_IGNORE);
    if (way > 7) break;
  }
  return error || MPI_Wait(request, MPI_STATUS_IGNORE);
}
enum { WAYS_TO_WAIT = 9 };

static void write_file(void) {
  char name[24];
  snprintf(name, sizeof name, "result.%d", rank);
  MPI_File file = MPI_FILE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  EXPECT_TO(0, MPI_File_open(does("file_on_copy") ? own : MPI_COMM_SELF, name,
                             MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file));
  EXPECT_TO(0, MPI_File_write(file, cells, 1, MPI_INT, MPI_STATUS_IGNORE));
  for (int way = 0; way < WAYS_TO_WAIT && !does("write"); ++way)
    EXPECT_TO(0,
              MPI_File_iwrite(file, cells, 9, MPI_INT, &request) || test_until_done(&request, way));
  EXPECT_TO(0, MPI_File_close(&file));
}

static void* send_soon(void* nothing) {
  usleep(5000);
  MPI_Send(&rank, 1, MPI_INT, 0, 0, own);
  return nothing;
}

static void receive_from_thread(int way) {
  pthread_t sender = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  pthread_create(&sender, NULL, send_soon, NULL);
  if (way == 0) MPI_Probe(0, 0, own, MPI_STATUS_IGNORE);
  for (int found = way != 1; !found;) MPI_Iprobe(0, 0, own, &found, MPI_STATUS_IGNORE);
  if (way == 2) MPI_Mprobe(0, 0, own, &message, MPI_STATUS_IGNORE);
  for (int found = way != 3; !found;) MPI_Improbe(0, 0, own, &found, &message, MPI_STATUS_IGNORE);
  EXPECT_TO(0, message == MPI_MESSAGE_NULL ? MPI_Irecv(cells, 1, MPI_INT, 0, 0, own, &request)
                                           : MPI_Imrecv(cells, 1, MPI_INT, &message, &request));
  EXPECT_TO(0, test_until_done(&request, way < 4 ? 0 : way - 4));
  pthread_join(sender, NULL);
}

static void exchange_with_self(void) {
  for (int way = 0; way < 4 + WAYS_TO_WAIT; ++way) receive_from_thread(way);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm copy = MPI_COMM_NULL;
  const int half = CELLS / 2;
  EXPECT_TO(0, AND_WAIT(MPI_Isendrecv(cells, half, MPI_INT, 0, 0, cells + half, half, MPI_INT, 0, 0,
                                      own, &request)));
  EXPECT_TO(0, AND_WAIT(MPI_Iallreduce(&rank, cells, 1, MPI_INT, MPI_SUM, own, &request)));
  EXPECT_TO(0, AND_WAIT(MPI_Comm_idup(own, &copy, &request)) || MPI_Comm_free(&copy));
}

static void* receive_soon(void* nothing) {
  usleep(5000);
  MPI_Recv(cells + CELLS / 2, CELLS / 2, MPI_INT, 0, 0, own, MPI_STATUS_IGNORE);
  return nothing;
}

static void send_through_buffer(void) {
  static int buffer[CELLS];
  void* detached = NULL;
  int size = 0;
  pthread_t receiver = 0;
  EXPECT_TO(0, MPI_Buffer_attach(buffer, sizeof buffer) ||
                   MPI_Bsend(cells, CELLS / 2, MPI_INT, 0, 0, own));
  pthread_create(&receiver, NULL, receive_soon, NULL);
  EXPECT_TO(0, MPI_Buffer_detach((void*)&detached, &size));
  pthread_join(receiver, NULL);
}

static void use_window(int allocates) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  void* base = NULL;
  EXPECT_TO(0, allocates ? MPI_Win_allocate(64, 4, MPI_INFO_NULL, own, (void*)&base, &window)
                         : MPI_Win_create(cells + 1, 64, 4, MPI_INFO_NULL, own, &window));
  EXPECT_TO(0, MPI_Win_fence(0, window) || MPI_Put(&rank, 1, MPI_INT, 0, 0, 1, MPI_INT, window) ||
                   MPI_Win_fence(MPI_MODE_NOSUCCEED, window));
  EXPECT_TO(0, MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window) ||
                   AND_WAIT(MPI_Rget(cells, 1, MPI_INT, 0, 0, 1, MPI_INT, window, &request)) ||
                   MPI_Win_flush(0, window) || MPI_Win_unlock(0, window));
  EXPECT_TO(0, MPI_Win_free(&window));
}

/* These are on a revoked communicator, and fail at once. */
static void look_for_news(int turn) {
  int found = 0;
  EXPECT_TO(1, MPI_Iprobe(0, 0, comms[0], &found, MPI_STATUS_IGNORE));
  MPI_Test(&open_receives[turn % OPEN_RECEIVES], &found, MPI_STATUS_IGNORE);
}

static void work_for(double seconds) {
  const double end = MPI_Wtime() + seconds;
  for (int turn = 0; MPI_Wtime() < end; ++turn, usleep(seconds > 2 ? 1000 : 50000)) {
    if (does("write") || does("iwrite") || does("file_on_copy")) write_file();
    if (does("messages")) exchange_with_self();
    if (does("buffer")) send_through_buffer();
    if (does("window")) use_window(turn % 2);
    if (does("failing_tests")) look_for_news(turn);
  }
}

static void perform(const char* event) {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_SELF, &own);
  for (int i = 0; i < OPEN_RECEIVES; ++i)
    MPI_Irecv(&cells[i], 1, MPI_INT, 0, 0, comms[0], &open_receives[i]);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (strcmp(event, "cut_creation") == 0) {
    if (rank == 0) usleep(500000);
    if (rank != 0) EXPECT_TO(1, MPI_Comm_dup(comms[0], &copy));
  }
  if (strcmp(event, "end") == 0) {
    pset_end(me, 0, "", PSET_FOREVER);
  } else {
    pset_leave(me, PSET_FOREVER);
  }
  MPI_Wait(&open_receives[0], MPI_STATUS_IGNORE); /* for the revocation */
  work_for(strcmp(event, "end") == 0 ? 20 : 2);
}

int main(int argc, char** argv) {
  if (argc != 3) return 1;
  work = argv[2];
  return stage(perform, argv[1]);
}
