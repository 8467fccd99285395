/* Each rank says, for each version, what it has spent on its peers. SIGUSR1 breaks one of its TCP
 * connections, and SIGUSR2 all of them. The argument says what the ranks do meanwhile:
 *
 * long   long sums
 * idle   wait for a message from anybody, which no broken connection fails
 * exit   the same with standing offers; either signal is then the start of a slow exit
 * stall  barriers; either signal then holds up the rank inside its next write to a peer */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netinet/in.h>
#include <pset_mpi.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

enum { CELLS = 1 << 17, MOST_FILES = 1024, MOST_RANKS = 1 << 20, KEPT_VALUE = 42 };
static int cells[2][CELLS];
static char is_older[MOST_FILES]; /* than the first rebuild: PMIx's own */
static atomic_char is_fetched[MOST_RANKS];
static atomic_int addresses;
static int exits;
static volatile sig_atomic_t stalls;

struct PmixProcess {
  char job[256];
  uint32_t rank;
};

__attribute__((visibility("default"))) int PMIx_Get(const struct PmixProcess* process,
                                                    const char* key, const void* directives,
                                                    size_t count, void* value) {
  if (key && strncmp(key, "btl.tcp", 7) == 0 && !atomic_exchange(&is_fetched[process->rank], 1))
    ++addresses;
  return ((__typeof__(PMIx_Get)*)dlsym(RTLD_NEXT, __func__))(process, key, directives, count,
                                                             value);
}

static int is_to_peer(int file) {
  struct sockaddr_storage peer = {0};
  socklen_t size = sizeof peer;
  return !is_older[file] && getpeername(file, (struct sockaddr*)&peer, &size) == 0 &&
         peer.ss_family == AF_INET;
}

static void break_connections(int signal_number) {
  for (int file = 0; file < MOST_FILES; ++file) {
    if (is_to_peer(file) && shutdown(file, SHUT_RDWR) == 0 && signal_number == SIGUSR1) break;
  }
  if (!exits) return;
  sleep(2);
  raise(SIGKILL);
}

static void stall_next_write(int signal_number) { stalls = signal_number; }

__attribute__((visibility("default"))) ssize_t writev(int file, const struct iovec* pieces,
                                                      int count) {
  if (stalls && gettid() == getpid() && is_to_peer(file)) {
    stalls = 0;
    dprintf(1, "a write stalls\n");
    sleep(2);
    shutdown(file, SHUT_WR); /* as after the peer's reset */
  }
  return ((__typeof__(writev)*)dlsym(RTLD_NEXT, __func__))(file, pieces, count);
}

static void report(const pset_result* met, int place) {
  int rank = 0;
  int connections = 0;
  long kilobytes = 0;
  char line[256];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int file = 0; file < MOST_FILES; ++file) connections += is_to_peer(file);
  FILE* memory = fopen("/proc/self/smaps_rollup", "r");
  while (fgets(line, sizeof line, memory)) sscanf(line, "Rss: %ld", &kilobytes);
  fclose(memory);
  dprintf(1,
          "rank %d: holds %d in coupled@%d, with value %d, %d addresses, %d connections, %ld kB\n",
          rank, place, (int)pset_set_version(met->set), (int)met->value, addresses, connections,
          kilobytes);
}

int main(int argc, char** argv) {
  const char* names[] = {"coupled", "ocean", "atmosphere", "ocean:atmosphere"};
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (argc != 2 || pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", names, 4, &mpi) != PSET_OK) {
    puts(pset_mpi_error_message());
    return 1;
  }
  for (int file = 0; file < MOST_FILES; ++file) is_older[file] = (char)is_to_peer(file);
  exits = strcmp(argv[1], "exit") == 0;
  const int plays_stall = strcmp(argv[1], "stall") == 0;
  signal(SIGUSR1, plays_stall ? stall_next_write : break_connections);
  signal(SIGUSR2, plays_stall ? stall_next_write : break_connections);
  MPI_Comm comms[4];
  pset_result met;
  while (pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, comms, &met) == PSET_OK) {
    const int place = (int)pset_set_rank(met.set, pset_id(me));
    if (place == 0) pset_commit(me, "coupled", 1, KEPT_VALUE, PSET_FOREVER, NULL);
    if (exits) pset_offer(me, "coupled");
    report(&met, place);
    pset_result_clear(&met);
    while (plays_stall && MPI_Barrier(comms[0]) == MPI_SUCCESS) continue;
    if (strcmp(argv[1], "long") != 0) {
      MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, comms[0], MPI_STATUS_IGNORE);
      continue;
    }
    while (!MPI_Allreduce(cells[0], cells[1], CELLS, MPI_INT, MPI_SUM, comms[0]) &&
           !MPI_Allreduce(cells[0], cells[1], CELLS, MPI_INT, MPI_SUM, comms[3])) {
    }
  }
  return 0;
}
