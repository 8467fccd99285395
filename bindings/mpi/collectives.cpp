#include "collectives.hpp"

#include <mpi-ext.h>

#include <utility>

#include "internals.hpp"

namespace pset::mpi {

// This can't wait for the call's return: on its way there it frees buffers of its own.
void Collective::note(int error) {
  if (error == MPI_SUCCESS || error_ != MPI_SUCCESS) return;
  error_ = MPIX_ERR_REVOKED;
  if (comm_ != MPI_COMM_NULL) PMPIX_Comm_revoke(comm_);
  for (MPI_Request request : requests_) {
    while (!fields_of(request).is_complete() && !ompi_request_is_failed_fn(request))
      opal_progress();
  }
}

}  // namespace pset::mpi

// The program's handler may jump out of the call.
extern "C" [[gnu::visibility("default")]] int ompi_errhandler_invoke(void* handler, void* object,
                                                                     int kind, int error,
                                                                     const char* message) {
  static const auto invoke = pset::mpi::original(ompi_errhandler_invoke, __func__);
  pset::mpi::Collective::current = nullptr;
  return invoke(handler, object, kind, error, message);
}

// MPI_Intercomm_create ignores a failure to get the other side's list of members.
extern "C" [[gnu::visibility("default")]] int ompi_proc_unpack(void* packed, int count,
                                                               void* members, int* new_count,
                                                               void* new_members) {
  static const auto unpack = pset::mpi::original(ompi_proc_unpack, __func__);
  const pset::mpi::Collective* call = pset::mpi::Collective::current;
  if (call != nullptr && call->error() != MPI_SUCCESS) return call->error();
  return unpack(packed, count, members, new_count, new_members);
}

// C calls the first name and Fortran the second. A profiling tool's own first one is still reached.
#define PSET_FOLLOW_AS(name, parameters, arguments)                          \
  extern "C" [[gnu::weak, gnu::visibility("default")]] int name parameters { \
    static const auto call = pset::mpi::original(name, __func__);            \
    return pset::mpi::follow(comm, [&] { return call arguments; });          \
  }
#define PSET_FOLLOW(name, parameters, arguments)    \
  PSET_FOLLOW_AS(MPI_##name, parameters, arguments) \
  PSET_FOLLOW_AS(PMPI_##name, parameters, arguments)

// The shapes of their arguments.
#define PSET_FOLLOW_EVEN(name)                                                         \
  PSET_FOLLOW(name,                                                                    \
              (const void* from, int count, MPI_Datatype type, void* to, int to_count, \
               MPI_Datatype to_type, MPI_Comm comm),                                   \
              (from, count, type, to, to_count, to_type, comm))
#define PSET_FOLLOW_ROOTED(name)                                                       \
  PSET_FOLLOW(name,                                                                    \
              (const void* from, int count, MPI_Datatype type, void* to, int to_count, \
               MPI_Datatype to_type, int root, MPI_Comm comm),                         \
              (from, count, type, to, to_count, to_type, root, comm))
#define PSET_FOLLOW_GATHERV(name)                                                           \
  PSET_FOLLOW(name,                                                                         \
              (const void* from, int count, MPI_Datatype type, void* to, const int* counts, \
               const int* starts, MPI_Datatype to_type, MPI_Comm comm),                     \
              (from, count, type, to, counts, starts, to_type, comm))
#define PSET_FOLLOW_UNEVEN(name, Start, Types)                                                  \
  PSET_FOLLOW(name,                                                                             \
              (const void* from, const int* counts, const Start* starts, Types types, void* to, \
               const int* to_counts, const Start* to_starts, Types to_types, MPI_Comm comm),    \
              (from, counts, starts, types, to, to_counts, to_starts, to_types, comm))
#define PSET_FOLLOW_REDUCTION(name, Count)                                                    \
  PSET_FOLLOW(                                                                                \
      name,                                                                                   \
      (const void* from, void* to, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm), \
      (from, to, count, type, op, comm))
#define PSET_FOLLOW_EXCHANGE(name, Outcome)                                                     \
  PSET_FOLLOW(                                                                                  \
      name,                                                                                     \
      (const void* from, int count, MPI_Datatype type, int receiver, int tag, void* to,         \
       int to_count, MPI_Datatype to_type, int sender, int to_tag, MPI_Comm comm,               \
       Outcome outcome),                                                                        \
      (from, count, type, receiver, tag, to, to_count, to_type, sender, to_tag, comm, outcome)) \
  PSET_FOLLOW(name##_replace,                                                                   \
              (void* buffer, int count, MPI_Datatype type, int receiver, int tag, int sender,   \
               int to_tag, MPI_Comm comm, Outcome outcome),                                     \
              (buffer, count, type, receiver, tag, sender, to_tag, comm, outcome))

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
PSET_FOLLOW(Barrier, (MPI_Comm comm), (comm))
PSET_FOLLOW(Bcast, (void* buffer, int count, MPI_Datatype type, int root, MPI_Comm comm),
            (buffer, count, type, root, comm))
PSET_FOLLOW(Reduce,
            (const void* from, void* to, int count, MPI_Datatype type, MPI_Op op, int root,
             MPI_Comm comm),
            (from, to, count, type, op, root, comm))
PSET_FOLLOW(Gatherv,
            (const void* from, int count, MPI_Datatype type, void* to, const int* counts,
             const int* starts, MPI_Datatype to_type, int root, MPI_Comm comm),
            (from, count, type, to, counts, starts, to_type, root, comm))
PSET_FOLLOW(Scatterv,
            (const void* from, const int* counts, const int* starts, MPI_Datatype type, void* to,
             int count, MPI_Datatype to_type, int root, MPI_Comm comm),
            (from, counts, starts, type, to, count, to_type, root, comm))
PSET_FOLLOW_ROOTED(Gather)
PSET_FOLLOW_ROOTED(Scatter)
PSET_FOLLOW_EVEN(Allgather)
PSET_FOLLOW_EVEN(Alltoall)
PSET_FOLLOW_EVEN(Neighbor_allgather)
PSET_FOLLOW_EVEN(Neighbor_alltoall)
PSET_FOLLOW_GATHERV(Allgatherv)
PSET_FOLLOW_GATHERV(Neighbor_allgatherv)
PSET_FOLLOW_UNEVEN(Alltoallv, int, MPI_Datatype)
PSET_FOLLOW_UNEVEN(Alltoallw, int, const MPI_Datatype*)
PSET_FOLLOW_UNEVEN(Neighbor_alltoallv, int, MPI_Datatype)
PSET_FOLLOW_UNEVEN(Neighbor_alltoallw, MPI_Aint, const MPI_Datatype*)
PSET_FOLLOW_REDUCTION(Allreduce, int)
PSET_FOLLOW_REDUCTION(Reduce_scatter, const int*)
PSET_FOLLOW_REDUCTION(Reduce_scatter_block, int)
PSET_FOLLOW_REDUCTION(Scan, int)
PSET_FOLLOW_REDUCTION(Exscan, int)
// When their send fails, these leave their receive open, or cancel one that they have not begun.
PSET_FOLLOW_EXCHANGE(Sendrecv, MPI_Status*)
PSET_FOLLOW_EXCHANGE(Isendrecv, MPI_Request*)
// These run collectives of their own before they make a communicator.
PSET_FOLLOW(Comm_split, (MPI_Comm comm, int color, int key, MPI_Comm* made),
            (comm, color, key, made))
PSET_FOLLOW(Comm_split_type, (MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* made),
            (comm, type, key, info, made))
PSET_FOLLOW(Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm* made), (comm, group, made))
PSET_FOLLOW(Intercomm_merge, (MPI_Comm comm, int high, MPI_Comm* made), (comm, high, made))
PSET_FOLLOW(Intercomm_create,
            (MPI_Comm comm, int leader, MPI_Comm bridge, int other_leader, int tag, MPI_Comm* made),
            (comm, leader, bridge, other_leader, tag, made))
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
