/* pset: one agreed, versioned directory of named process sets for a parallel job.
 *
 * Every function is thread-safe. None prints, exits or installs a signal handler. Views and sets
 * never change, and stay valid until freed, even after their process has left. Timeouts are in
 * milliseconds. */
#ifndef PSET_H
#define PSET_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

#define PSET_FOREVER ((int64_t)-1) /* as a timeout: no deadline */
#define PSET_NO_VALUE INT64_MAX    /* at a meeting: "I have no value", as a spare says */
#define PSET_VACANT ((uint32_t)0)  /* as a member: nobody holds this rank */
#define PSET_ANY_SPARE UINT32_MAX  /* as a member in a change: any waiting spare */
#define PSET_MAX_NAME 41           /* bytes of [A-Za-z0-9_.-], so name@version fits in 62 */
#define PSET_MAX_CONTACT 64        /* bytes */

typedef enum pset_status {
  PSET_OK = 0,
  PSET_PENDING = 1,    /* pset_test: not finished yet */
  PSET_NO_QUORUM = 2,  /* no majority is in reach, or too much waits; nothing was sent */
  PSET_UNKNOWN = 3,    /* a change was sent; publish the same change again to learn its fate */
  PSET_CONFLICT = 4,   /* a condition of the change does not hold; nothing changed */
  PSET_SUPERSEDED = 5, /* a newer version has taken this one's place */
  PSET_EVICTED = 6,    /* the job has gone on without this process; see pset_rejoin */
  PSET_ENDED = 7,      /* the job has ended */
  PSET_NOT_FOUND = 8,  /* no such set, version or process as of what this node knows */
  PSET_NOT_YET = 9,    /* the version is above the newest that this node knows of that set */
  PSET_TIMED_OUT = 10,
  PSET_UNREACHABLE = 11, /* the node's daemon does not answer */
  PSET_BAD_ARGUMENT = 12,
  PSET_SYSTEM_ERROR = 13, /* out of memory, descriptors or threads; or commits were lost */
  PSET_UNDERCUT = 14      /* a repeated commit once took effect, but a meeting has agreed on less */
} pset_status;

typedef struct pset_process pset_process; /* one attachment to the job */
typedef struct pset_view pset_view;       /* the whole directory at one epoch */
typedef struct pset_set pset_set;         /* name@version: an ordered list of processes */
typedef struct pset_change pset_change;   /* edits to publish as one epoch */
typedef struct pset_request pset_request; /* a call that has been started */

/* A fixed word for a status, such as "no quorum". */
const char* pset_status_name(pset_status status);
/* Why this thread's last call failed. Valid until its next call. */
const char* pset_error_message(void);

/* What a call returns. The call overwrites it; pset_result_clear frees what it holds. To keep the
 * view or the set, take the pointer and store NULL in its place. */
typedef struct pset_result {
  pset_view* view;  /* latest, wait, publish, meet, rebuild */
  pset_set* set;    /* lookup, history, meet, rebuild */
  int64_t value;    /* meet, rebuild: the least value given. With PSET_ENDED: the job's status */
  uint64_t meeting; /* meet, rebuild: the meeting's number within its version, from 1 */
  uint64_t skipped; /* wait: epochs left out between the previous view and this one */
} pset_result;
void pset_result_clear(pset_result* result);

/* ---- Coming and going ---- */

typedef enum pset_role {
  PSET_ROLE_LAYOUT = 0,  /* what the layout gives this rank; a spare if the rank came before */
  PSET_ROLE_SPARE = 1,   /* a spare, whatever the layout says */
  PSET_ROLE_OBSERVER = 2 /* a tool: reads and publishes, has no id and is in no set */
} pset_role;

typedef struct pset_options {
  const char* directory; /* the node's daemon directory; NULL: $PSET_DIR */
  int64_t launch;        /* which launch started this process; -1: $PSET_LAUNCH, or else 0 */
  int64_t rank;          /* its rank there; -1: $PSET_RANK, or Open MPI's, PMI's or Slurm's */
  const char* contact;   /* how peers reach it; may be NULL */
  pset_role role;
  int manual_heartbeat; /* nonzero: only pset_heartbeat shows life, so hangs are caught too */
} pset_options;
#define PSET_OPTIONS_INIT \
  { NULL, -1, -1, NULL, PSET_ROLE_LAYOUT, 0 }

/* Names the processes that can stand in for each other, such as the ranks of one mpirun: a spare
 * only takes a place of its own family, or of one that has died out. It holds for this OS process's
 * later attaches; NULL or "" is the family of all who name none. */
void pset_use_family(const char* family);

/* Joins the job, waiting for the daemon and the job to start. NULL options are the defaults. */
pset_status pset_attach(const pset_options* options, int64_t timeout_ms, pset_process** process);
/* Leaves cleanly: the process's ranks are given up and use no spare. */
pset_status pset_leave(pset_process* process, int64_t timeout_ms);
/* Comes back as a spare with a new id. A process that is still in the job leaves first.
 * PSET_EVICTED means that an operator has retired its node, so it can't come back. */
pset_status pset_rejoin(pset_process* process, int64_t timeout_ms);
/* Frees the handle. If the process has not left, the job treats it as crashed. */
void pset_detach(pset_process* process);
/* Ends the job: every wait returns PSET_ENDED, and the daemons stop. */
pset_status pset_end(pset_process* process, int status, const char* reason, int64_t timeout_ms);
/* The process's id, which is never reused; 0 until it has attached, and for an observer. */
uint32_t pset_id(const pset_process* process);
uint64_t pset_job(const pset_process* process);
void pset_heartbeat(pset_process* process);

/* ---- Reading ---- */

/* A view no older than any change committed before this call. A minority refuses within 2 s. */
pset_status pset_latest(pset_process* process, int64_t timeout_ms, pset_result* result);
/* A committed version; PSET_SUPERSEDED if the process has been given a newer one. It waits only for
 * its daemon's answer, and for a version that pset_check has foretold. */
pset_status pset_lookup(pset_process* process, const char* name, uint64_t version,
                        int64_t timeout_ms, pset_result* result);
/* Any committed version, marked as history: it can't be met on. */
pset_status pset_history(pset_process* process, const char* name, uint64_t version,
                         int64_t timeout_ms, pset_result* result);
/* The next view after the newest that this process has been given. */
pset_status pset_wait(pset_process* process, int64_t timeout_ms, pset_result* result);

typedef enum pset_state {
  PSET_STATE_UNCHANGED = 0, /* as far as this node knows */
  PSET_STATE_CHANGED = 1,   /* a newer version is here or on its way, or the job has ended */
  PSET_STATE_EVICTED = 2,
  PSET_STATE_OUT_OF_TOUCH = 3 /* the daemon has been gone, or heard no majority, for a while */
} pset_state;
/* For every time step: makes no system call unless the process is far behind, and waits only after
 * a suspension. It is advice, never a 'latest'. */
pset_state pset_check(pset_process* process, const pset_set* set);

/* Says that this process cares about `name`, and spares it the wake-ups for other sets. Call it
 * once for each name. The descriptor and pset_wait may then sleep through the changes of any set
 * that the process has not followed, checked, looked up or met on. Every call still sees those
 * changes, and pset_wait still gives every view in order. It never waits, and the set need not
 * exist yet. */
pset_status pset_follow(pset_process* process, const char* name);

/* ---- Meeting ---- */

/* Waits until every member has arrived with this version. Then all get the same view and the least
 * of their values (see pset_commit if nobody has one); or else all get PSET_SUPERSEDED. After
 * PSET_TIMED_OUT the arrival stands, the error message names the missing ranks, and the same call
 * collects that meeting's outcome. */
pset_status pset_meet(pset_process* process, const pset_set* set, int64_t value, int64_t timeout_ms,
                      pset_result* result);
/* Meets on the newest version of `name` until a meeting holds. A spare waits here until it is a
 * member. A nonzero `newer_than` asks for a version above it, even if nobody has died. So does
 * a process that pset_check has told it is out of touch, since its peers have not stopped. */
pset_status pset_rebuild(pset_process* process, const char* name, int64_t value,
                         uint64_t newer_than, int64_t timeout_ms, pset_result* result);
/* For a spare of a pool that serves many sets: waits until the process is a member of any set whose
 * name starts with `prefix`, and rebuilds on that with no value. pset_set_name(result->set) tells
 * which. NULL or "" stands for all names. Of several such sets, it takes one that has met before,
 * and then the largest. */
pset_status pset_rebuild_any(pset_process* process, const char* prefix, int64_t timeout_ms,
                             pset_result* result);

/* From now on this process counts as having come, with no value, to the first meeting on every
 * version of `name`. If all members and spares do this, a repair needs no word from any of them.
 * But the meeting then no longer shows that they have stopped. It never waits. */
pset_status pset_offer(pset_process* process, const char* name);

/* Commits a value, such as the number of a complete checkpoint, if name@version is still current;
 * PSET_SUPERSEDED if not. It makes no new version, and an observer may call it. A meeting on `name`
 * at which nobody has a value gives the last one that was committed or agreed. A repeat after
 * PSET_UNKNOWN gives PSET_UNDERCUT if a meeting has lowered the value, and it is too late to commit
 * again: keep both checkpoints then. */
pset_status pset_commit(pset_process* process, const char* name, uint64_t version, int64_t value,
                        int64_t timeout_ms, pset_result* result);

/* Under `pset launch --keep`: seals the files in $PSET_KEEP/next as this rank's part of checkpoint
 * `number`, and leaves that folder empty. Every rank must seal the same rising numbers. It needs no
 * attachment and no barrier, and waits only for the rank's previous checkpoint, for 10 s at most.
 * PSET_TIMED_OUT if the ranks are too far apart: the folder is emptied, and nothing is kept. Go on.
 * PSET_BAD_ARGUMENT if the files are too large, or one is still open for writing. */
pset_status pset_keep(int64_t number);

typedef enum pset_keep_level { PSET_IN_MEMORY = 0, PSET_ON_DISK = 1 } pset_keep_level;

/* Waits until checkpoint `number`, which this rank has sealed, or a later one is committed in
 * memory, or is on disk under --flush. PSET_ON_DISK asks for that flush. `reached`, unless it is
 * NULL, gets the number of the one that is. With PSET_NO_VALUE as `number` it only looks, and gives
 * PSET_NO_VALUE if there is none. It needs no attachment and no barrier. PSET_NOT_FOUND if the
 * checkpoint was skipped or dropped. PSET_SYSTEM_ERROR if its flush has failed. */
pset_status pset_keep_wait(int64_t number, pset_keep_level level, int64_t timeout_ms,
                           int64_t* reached);

/* Under --flush: gives up every checkpoint from `number` on, and restarts the world from the newest
 * before it. PSET_NO_VALUE means the last committed. Any number of ranks may call it, and the world
 * goes back once. It returns when this world is over, so only ranks of the MPI library go on, and
 * must then rebuild. PSET_NOT_FOUND, with no change, if no checkpoint would be left. */
pset_status pset_keep_reject(int64_t number, const char* reason);

/* For a program that `pset launch` started: the result of the meeting that made its MPI world, read
 * from $PSET_WORLD_FILE. It needs no attachment. A rank in `set` is a rank in MPI_COMM_WORLD. */
pset_status pset_world(pset_result* result);
/* For a process manager: writes a meeting's result to a file, for pset_world to read. */
pset_status pset_world_save(const pset_result* met, int descriptor);
/* Tells `pset launch --progress-limit` that this rank has got further. Any thread may call it, with
 * no attachment. Without that flag it does nothing. It fails only if the first call can't reach the
 * launcher's memory; later calls make no system call. */
pset_status pset_progress(void);

/* ---- Changing ---- */

typedef enum pset_repair {
  PSET_REPAIR_REPLACE = 0,       /* a spare takes a dead process's rank */
  PSET_REPAIR_SHRINK = 1,        /* the rank is dropped */
  PSET_REPAIR_REPLACE_LAUNCH = 2 /* only a spare of the same launch takes it */
} pset_repair;

typedef enum pset_combination {
  PSET_UNION = 0,        /* follows its parents from now on: their order, without repeats */
  PSET_INTERSECTION = 1, /* of the parents as they are now, in the first one's order */
  PSET_DIFFERENCE = 2    /* the first parent as it is now, less the others */
} pset_combination;

/* `version` is the condition: the set must be at that version. Creating needs a free name. */
pset_change* pset_change_new(void);
void pset_change_free(pset_change* change);
pset_status pset_change_create(pset_change* change, const char* name, const uint32_t* members,
                               size_t count, pset_repair repair);
pset_status pset_change_combine(pset_change* change, const char* name, pset_combination how,
                                const char* const* parents, const uint64_t* versions, size_t count);
pset_status pset_change_delete(pset_change* change, const char* name, uint64_t version);
pset_status pset_change_add(pset_change* change, const char* name, uint64_t version,
                            const uint32_t* members, size_t count);
pset_status pset_change_remove(pset_change* change, const char* name, uint64_t version,
                               const uint32_t* members, size_t count);
pset_status pset_change_replace(pset_change* change, const char* name, uint64_t version,
                                uint32_t rank, uint32_t member);
/* Applies all of the edits in one epoch, or none, and returns a view no older than that epoch.
 * One pset_change is applied at most once, however often one process publishes it. */
pset_status pset_publish(pset_process* process, pset_change* change, int64_t timeout_ms,
                         pset_result* result);

/* ---- Start and poll: each is the call above without the wait ---- */

pset_status pset_attach_start(const pset_options* options, int64_t timeout_ms,
                              pset_process** process, pset_request** request);
pset_status pset_leave_start(pset_process* process, int64_t timeout_ms, pset_request** request);
pset_status pset_rejoin_start(pset_process* process, int64_t timeout_ms, pset_request** request);
pset_status pset_end_start(pset_process* process, int status, const char* reason,
                           int64_t timeout_ms, pset_request** request);
pset_status pset_latest_start(pset_process* process, int64_t timeout_ms, pset_request** request);
pset_status pset_lookup_start(pset_process* process, const char* name, uint64_t version,
                              int64_t timeout_ms, pset_request** request);
pset_status pset_history_start(pset_process* process, const char* name, uint64_t version,
                               int64_t timeout_ms, pset_request** request);
pset_status pset_wait_start(pset_process* process, int64_t timeout_ms, pset_request** request);
pset_status pset_meet_start(pset_process* process, const pset_set* set, int64_t value,
                            int64_t timeout_ms, pset_request** request);
pset_status pset_rebuild_start(pset_process* process, const char* name, int64_t value,
                               uint64_t newer_than, int64_t timeout_ms, pset_request** request);
pset_status pset_rebuild_any_start(pset_process* process, const char* prefix, int64_t timeout_ms,
                                   pset_request** request);
pset_status pset_commit_start(pset_process* process, const char* name, uint64_t version,
                              int64_t value, int64_t timeout_ms, pset_request** request);
pset_status pset_publish_start(pset_process* process, pset_change* change, int64_t timeout_ms,
                               pset_request** request);

/* PSET_PENDING, or else the call's outcome, after which the request is freed. A result counts as
 * given to the process at this moment. `result` may be NULL. */
pset_status pset_test(pset_request* request, pset_result* result);
/* Waits for the outcome, and frees the request. */
pset_status pset_finish(pset_request* request, pset_result* result);
/* Frees a request as if it had timed out. */
void pset_cancel(pset_request* request);
/* For a binding whose caller was interrupted: makes the meeting that it has just collected wait to
 * be collected again, as if the call had timed out. Ignores other results, and frees nothing. */
void pset_give_back(pset_process* process, const pset_result* met);

/* A descriptor to poll for reading, shared by this OS process's attachments to one daemon. It is
 * readable when a request may have finished or a view may have come. Call pset_acknowledge, which
 * clears it, and then pset_test or pset_check. Don't read or close it. */
int pset_descriptor(pset_process* process);
void pset_acknowledge(pset_process* process);

/* ---- What is in hand ---- */

void pset_view_free(pset_view* view);
uint64_t pset_view_epoch(const pset_view* view);
size_t pset_view_count(const pset_view* view);
/* The name of set `index`, in byte order; NULL if out of range. It lives as long as the view. */
const char* pset_view_name(const pset_view* view, size_t index);
/* 0 if the view has no such set. */
uint64_t pset_view_version(const pset_view* view, const char* name);
pset_status pset_view_set(const pset_view* view, const char* name, pset_set** set);
/* The indexes of the sets that hold `member`. Fills up to `capacity`; returns how many exist. */
size_t pset_view_sets_of(const pset_view* view, uint32_t member, size_t* indexes, size_t capacity);

void pset_set_free(pset_set* set);
const char* pset_set_name(const pset_set* set);
uint64_t pset_set_version(const pset_set* set);
uint64_t pset_set_epoch(const pset_set* set); /* the epoch that made this version */
uint32_t pset_set_size(const pset_set* set);  /* vacant ranks included */
uint32_t pset_set_vacancies(const pset_set* set);
int pset_set_is_history(const pset_set* set);
/* -1 if `member` is not in the set. */
int64_t pset_set_rank(const pset_set* set, uint32_t member);
/* PSET_VACANT if the rank is vacant or out of range. */
uint32_t pset_set_member(const pset_set* set, uint32_t rank);
/* Fills up to `capacity` members in rank order; returns the size. */
size_t pset_set_members(const pset_set* set, uint32_t* members, size_t capacity);
/* The rank in `to` of the process at `rank` in `from`; -1 if it has none. */
int64_t pset_set_translate(const pset_set* from, uint32_t rank, const pset_set* to);
/* The ranks of `to` whose holder differs in `from`. Fills up to `capacity`; returns how many. */
size_t pset_set_diff(const pset_set* from, const pset_set* to, uint32_t* ranks, size_t capacity);
/* A digest of the job, name, version and members, and of the meeting if the set or its view came
 * from one. Equal at all of that meeting's members: use it to tag communicators and messages. */
uint64_t pset_set_stamp(const pset_set* set);
/* For the set that a meeting returned: how many meetings have held on its name in all versions,
 * that one included. 0 for any other set. */
uint64_t pset_set_meetings(const pset_set* set);
/* For the same: the last value committed on its name before that meeting, or PSET_NO_VALUE. */
int64_t pset_set_committed(const pset_set* set);

typedef struct pset_member_info {
  uint32_t node;
  uint32_t launch;
  uint32_t rank; /* in its launch */
  char contact[PSET_MAX_CONTACT + 1];
} pset_member_info;
/* Describes any process that has been in a set given to `process`. One that has departed may have
 * an empty contact, and the longest dead are forgotten once the records pass 512 MiB. */
pset_status pset_describe(pset_process* process, uint32_t member, pset_member_info* info);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif /* PSET_H */
