// All that this library needs of Open MPI 5 beyond the MPI standard and its ULFM extension.
#pragma once

#include <mpi.h>

#include <functional>
#include <optional>

namespace pset::mpi {

// Before MPI_Init.
void tune_open_mpi();

// After MPI_Init: from now on, each thread that waits in MPI calls `hook` again and again. The hook
// returns 0.
void call_while_waiting(int (*hook)());

// A thread that waits in MPI polls again and again, which takes in messages for all threads.
using Poll = int (*)();

void poll_once();

// From now on `wrapper` runs in place of each poll. It returns what `poll` returns, or never: the
// other threads go on without its caller.
void wrap_polling(int (*wrapper)(Poll poll));

// For the library's threads: from now on this one's polls leave requests on files alone. Open MPI
// keeps those in a list without a lock.
void leave_files_to_the_program();

// These hooks see calls from every language, and those that Open MPI makes for files and windows.

// Making a communicator has two steps that wait for the other members, and that a revocation does
// not always end. `wrapper` runs in place of each, and returns its code, or nothing if it has left
// the step behind on another thread. `bridge` is the peer communicator of MPI_Intercomm_create; it
// and `parent` may be null pointers.
using Step = std::function<int()>;
void wrap_creation_steps(std::optional<int> (*wrapper)(MPI_Comm parent, MPI_Comm bridge,
                                                       const Step& step));
// `hook` runs near the end of each blocking call that makes a communicator, once that can be used.
// It gives the call's result.
void call_after_creation(int (*hook)(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge));
// `hook` runs as MPI_Comm_idup returns, and gives the request that the program gets in place of
// `begun`.
void call_after_idup(MPI_Request (*hook)(MPI_Comm made, MPI_Comm parent, MPI_Request begun));
// If `hook` returns false, the communicator only loses its attributes, and seems to be freed.
// `keep` gets it once that has succeeded.
void ask_before_freeing(bool (*hook)(MPI_Comm comm), void (*keep)(MPI_Comm comm));
// Runs their callbacks, newest first, until one fails. Returns MPI's code.
int delete_attributes(MPI_Comm comm);
// Whether that has met any attribute of the program's on MPI_COMM_SELF, as in MPI_Finalize.
bool has_run_last_callbacks();
// Each request that is open on it adds one.
int count_references(MPI_Comm comm);
// As with exit(), it is the code's low byte, but an abort never looks like a success.
inline int status_of_abort(int code) { return (code & 0xff) == 0 ? 1 : code & 0xff; }
// For MPI_Abort, and for a fatal error.
void call_before_abort(void (*hook)(int code));

// After a call that derives a communicator has failed, all later ones would wait for it for ever.
void forget_failed_creations();

// Makes each thread that waits in a probe look again whether its call has failed. A revocation does
// that once, which a thread misses if it has just looked and is not waiting yet.
void rouse_waiting_threads();

}  // namespace pset::mpi
