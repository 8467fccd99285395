/* In the first version, rank 0 waits for rank 1 in the kind of call that the argument names, and
 * says what that returns. Rank 1 never takes part: it asks for a new version instead. The kind
 * `second_handle` is a play of its own, and so are `bsend` and `late`. With `gone`, rank 1 exits
 * with an error. With `orphans`, both have freed their requests for a huge message. */
#include <pset_mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kOceanRanks = 4 };

static const char* kind = "";
static int got = 0;
static char huge[1 << 27];

static int is(const char* name) { return strcmp(kind, name) == 0; }

static int wait_for_rank_1(MPI_Comm comm, MPI_Request request) {
  static const int zero = 0;
  static const int one = 1;
  MPI_Comm graph = MPI_COMM_NULL;
  int error = MPI_SUCCESS;
  if (is("dist_graph")) {
    return MPI_Dist_graph_create(comm, 1, &zero, &one, &one, &one, MPI_INFO_NULL, 0, &graph);
  }
  if (is("waitsome")) {
    MPI_Request two[] = {request, MPI_REQUEST_NULL};
    int which[] = {0, 0};
    int done = 0;
    MPI_Irecv(huge, 1, MPI_CHAR, 0, 0, MPI_COMM_SELF, &two[1]); /* which never ends */
    while (MPI_Iprobe(1, 0, comm, &done, MPI_STATUS_IGNORE) == MPI_SUCCESS) continue;
    usleep(100000); /* it meets the revocation as it begins */
    error = MPI_Waitsome(2, two, &done, which, MPI_STATUSES_IGNORE);
    if (done != 1) puts("WRONG: an open request is said to have ended");
    return error;
  }
  for (int done = 0; is("get_status") && !done && !error;) {
    error = MPI_Request_get_status(request, &done, MPI_STATUS_IGNORE);
  }
  return error ? error : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

/* Over TCP, the request of the first send, which is freed while under way, serves later ones. */
static void send_after_a_free(MPI_Comm comm, int rank) {
  static char data[1 << 20];
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Allreduce(MPI_IN_PLACE, data, 1, MPI_INT, MPI_MAX, comm); /* first messages need requests */
  MPI_Barrier(comm);
  if (rank == 0) MPI_Isend(data, sizeof data, MPI_CHAR, 1, 0, comm, &request);
  if (rank == 0) MPI_Request_free(&request);
  if (rank == 1) MPI_Recv(data, sizeof data, MPI_CHAR, 0, 0, comm, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(NULL, 0, MPI_CHAR, 0, 0, comm);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_CHAR, 1, 0, comm, MPI_STATUS_IGNORE);
  for (int i = 0; i < 10; ++i) {
    if (rank == 0 && MPI_Send(data, 1024, MPI_CHAR, 1, 0, comm) != MPI_SUCCESS) puts("WRONG");
    if (rank == 1) MPI_Recv(data, 1024, MPI_CHAR, 0, 0, comm, MPI_STATUS_IGNORE);
    MPI_Barrier(comm);
  }
}

static void run_first_version(MPI_Comm comm) {
  static const int sent = 1;
  int rank = 0;
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_rank(comm, &rank);
  send_after_a_free(comm, rank);
  MPI_Comm_dup(comm, &copy);
  if (rank == 0 && (is("issend") || is("gone"))) {
    MPI_Issend(&sent, 1, MPI_INT, 1, 0, copy, &request);
  } else if (rank == 0 && is("isendrecv")) {
    MPI_Isendrecv(&sent, 1, MPI_INT, 1, 0, &got, 1, MPI_INT, 1, 0, copy, &request);
  } else if (rank == 0 && is("precv")) {
    MPI_Precv_init(&got, 1, 1, MPI_INT, 1, 0, copy, MPI_INFO_NULL, &request);
    MPI_Start(&request);
  } else if (rank == 0) {
    MPI_Irecv(&got, 1, MPI_INT, 1, 0, copy, &request);
  }
  if (is("freed")) MPI_Comm_free(&copy);
  MPI_Barrier(comm);
  if (rank == 1 && is("gone")) _exit(3);
  if (rank == 0) puts(wait_for_rank_1(comm, request) == MPI_SUCCESS ? "succeeded" : "failed");
}

static void leave_orphans(MPI_Comm comm) {
  int rank = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_rank(comm, &rank);
  if (rank == 0) MPI_Irecv(huge, sizeof huge, MPI_CHAR, 1, 0, comm, &request);
  if (rank == 1)
    MPI_Isend(memset(huge, 1, sizeof huge), sizeof huge, MPI_CHAR, 0, 0, comm, &request);
  if (rank < 2) MPI_Request_free(&request);
  MPI_Barrier(comm);
  /* Only a new version ends this one, since its receiver waits for another message. */
  if (rank == 2) MPI_Issend(&got, 1, MPI_INT, 3, 0, comm, &request);
  if (rank == 2) MPI_Request_free(&request);
  if (rank == 3) MPI_Recv(&got, 1, MPI_INT, 2, 1, comm, MPI_STATUS_IGNORE);
}

/* Rank 1 exits before it has taken the message. */
static void buffer_for_the_dead(MPI_Comm comm) {
  static char room[(1 << 20) + MPI_BSEND_OVERHEAD];
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  MPI_Buffer_attach(room, sizeof room);
  if (rank == 0) MPI_Bsend(huge, 1 << 20, MPI_CHAR, 1, 0, comm);
  MPI_Barrier(comm);
  if (rank == 1) _exit(0);
  void* detached = NULL;
  int size = 0;
  if (rank == 0 && MPI_Buffer_detach(&detached, &size) == MPI_SUCCESS) puts("detached");
}

static int count_deletion(MPI_Comm comm, int key, void* value, void* count) {
  (void)comm, (void)key, (void)value;
  return ++*(int*)count, MPI_SUCCESS;
}

/* Rank 1 has left its step, and freed the communicator on which rank 0 then sends to it. */
static void send_too_late(MPI_Comm comm) {
  int rank = 0;
  int key = 0;
  int deletions = 0;
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_dup(comm, &copy);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count_deletion, &key, &deletions);
  MPI_Comm_set_attr(copy, key, NULL);
  MPI_Barrier(copy);
  if (rank == 1) MPI_Comm_free(&copy);
  if (rank == 1 && deletions != 1) puts("WRONG: an attribute outlived its communicator");
  MPI_Barrier(comm);
  if (rank == 0) MPI_Send(&got, 1, MPI_INT, 1, 0, copy);
  MPI_Barrier(comm);
  if (rank == 0) puts(MPI_Ssend(&got, 1, MPI_INT, 1, 0, copy) ? "failed" : "succeeded");
}

/* The last byte is the last to be written. */
static void expect_no_late_write(MPI_Comm comm) {
  int rank = 0;
  MPI_Comm_rank(comm, &rank);
  if (rank == 0) huge[sizeof huge - 1] = 2;
  for (int i = 0; i < 2; ++i) MPI_Bcast(huge, sizeof huge / 2, MPI_CHAR, 1, comm);
  if (rank == 0) puts(huge[sizeof huge - 1] == 2 ? "untouched" : "WRONG");
}

/* The ocean works by itself, for longer than a rank may be stuck, while `coupled` has changed. */
static void go_on_in_the_ocean(pset_process* me) {
  pset_mpi* own = NULL;
  MPI_Comm ocean = MPI_COMM_NULL;
  pset_mpi_open(me, "ocean", (const char*[]){"ocean"}, 1, &own);
  pset_mpi_rebuild(own, 0, PSET_FOREVER, &ocean, NULL);
  puts("apart");
  if (pset_id(me) == 1) sleep(18);
  if (MPI_Barrier(ocean) == MPI_SUCCESS) puts("went on");
}

int main(int argc, char** argv) {
  if (argc != 2 || pset_mpi_init() != PSET_OK) return 2;
  kind = argv[1];
  setvbuf(stdout, NULL, _IOLBF, 0);
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  MPI_Comm comm = MPI_COMM_NULL;
  pset_result first;
  if (pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK ||
      pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &comm, &first) != PSET_OK) {
    return 1;
  }
  if (is("second_handle")) {
    if (pset_id(me) <= kOceanRanks) go_on_in_the_ocean(me);
    while (pset_wait(me, PSET_FOREVER, NULL) == PSET_OK) continue;
    return 0;
  }
  void (*play)(MPI_Comm) = run_first_version;
  if (is("orphans")) play = leave_orphans;
  if (is("bsend")) play = buffer_for_the_dead;
  if (is("late")) play = send_too_late;
  play(comm);
  if (is("orphans") && pset_id(me) != 3) {
    while (pset_check(me, first.set) == PSET_STATE_UNCHANGED) usleep(1000);
  }
  if (pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &comm, NULL) == PSET_OK) puts("rebuilt");
  if (is("orphans")) expect_no_late_write(comm);
  while (pset_wait(me, PSET_FOREVER, NULL) == PSET_OK) continue;
  return 0;
}
