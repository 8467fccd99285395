/* An ordinary MPI program for the launcher's tests: probe FOLDER [RANK ACTION [STATUS]].
 *
 * Once all ranks have met, each prints a line. They then keep meeting until FOLDER/stop exists.
 * RANK does its ACTION instead: abort, exit or crash; or in the first world sever, which breaks its
 * connections as a fault of the network would, or knock, which does that to its first message's
 * before the peer has answered, after STATUS turns of progress. */
#include <mpi.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static void sever(void) {
  const char* server = getenv("PMIX_SERVER_URI2");
  const int server_port = server ? atoi(strrchr(server, ':') + 1) : 0;
  for (int file = 3; file < 1024; ++file) {
    struct sockaddr_in peer;
    socklen_t size = sizeof peer;
    if (getpeername(file, (struct sockaddr*)&peer, &size) == 0 && peer.sin_family == AF_INET &&
        ntohs(peer.sin_port) != server_port) {
      const struct sockaddr none = {.sa_family = AF_UNSPEC};
      (void)connect(file, &none, sizeof none); /* resets both ends */
    }
  }
}

static int is_first_world(void) { return strcmp(getenv("PSET_RESTARTS"), "0") == 0; }

static void knock(int rank, int knocker, int turns) {
  int word = 0;
  if (rank == knocker) {
    MPI_Request sending;
    MPI_Isend(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &sending);
    for (int turn = 0, done = 0; turn < turns; ++turn, usleep(10000)) {
      MPI_Test(&sending, &done, MPI_STATUS_IGNORE);
    }
    sever();
    MPI_Wait(&sending, MPI_STATUS_IGNORE);
  } else if (rank == 0) {
    sleep(1);
    MPI_Recv(&word, 1, MPI_INT, knocker, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

static void act(const char* action, int status) {
  if (strcmp(action, "knock") == 0) return;
  if (strcmp(action, "sever") == 0) {
    if (is_first_world()) sever();
    return;
  }
  if (strcmp(action, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, status);
  if (strcmp(action, "crash") == 0) raise(SIGSEGV);
  exit(status);
}

static double seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  const double began = seconds();
  int rank = 0;
  int size = 0;
  int sum = 0;
  int neighbours = 0;
  int found = 0;
  int* program = NULL;
  MPI_Comm node;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc > 4 && strcmp(argv[3], "knock") == 0 && is_first_world()) {
    knock(rank, atoi(argv[2]), atoi(argv[4]));
  }
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  const double met = seconds();
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &neighbours);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &program, &found);
  const char* restarts = getenv("PSET_RESTARTS");
  printf(
      "{\"rank\": %d, \"size\": %d, \"sum\": %d, \"neighbours\": %d, \"program\": %d, "
      "\"pid\": %d, \"restarts\": %s, \"began\": %.6f, \"met\": %.6f}\n",
      rank, size, sum, neighbours, found ? *program : -1, getpid(), restarts ? restarts : "0",
      began, met);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 3 && rank == atoi(argv[2])) act(argv[3], argc > 4 ? atoi(argv[4]) : 0);

  char stop[4096];
  snprintf(stop, sizeof stop, "%s/stop", argv[1]);
  for (int over = 0; !over;) {
    const int asked = access(stop, F_OK) == 0;
    MPI_Allreduce(&asked, &over, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (!over) usleep(50000);
  }
  return MPI_Finalize();
}
