/* MPI communicators that follow pset's sets. Needs Open MPI 5.0, and `pset launch` or `pset run`.
 *
 * Membership comes only from pset. Every member must be attached with its rank in MPI_COMM_WORLD,
 * which is the default. Use a pset_mpi from one thread at a time. */
#ifndef PSET_MPI_H
#define PSET_MPI_H

#include <mpi.h>

#include "pset.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct pset_mpi pset_mpi;

/* Takes the place of MPI_Init. It asks for MPI_THREAD_MULTIPLE, makes MPI's errors return, keeps
 * revocations local and ignores SIGPIPE. A message on MPI_COMM_WORLD then ends the job.
 * MPI_Finalize deletes MPI_COMM_SELF's attributes and finishes this rank's sends, with no barrier.
 * If there were any and the set meets again, pset_mpi_rebuild kills the process.
 *
 * From then on MPI_Abort ends the job with its code, or with 1 for 0. If a fault has struck since
 * this process's last rebuild, it only exits with that, which is a crash like any other. */
pset_status pset_mpi_init(void);

/* Names the communicators to make: "ocean" for a set's, "ocean:coupler" for an inter-communicator
 * between two sets with no member in common. All must lie within the set `whole`, and all of its
 * members must give the same list. `process` must outlive the result, which takes over its
 * pset_descriptor. At most 64 handles can be open. */
pset_status pset_mpi_open(pset_process* process, const char* whole, const char* const* names,
                          size_t count, pset_mpi** mpi);

/* pset_rebuild on `whole`, and then one communicator for each name, from the meeting's view.
 * Ranks are those of the sets; a process gets MPI_COMM_NULL where it is no member, and everywhere
 * after a failure. If a member dies meanwhile, the call starts over. After PSET_TIMED_OUT the next
 * call goes on waiting for the same communicators.
 *
 * When `whole` changes or this process is evicted, the communicators are revoked, and so are those
 * derived from them: every MPI call on them, blocked or new, returns
 * an error. Call this again then, or after any other MPI error. If `whole` has not changed, the
 * call asks for a new version, which brings the other members here too. A version with members of
 * several launches is waited out, as one with a vacant rank is. If a connection between two
 * members has broken, the call kills one of them. `result` is as for pset_rebuild, and may be NULL.
 * On success, no request that was freed while under way touches its buffer again, and $PSET_STAMP
 * is the meeting's. So are $PSET_VERSION and $PSET_WORLD_JOB, if `whole` is the launcher's set.
 *
 * A process that has dropped out of `whole` is dead to the others' MPI, and can't come back. After
 * PSET_EVICTED it should exit. If MPI keeps it from getting here, the library kills it.
 * The launcher does, if it has lost its place and neither comes here nor closes the handle. */
pset_status pset_mpi_rebuild(pset_mpi* mpi, int64_t value, int64_t timeout_ms, MPI_Comm* comms,
                             pset_result* result);

/* Under `pset launch --keep`, if `whole` is the launcher's set: the number of the checkpoint that
 * the last rebuild has put in $PSET_KEEP/last. It is the same on all ranks, survivors and spares
 * alike. PSET_NO_VALUE if there is none. After a fault pset_keep may give PSET_SUPERSEDED: rebuild
 * then. */
int64_t pset_mpi_kept(const pset_mpi* mpi);

/* Revokes the communicators and frees the handle. */
void pset_mpi_close(pset_mpi* mpi);

/* Why this thread's last pset_mpi_* call failed. Valid until its next one. */
const char* pset_mpi_error_message(void);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif /* PSET_MPI_H */
