/* For test_mpi_edges.py: the plays on windows. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pset_mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* It needs mpi.h first. */
#include <mpi-ext.h>

#include "plays.h"

static int poll_window(MPI_Win window) {
  int error = MPI_SUCCESS;
  for (int done = 0; !done && !error;) error = MPI_Win_test(window, &done);
  return error;
}

/* For a flag that nobody sets. */
static void spin_on_window(MPI_Win window, const char* call) {
  int flag = 0;
  while (strcmp(call, "sync") == 0 && !MPI_Win_sync(window)) continue;
  MPI_Request request = MPI_REQUEST_NULL;
  while (strcmp(call, "rget") == 0 &&
         !AND_WAIT(MPI_Rget(&flag, 1, MPI_INT, 2, 0, 1, MPI_INT, window, &request)))
    continue;
  while (strcmp(call, "relock") == 0 && !MPI_Win_unlock_all(window) && !MPI_Win_lock_all(0, window))
    continue;
  while (strcmp(call, "flush") == 0 &&
         !MPI_Fetch_and_op(NULL, &flag, MPI_INT, 2, 0, MPI_NO_OP, window) &&
         !MPI_Win_flush(2, window))
    continue;
}

/* As a program's last acts, where an error is fatal. */
static void tidy_up_shared_window(void) {
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  MPI_Win_lock_all(0, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL); /* or a rebuild could cut a slower rank's making */
  rebuild();
  EXPECT_TO(0, MPI_Win_sync(window) || MPI_Win_flush_all(window) || MPI_Win_unlock_all(window) ||
                   MPI_Win_free(&window));
}

/* Rank 1 never comes to free the window, and so may have had more to put. */
static void free_without_a_peer(void) {
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank != 1) {
    EXPECT_TO(1, MPI_Win_free(&window));
    expect(window == MPI_WIN_NULL, "the handle stays");
  }
  rebuild();
}

static void free_when_finished(const char* way) {
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (strcmp(way, "leave") == 0) pset_leave(me, PSET_FOREVER);
  if (strcmp(way, "end") == 0 && rank == 1) pset_end(me, 0, "done", PSET_FOREVER);
  while (MPI_Barrier(comms[0]) == MPI_SUCCESS) continue;
  EXPECT_TO(0, MPI_Win_free(&window));
}

static void await_lock_of_a_leaver(void) {
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 2) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window));
  pset_leave(me, PSET_FOREVER);
}

/* Rank 2 waits for a flag that nobody sets, and the job is ended. */
static void spin_across_the_end(void) {
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 2) spin_on_window(window, "sync");
  pset_end(me, 0, "", PSET_FOREVER);
}

/* No rebuild is due: it is done, or this rank or another has left, or the job has ended. */
static void use_old_windows(const char* after) {
  MPI_Win shared = MPI_WIN_NULL;
  MPI_Win wide = MPI_WIN_NULL;
  void* base = NULL;
  MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &shared);
  MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comms[0], &wide);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, wide);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (strcmp(after, "rebuild") == 0) rebuild();
  if (strcmp(after, "leave") == 0) pset_leave(me, PSET_FOREVER);
  if (strcmp(after, "anothers_leave") == 0 && rank == 0) pset_leave(me, PSET_FOREVER);
  if (strcmp(after, "late_end") == 0) { /* which follows a new version */
    pset_result met;
    MPI_Request request = MPI_REQUEST_NULL;
    pset_rebuild(me, "coupled", 0, pset_set_version(whole), PSET_FOREVER, &met);
    EXPECT_TO(1, AND_WAIT(MPI_Irecv(cells, 1, MPI_INT, 0, 0, comms[0], &request)));
    pset_meet(me, met.set, 0, PSET_FOREVER, NULL);
  }
  if (strstr(after, "end")) pset_end(me, 0, "", PSET_FOREVER);
  usleep(300000);
  const int kind = strstr(after, "leave") ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE;
  EXPECT_TO(0, MPI_Win_lock(kind, 0, 0, shared));
  for (int field = 0; field < 40; ++field, usleep(kind == MPI_LOCK_SHARED ? 40000 : 2000))
    EXPECT_TO(0, MPI_Win_sync(shared) || MPI_Win_flush(0, shared) || MPI_Win_sync(wide));
  EXPECT_TO(0, MPI_Win_unlock(0, shared));
  usleep(1100000);
  EXPECT_TO(0, MPI_Win_sync(shared) || MPI_Win_sync(wide));
  if (strcmp(after, "rebuild") == 0) pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (strcmp(after, "anothers_leave") == 0) pset_leave(me, PSET_FOREVER);
}

/* Rank 2 waits for rank 0 in that call, and rank 0 dies or rebuilds. */
static void deserted_epoch(const char* call, int dies, int is_shared) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Group all = MPI_GROUP_NULL;
  MPI_Group first = MPI_GROUP_NULL;
  void* base = NULL;
  if (is_shared) MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  if (!is_shared) MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Comm_group(comms[0], &all);
  MPI_Group_incl(all, 1, (int[]){0}, &first);
  const int locks = strncmp(call, "lock", 4) == 0;
  const int spins = strstr("sync flush rget relock", call) != NULL && !locks;
  if (rank == 2 && spins) MPI_Win_lock_all(0, window);
  if (rank == 2 && !locks && !spins) MPI_Win_post(first, 0, window);
  if (rank == 0 && locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 0 && dies) raise(SIGKILL);
  if (rank == 1 && dies) pause(); /* it goes with its node, so its rebuild would fail */
  if (rank == 2) {
    if (strcmp(call, "wait") == 0) EXPECT_TO(1, MPI_Win_wait(window));
    if (strcmp(call, "test") == 0) EXPECT_TO(1, poll_window(window));
    if (strcmp(call, "start") == 0) EXPECT_TO(1, MPI_Win_start(first, 0, window));
    if (strcmp(call, "lock") == 0) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window));
    if (strcmp(call, "lock_shared") == 0) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, window));
    if (strcmp(call, "lock_all") == 0) EXPECT_TO(1, MPI_Win_lock_all(0, window));
    if (spins) spin_on_window(window, call);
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

/* Rank 2's tries fill Open MPI's buffer for results with "locked", until rank 0 dies. */
static void contended_lock(void) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, 1, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 4) MPI_Win_lock_all(0, window);
  MPI_Barrier(comms[0]);
  int found = 0;
  for (const double end = MPI_Wtime() + 2; rank == 0;) {
    MPI_Iprobe(0, 0, comms[0], &found, MPI_STATUS_IGNORE);
    if (MPI_Wtime() > end) raise(SIGKILL);
  }
  if (rank == 1) pause();
  if (rank == 2) EXPECT_TO(1, MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, window));
  MPI_Barrier(comms[0]);
  rebuild();
}

/* These two ranks exchange no message in a rebuild, which would queue behind a transfer. */
enum { ORIGIN = 3, TARGET = 4 };
static const int last = 9;

static void begin_long_transfer(MPI_Win window) {
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  for (int put = 0; rank == ORIGIN && put < 1000; ++put)
    MPI_Put(cells, CELLS - 1, MPI_INT, TARGET, 1, CELLS - 1, MPI_INT, window);
  if (rank == ORIGIN) MPI_Put(&last, 1, MPI_INT, TARGET, 0, 1, MPI_INT, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
}

static void transfer_across_a_rebuild(void) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  begin_long_transfer(window);
  rebuild();
  expect(rank != TARGET || cells[0] == last, "a transfer has outlasted the rebuild");
}

static _Atomic double slow_until;

/* Open MPI reads its connections with this. */
/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name) */
__attribute__((visibility("default"))) ssize_t readv(int socket, const struct iovec* parts,
                                                     int count) {
  if (slow_until > 0 && MPI_Wtime() < slow_until) usleep(50000);
  return syscall(SYS_readv, socket, parts, count);
}

/* It takes longer than a rank may stand still in MPI. */
static void slow_transfer(void) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  if (rank == TARGET) slow_until = MPI_Wtime() + 17;
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  begin_long_transfer(window);
  rebuild();
}

/* The origin waits for reads that take longer than a process timeout. */
static void slow_read(void) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == ORIGIN) {
    slow_until = MPI_Wtime() + 10;
    for (int get = 0; get < 100; ++get)
      MPI_Get(cells, CELLS, MPI_INT, TARGET, 0, CELLS, MPI_INT, window);
    dprintf(1, "reading\n");
    MPI_Win_flush(TARGET, window);
  }
  MPI_Barrier(comms[0]);
  rebuild();
}

/* The target dies amid long reads, and all free the window. */
static void free_after_a_cut(void) {
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  if (rank == TARGET) slow_until = MPI_Wtime() + 3600;
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  for (int get = 0; rank == ORIGIN && get < 100; ++get)
    MPI_Get(cells, CELLS, MPI_INT, TARGET, 0, CELLS, MPI_INT, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == TARGET) raise(SIGKILL);
  MPI_Win_free(&window);
  rebuild();
}

/* Rank 3 leaves before it has answered a read by its neighbour. */
static void read_from_a_leaver(void) {
  static int got[CELLS];
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 3) pset_mpi_close(mpi); /* so that no thread polls */
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 2) MPI_Get(got, CELLS, MPI_INT, 3, 0, CELLS, MPI_INT, window);
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == 3) exit(pset_leave(me, PSET_FOREVER) != PSET_OK);
  if (rank == 2) EXPECT_TO(1, MPI_Win_flush(3, window));
  if (rank == 2) dprintf(1, "the read has ended\n");
  pause();
}

static int note_deletion(MPI_Win window, int key, void* deleted, void* state) {
  (void)window, (void)key, (void)state;
  *(int*)deleted = 1;
  return MPI_SUCCESS;
}

/* Of three windows, one is freed before the new version, one amid its transfer, and one after. */
static void free_amid_a_transfer(void) {
  MPI_Win windows[3];
  static int deleted[3];
  void* base = NULL;
  int key = 0;
  MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, note_deletion, &key, NULL);
  for (int one = 0; one < 3; ++one) {
    MPI_Win_allocate(sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], (void*)&base,
                     &windows[one]);
    MPI_Win_set_attr(windows[one], key, &deleted[one]);
  }
  MPI_Win_free(&windows[0]);
  expect(deleted[0], "a window was kept without a fault");
  begin_long_transfer(windows[1]);
  if (rank != 0) MPI_Win_free(&windows[1]);
  rebuild();
  if (rank == 0) MPI_Win_free(&windows[1]);
  MPI_Win_free(&windows[2]);
  expect(deleted[1] && deleted[2], "a window was kept after the rebuild");
}

/* The target frees the window, and rebuilds a second handle, on a set without the origin. */
static void free_beside_a_second_handle(void) {
  static int deleted;
  MPI_Win window = MPI_WIN_NULL;
  void* base = NULL;
  int key = 0;
  MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, note_deletion, &key, NULL);
  MPI_Win_allocate(sizeof cells, sizeof *cells, MPI_INFO_NULL, comms[0], (void*)&base, &window);
  MPI_Win_set_attr(window, key, &deleted);
  begin_long_transfer(window);
  if (rank >= TARGET) {
    pset_mpi* second = NULL;
    MPI_Comm atmosphere = MPI_COMM_NULL;
    MPI_Win_free(&window);
    pset_mpi_open(me, "atmosphere", (const char*[]){"atmosphere"}, 1, &second);
    expect(pset_mpi_rebuild(second, 0, PSET_FOREVER, &atmosphere, NULL) == PSET_OK, "no rebuild");
    expect(!deleted, "another set's rebuild has freed the window");
    pset_mpi_close(second);
  }
  rebuild();
  expect(rank < TARGET || deleted, "the window was kept after its own rebuild");
}

/* As at a deadlock within Open MPI. */
static int block_poll(void) {
  for (;;) pause();
  return 0;
}

/* As a debugger or a reduction of the program's may. */
static int delay_poll(void) {
  static atomic_flag has_slept = ATOMIC_FLAG_INIT;
  if (!atomic_flag_test_and_set(&has_slept)) sleep(18);
  return 0;
}

static void rebuild_with_hook(int (*hook)(void)) {
  int (*call_in_polls)(int (*)(void)) = NULL;
  *(void**)&call_in_polls = dlsym(RTLD_DEFAULT, "opal_progress_register");
  pset_meet(me, whole, 0, PSET_FOREVER, NULL);
  if (rank == ORIGIN) call_in_polls(hook);
  rebuild();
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

static void perform(const char* play) {
  if (strncmp(play, "epoch_", 6) == 0 && pset_set_version(whole) == 1)
    deserted_epoch(play + 6, 1, 0);
  if (strncmp(play, "version_in_", 11) == 0) deserted_epoch(play + 11, 0, 0);
  if (strncmp(play, "shared_", 7) == 0) deserted_epoch(play + 7, 0, 1);
  if (strcmp(play, "leaver") == 0) read_from_a_leaver();
  if (strcmp(play, "slow_read") == 0) slow_read();
  if (strncmp(play, "after_", 6) == 0) use_old_windows(play + 6);
  if (strcmp(play, "leavers_lock") == 0) await_lock_of_a_leaver();
  if (strcmp(play, "spin_across_the_end") == 0) spin_across_the_end();
  if (strcmp(play, "free_alone") == 0) free_without_a_peer();
  if (strncmp(play, "free_at_", 8) == 0) free_when_finished(play + 8);
  if (strcmp(play, "tidy_up") == 0) tidy_up_shared_window();
  if (strcmp(play, "contended_lock") == 0 && pset_set_version(whole) == 1) contended_lock();
  if (strcmp(play, "slow_transfer") == 0) slow_transfer();
  if (strcmp(play, "cut") == 0) {
    if (pset_set_version(whole) == 1) free_after_a_cut();
    MPI_Iprobe(0, 0, MPI_COMM_SELF, (int[]){0}, MPI_STATUS_IGNORE);
  }
  if (strcmp(play, "endless_poll") == 0 && pset_set_version(whole) == 1)
    rebuild_with_hook(block_poll);
  if (strcmp(play, "slow_poll") == 0) rebuild_with_hook(delay_poll);
  if (strcmp(play, "second_handle") == 0) free_beside_a_second_handle();
  if (strcmp(play, "free") == 0) free_amid_a_transfer();
  if (strncmp(play, "death_in_", 9) == 0 && pset_set_version(whole) == 1)
    transfers_beside_a_death(play + 9);
  if (strcmp(play, "open_transfer") == 0) transfer_across_a_rebuild();
  if (strcmp(play, "window") == 0) windows_amid_versions();
}

int main(int argc, char** argv) { return argc == 2 ? stage(perform, argv[1]) : 1; }
