/* For test_mpi_endings.py: the manual's loop, with the last acts that the argument names. */
#include <pset_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 1 << 22, MEMBERS = 6 };
static char field[BYTES];
static char room[2 * BYTES];
static const char* play;
static pset_mpi* mpi;
static int rank = -1;
static char said[8];

static int plays(const char* name) { return strcmp(play, name) == 0; }

static int is_finalized(void) {
  int flag = 0;
  MPI_Finalized(&flag);
  return flag;
}

static int flush(MPI_Comm comm, int key, void* name, void* nothing) {
  (void)comm, (void)key, (void)nothing;
  char* end = strchr(said, '\0');
  *end = *(is_finalized() ? "!" : (const char*)name);
  return MPI_SUCCESS;
}

static void flush_at_finalize(char* name) {
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, flush, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, name);
}

/* Nobody waits for these sends. */
static void hand_in(MPI_Comm all) {
  const int bytes = plays("short") ? 1 : BYTES;
  for (int from = 1; rank == 0 && from < MEMBERS; ++from) {
    const int error = MPI_Recv(field, bytes, MPI_BYTE, from, 0, all, MPI_STATUS_IGNORE);
    puts(error == MPI_SUCCESS && field[bytes - 1] == from ? "received" : "WRONG");
  }
  if (rank == 0) return;
  field[bytes - 1] = (char)rank;
  if (plays("bsend") || plays("short")) {
    MPI_Buffer_attach(room, sizeof room);
    MPI_Bsend(field, bytes, MPI_BYTE, 0, 0, all);
    return;
  }
  static MPI_Request request;
  MPI_Isend(field, bytes, MPI_BYTE, 0, 0, all, &request);
  MPI_Request_free(&request);
  if (plays("finalized") && MPI_Finalize() == MPI_SUCCESS) field[bytes - 1] = 0;
}

/* An output phase, with no call of MPI or pset. Rank 3 meanwhile goes as a file says. */
static void write_on(pset_process* me) {
  for (struct timespec now; rank == 2; usleep(20000)) {
    clock_gettime(CLOCK_MONOTONIC, &now);
    printf("process %d writes at %ld.%09ld\n", (int)getpid(), now.tv_sec, now.tv_nsec);
  }
  while (rank == 3 && pset_id(me) == 4 && access("stay", F_OK) != 0) {
    if (access("exit", F_OK) == 0) exit(0);
    if (access("detach", F_OK) == 0) pset_mpi_close(mpi), pset_detach(me), pause();
    usleep(10000);
  }
}

/* The test kills the first holder of rank 3 once the others have finalized. */
static void finalize_and_die(pset_process* me) {
  while (pset_id(me) == 4) pause();
  said[0] = said[1] = '\0';
  MPI_Finalize();
  printf("flushed '%s' in version %s\n", said, getenv("PSET_VERSION"));
}

static void work(pset_process* me, MPI_Comm all, char** words) {
  if (plays("write")) write_on(me);
  if (plays("finalize_first")) finalize_and_die(me);
  if (plays("abort") && rank == 1) MPI_Abort(all, 0);
  if (plays("bsend") || plays("short") || plays("freed") || plays("finalized")) hand_in(all);
  if (plays("run") && rank == 0)
    printf("it gave %d\n", system(words[2])); /* NOLINT(cert-env33-c) */
  while ((plays("run") || plays("write")) && MPI_Barrier(all) == MPI_SUCCESS) continue;
  if (!plays("leave_by_turns")) return;
  char file[16];
  snprintf(file, sizeof file, "leave.%d", rank);
  while (access(file, F_OK) != 0) usleep(10000);
  exit(pset_leave(me, PSET_FOREVER) != PSET_OK);
}

int main(int argc, char** argv) {
  pset_process* me = NULL;
  const char* whole = getenv("MEET_ON") ? getenv("MEET_ON") : "coupled";
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc < 2 || pset_mpi_init() != PSET_OK || pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, whole, &whole, 1, &mpi) != PSET_OK) {
    return 1;
  }
  play = argv[1];
  if (getenv("LACKS_INPUT")) return 3;
  if (!getenv("NO_CALLBACKS")) {
    flush_at_finalize("a");
    flush_at_finalize("b");
  }
  MPI_Comm all = MPI_COMM_NULL;
  pset_result met;
  while (pset_mpi_rebuild(mpi, PSET_NO_VALUE, PSET_FOREVER, &all, &met) == PSET_OK) {
    MPI_Comm_rank(all, &rank);
    printf("in coupled@%d from %lld\n", (int)pset_set_version(met.set), (long long)met.value);
    work(me, all, argv);
    if (pset_meet(me, met.set, PSET_NO_VALUE, PSET_FOREVER, NULL) != PSET_OK) continue;
    if (plays("exit")) return (int)strtol(argv[2], NULL, 10);
    plays("leave_and_abort") ? pset_leave(me, PSET_FOREVER) : pset_end(me, 0, "", PSET_FOREVER);
    if (strstr(play, "_and_abort") && rank == 1) MPI_Abort(all, 42);
  }
  if (plays("flush") && MPI_Finalize() == MPI_SUCCESS && is_finalized())
    printf("flushed %s\n", said);
  return 0;
}
