/* For test_mpi_leavers.py. The members sum arrays until the job ends, and then write their results
 * once there is a file "write". The argument says who goes while its neighbours live:
 *
 * by_turns  the second member leaves in each version, until two are left
 * writes    rank 2 leaves, writes its results like the others, and exits with the second argument
 * pair      the same for ranks 2 and 3, which exit once there is a file "exit"
 * all       as "writes", for all members at once
 * last      rank 0 sends to rank 5, which takes it only after the others have left
 * meet      the same at a file "receive", and all meet before they leave
 * stuck     rank 2 polls for ever, as a call that no revocation ends would
 * saves     the ranks below the second argument answer SIGTERM with a commit, and the others die
 * exits     as "saves", but the others catch it and exit
 * requeues  as "exits", with 75
 * closes    as "saves", but the others have closed their handles
 * warned    all commit once; ranks 2 and 3 catch SIGTERM, commit again, and leave
 * fails     ranks 2 and 3 leave, and rank 2 exits with 5
 * early     the ranks from the second argument on exit with 0 before they attach
 * late      rank 7 attaches once there is a file "attach" */
#include <dlfcn.h>
#include <pset_mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { MEMBERS = 6, CELLS = 1 << 16, SUMS_BEFORE_LEAVING = 3 };
static int cells[2][CELLS];
static const char* play;
static int number;
static pset_result met;
static int world_rank;
static volatile sig_atomic_t last_signal;

static int plays(const char* name) { return strcmp(play, name) == 0; }

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
}

static int is_to_leave(int rank, int size) {
  return (plays("by_turns") && rank == 1 && size > 2) || (plays("writes") && world_rank == 2) ||
         ((plays("fails") || plays("pair")) && world_rank / 2 == 1);
}

static void write_results(void) {
  await_file("write");
  puts("results written");
}

static int leave(pset_process* me) {
  if (pset_leave(me, PSET_FOREVER) != PSET_OK) return 1;
  if (plays("fails")) return world_rank == 2 ? 5 : 0;
  if (!plays("by_turns")) write_results();
  if (plays("pair")) await_file("exit");
  return world_rank == 2 ? number : 0;
}

static pset_status meet(pset_process* me) { return pset_meet(me, met.set, 0, PSET_FOREVER, NULL); }

static void poll_for_ever(void) {
  int (*poll)(void) = NULL; /* with which Open MPI's own waits spin */
  *(void**)&poll = dlsym(RTLD_DEFAULT, "opal_progress");
  for (;; usleep(100)) poll();
}

static int is_revoked(MPI_Comm comm) {
  int found = 0;
  return MPI_Iprobe(0, 0, comm, &found, MPI_STATUS_IGNORE) != MPI_SUCCESS;
}

/* No rank may leave before all are out of their rebuilds, and the cell is sent. */
static int hand_over_last_cell(pset_process* me, MPI_Comm all) {
  if (world_rank == 0 && MPI_Send(cells[0], 1, MPI_INT, MEMBERS - 1, 0, all)) return 1;
  if (meet(me) != PSET_OK) return 1;
  if (world_rank != MEMBERS - 1) return MPI_SUCCESS;
  dprintf(1, "the last rank is slow\n");
  if (plays("meet")) await_file("receive");
  while (plays("last") && !is_revoked(all)) usleep(10000);
  return MPI_Recv(cells[0], 1, MPI_INT, 0, 0, all, MPI_STATUS_IGNORE);
}

static void note_signal(int signal) { last_signal = signal; }

static int save_at_sigterm(pset_process* me, pset_mpi* mpi) {
  if (meet(me) != PSET_OK) return 1;
  if (world_rank < number || plays("exits") || plays("requeues")) signal(SIGTERM, note_signal);
  if (world_rank >= number && plays("closes")) pset_mpi_close(mpi);
  dprintf(1, "rank %d awaits SIGTERM\n", world_rank);
  while (last_signal == 0) usleep(10000);
  if (world_rank >= number) return plays("requeues") ? 75 : 0;
  write_results();
  fflush(stdout);
  const pset_status status = pset_commit(me, "coupled", 1, 7, PSET_FOREVER, NULL);
  dprintf(1, "rank %d has %s\n", world_rank, status == PSET_OK ? "committed" : "no commit");
  return 0;
}

static int leave_at_sigterm(pset_process* me) {
  static int has_begun;
  if (has_begun++ || world_rank >= MEMBERS) return 0;
  if (world_rank / 2 == 1) signal(SIGTERM, note_signal);
  if (world_rank == 0 && pset_commit(me, "coupled", 1, 1, PSET_FOREVER, NULL)) exit(1);
  if (meet(me) != PSET_OK) exit(1);
  dprintf(1, "rank %d awaits SIGTERM\n", world_rank);
  if (world_rank / 2 != 1) return 0;
  while (last_signal == 0) usleep(10000);
  if (world_rank == 2) {
    await_file("write");
    if (pset_commit(me, "coupled", 1, 7, PSET_FOREVER, NULL) == PSET_OK) dprintf(1, "committed\n");
  }
  return 1;
}

int main(int argc, char** argv) {
  if (argc < 2 || pset_mpi_init() != PSET_OK) return 2;
  play = argv[1];
  if (argc > 2) number = (int)strtol(argv[2], NULL, 10);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  if (plays("early") && world_rank >= number) return MPI_Finalize();
  if (plays("late") && world_rank == 7) await_file("attach");
  pset_process* me = NULL;
  pset_mpi* mpi = NULL;
  if (pset_attach(NULL, PSET_FOREVER, &me) != PSET_OK ||
      pset_mpi_open(me, "coupled", (const char*[]){"coupled"}, 1, &mpi) != PSET_OK) {
    return 1;
  }
  if (plays("all") && world_rank < MEMBERS) return leave(me);
  MPI_Comm all = MPI_COMM_NULL;
  int size = 0;
  while (pset_mpi_rebuild(mpi, 0, PSET_FOREVER, &all, &met) == PSET_OK) {
    int rank = 0;
    MPI_Comm_rank(all, &rank);
    MPI_Comm_size(all, &size);
    dprintf(1, "rank %d is one of %d\n", world_rank, size);
    if (plays("saves") || plays("exits") || plays("requeues") || plays("closes"))
      return save_at_sigterm(me, mpi);
    if (plays("warned") && leave_at_sigterm(me)) return leave(me);
    if (plays("stuck") && world_rank == 2) poll_for_ever();
    if (plays("last") || plays("meet")) {
      if (hand_over_last_cell(me, all) != MPI_SUCCESS) continue;
      return plays("meet") && meet(me) != PSET_OK ? 1 : leave(me);
    }
    for (int sums = 1; !MPI_Allreduce(cells[0], cells[1], CELLS, MPI_INT, MPI_SUM, all); ++sums) {
      if (sums == SUMS_BEFORE_LEAVING && is_to_leave(rank, size)) return leave(me);
    }
  }
  if (size == 0 || plays("last")) return 0;
  write_results();
  return 0;
}
