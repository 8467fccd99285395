#include "collectives.hpp"

#include <mpi-ext.h>

#include <span>
#include <utility>

#include "derived.hpp"
#include "generation.hpp"
#include "internals.hpp"
#include "polling_for.hpp"

namespace pset::mpi {
namespace {

// Open MPI's own call refuses a null handle.
bool is_in_vain(MPI_Comm comm) {
  return comm != nullptr && comm != MPI_COMM_NULL && is_revoked(comm);
}

// No rebuild replaces MPI_COMM_SELF or a copy of it, and no peer waits on one.
bool is_own_for_good(MPI_Comm comm) {
  return is_alone_in(comm) && !Generation::is_thread_creating() && !owner_of(comm);
}

template <typename Call>
int run_collective(MPI_Comm comm, Call call) {
  if (!is_in_vain(comm)) return follow(comm, call);
  PMPI_Comm_call_errhandler(comm, MPIX_ERR_REVOKED);
  return MPIX_ERR_REVOKED;
}

template <typename Call>
int begin_collective(MPI_Comm comm, MPI_Request* request, Call call) {
  return is_in_vain(comm) ? begin_in_vain(comm, request) : call();
}

std::atomic<RequestFields::Free> real_free_of_idle = nullptr;

int start_idle(size_t count, MPI_Request* requests) {
  for (MPI_Request request : std::span(requests, count)) {
    RequestFields& fields = fields_of(request);
    fields.end_with(is_revoked(fields.comm) ? MPIX_ERR_REVOKED : MPI_SUCCESS);
  }
  return MPI_SUCCESS;
}

int free_idle(MPI_Request* request) {
  // Only Open MPI can release the last reference.
  auto references = references_to(fields_of(*request).comm);
  if (references > 1) --references;
  return real_free_of_idle.load()(request);
}

// A persistent one with nothing to do would not know its communicator.
template <typename Call>
int prepare_collective(MPI_Comm comm, MPI_Request* request, Call call) {
  if (const int error = call(); error != MPI_SUCCESS) return error;
  RequestFields& fields = fields_of(*request);
  if (fields.type != RequestFields::kNothingToDo) return MPI_SUCCESS;
  ++references_to(comm);
  fields.type = RequestFields::kCollective;
  fields.comm = comm;
  fields.start = start_idle;
  real_free_of_idle = std::exchange(fields.free, free_idle);
  return MPI_SUCCESS;
}

}  // namespace

// This can't wait for the call's return: on its way there it frees buffers of its own.
void Collective::note(int error) {
  if (error == MPI_SUCCESS || error_ != MPI_SUCCESS) return;
  error_ = MPIX_ERR_REVOKED;
  if (comm_ != MPI_COMM_NULL && !is_own_for_good(comm_)) PMPIX_Comm_revoke(comm_);
  for (MPI_Request request : requests_) {
    if (comm_ == MPI_COMM_NULL && !Generation::is_thread_creating())
      PMPIX_Comm_revoke(fields_of(request).comm);  // a file has a communicator of its own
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
#define PSET_STAND_IN_AS(name, parameters, arguments, wrapper, ...)          \
  extern "C" [[gnu::weak, gnu::visibility("default")]] int name parameters { \
    static const auto call = pset::mpi::original(name, __func__);            \
    return pset::mpi::wrapper(__VA_ARGS__, [&] { return call arguments; });  \
  }
#define PSET_STAND_IN(name, ...)            \
  PSET_STAND_IN_AS(MPI_##name, __VA_ARGS__) \
  PSET_STAND_IN_AS(PMPI_##name, __VA_ARGS__)
#define PSET_FOLLOW(name, parameters, arguments) \
  PSET_STAND_IN(name, parameters, arguments, follow, comm)

// Open MPI looks at the revocation only in a message, and a collective of one rank or of no data
// sends none. `begin` names the form that does not block.
#define PSET_LIST(...) __VA_ARGS__
#define PSET_COLLECTIVE(name, begin, parameters, arguments)                                \
  PSET_STAND_IN(name, parameters, arguments, run_collective, comm)                         \
  PSET_STAND_IN(begin, (PSET_LIST parameters, MPI_Request * request),                      \
                (PSET_LIST arguments, request), begin_collective, comm, request)           \
  PSET_STAND_IN(name##_init, (PSET_LIST parameters, MPI_Info info, MPI_Request * request), \
                (PSET_LIST arguments, info, request), prepare_collective, comm, request)

// The shapes of their arguments.
#define PSET_FOLLOW_EVEN(name, begin)                                                      \
  PSET_COLLECTIVE(name, begin,                                                             \
                  (const void* from, int count, MPI_Datatype type, void* to, int to_count, \
                   MPI_Datatype to_type, MPI_Comm comm),                                   \
                  (from, count, type, to, to_count, to_type, comm))
#define PSET_FOLLOW_ROOTED(name, begin)                                                    \
  PSET_COLLECTIVE(name, begin,                                                             \
                  (const void* from, int count, MPI_Datatype type, void* to, int to_count, \
                   MPI_Datatype to_type, int root, MPI_Comm comm),                         \
                  (from, count, type, to, to_count, to_type, root, comm))
#define PSET_FOLLOW_GATHERV(name, begin)                                                        \
  PSET_COLLECTIVE(name, begin,                                                                  \
                  (const void* from, int count, MPI_Datatype type, void* to, const int* counts, \
                   const int* starts, MPI_Datatype to_type, MPI_Comm comm),                     \
                  (from, count, type, to, counts, starts, to_type, comm))
#define PSET_FOLLOW_UNEVEN(name, begin, Start, Types)                                   \
  PSET_COLLECTIVE(                                                                      \
      name, begin,                                                                      \
      (const void* from, const int* counts, const Start* starts, Types types, void* to, \
       const int* to_counts, const Start* to_starts, Types to_types, MPI_Comm comm),    \
      (from, counts, starts, types, to, to_counts, to_starts, to_types, comm))
#define PSET_FOLLOW_REDUCTION(name, begin, Count)                                             \
  PSET_COLLECTIVE(                                                                            \
      name, begin,                                                                            \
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
PSET_COLLECTIVE(Barrier, Ibarrier, (MPI_Comm comm), (comm))
PSET_COLLECTIVE(Bcast, Ibcast,
                (void* buffer, int count, MPI_Datatype type, int root, MPI_Comm comm),
                (buffer, count, type, root, comm))
PSET_COLLECTIVE(Reduce, Ireduce,
                (const void* from, void* to, int count, MPI_Datatype type, MPI_Op op, int root,
                 MPI_Comm comm),
                (from, to, count, type, op, root, comm))
PSET_COLLECTIVE(Gatherv, Igatherv,
                (const void* from, int count, MPI_Datatype type, void* to, const int* counts,
                 const int* starts, MPI_Datatype to_type, int root, MPI_Comm comm),
                (from, count, type, to, counts, starts, to_type, root, comm))
PSET_COLLECTIVE(Scatterv, Iscatterv,
                (const void* from, const int* counts, const int* starts, MPI_Datatype type,
                 void* to, int count, MPI_Datatype to_type, int root, MPI_Comm comm),
                (from, counts, starts, type, to, count, to_type, root, comm))
PSET_FOLLOW_ROOTED(Gather, Igather)
PSET_FOLLOW_ROOTED(Scatter, Iscatter)
PSET_FOLLOW_EVEN(Allgather, Iallgather)
PSET_FOLLOW_EVEN(Alltoall, Ialltoall)
PSET_FOLLOW_EVEN(Neighbor_allgather, Ineighbor_allgather)
PSET_FOLLOW_EVEN(Neighbor_alltoall, Ineighbor_alltoall)
PSET_FOLLOW_GATHERV(Allgatherv, Iallgatherv)
PSET_FOLLOW_GATHERV(Neighbor_allgatherv, Ineighbor_allgatherv)
PSET_FOLLOW_UNEVEN(Alltoallv, Ialltoallv, int, MPI_Datatype)
PSET_FOLLOW_UNEVEN(Alltoallw, Ialltoallw, int, const MPI_Datatype*)
PSET_FOLLOW_UNEVEN(Neighbor_alltoallv, Ineighbor_alltoallv, int, MPI_Datatype)
PSET_FOLLOW_UNEVEN(Neighbor_alltoallw, Ineighbor_alltoallw, MPI_Aint, const MPI_Datatype*)
PSET_FOLLOW_REDUCTION(Allreduce, Iallreduce, int)
PSET_FOLLOW_REDUCTION(Reduce_scatter, Ireduce_scatter, const int*)
PSET_FOLLOW_REDUCTION(Reduce_scatter_block, Ireduce_scatter_block, int)
PSET_FOLLOW_REDUCTION(Scan, Iscan, int)
PSET_FOLLOW_REDUCTION(Exscan, Iexscan, int)
// When their send fails, these leave their receive open, or cancel one that they have not begun.
PSET_FOLLOW_EXCHANGE(Sendrecv, MPI_Status*)
PSET_FOLLOW_EXCHANGE(Isendrecv, MPI_Request*)
// These run collectives of their own as they make a communicator, a window or a file.
PSET_FOLLOW(Comm_split, (MPI_Comm comm, int color, int key, MPI_Comm* made),
            (comm, color, key, made))
PSET_FOLLOW(Comm_split_type, (MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* made),
            (comm, type, key, info, made))
PSET_FOLLOW(Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm* made), (comm, group, made))
PSET_FOLLOW(Intercomm_merge, (MPI_Comm comm, int high, MPI_Comm* made), (comm, high, made))
PSET_FOLLOW(Intercomm_create,
            (MPI_Comm comm, int leader, MPI_Comm bridge, int other_leader, int tag, MPI_Comm* made),
            (comm, leader, bridge, other_leader, tag, made))
PSET_FOLLOW(Cart_sub, (MPI_Comm comm, const int* kept_axes, MPI_Comm* made),
            (comm, kept_axes, made))
PSET_FOLLOW(Dist_graph_create,
            (MPI_Comm comm, int count, const int* nodes, const int* degrees, const int* targets,
             const int* weights, MPI_Info info, int reorder, MPI_Comm* made),
            (comm, count, nodes, degrees, targets, weights, info, reorder, made))
PSET_FOLLOW(Win_allocate,
            (MPI_Aint size, int unit, MPI_Info info, MPI_Comm comm, void* base, MPI_Win* made),
            (size, unit, info, comm, base, made))
PSET_FOLLOW(Win_allocate_shared,
            (MPI_Aint size, int unit, MPI_Info info, MPI_Comm comm, void* base, MPI_Win* made),
            (size, unit, info, comm, base, made))
PSET_FOLLOW(Win_create,
            (void* base, MPI_Aint size, int unit, MPI_Info info, MPI_Comm comm, MPI_Win* made),
            (base, size, unit, info, comm, made))
PSET_FOLLOW(Win_create_dynamic, (MPI_Info info, MPI_Comm comm, MPI_Win* made), (info, comm, made))
PSET_FOLLOW(File_open, (MPI_Comm comm, const char* name, int mode, MPI_Info info, MPI_File* made),
            (comm, name, mode, info, made))
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
