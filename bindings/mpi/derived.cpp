#include "derived.hpp"

#include <mpi-ext.h>

#include <thread>
#include <unordered_map>
#include <utility>

#include "chains.hpp"
#include "idup_tags.hpp"
#include "internals.hpp"
#include "open_mpi.hpp"
#include "polling_for.hpp"

namespace pset::mpi {
namespace {

std::mutex mutex;
auto& owners = lasting<std::unordered_map<MPI_Comm, std::shared_ptr<Generation>>>();

// A side of an inter-communicator that is MPI_COMM_SELF, or a copy, goes along with the other side.
std::shared_ptr<Generation> origin(MPI_Comm parent, MPI_Comm bridge) {
  const auto own = owner_of(parent);
  int size = 0;
  if (!own && parent != nullptr && owner_of(bridge)) PMPI_Comm_size(parent, &size);
  return size == 1 ? owner_of(bridge) : own;
}

void free_idle(Generation& generation) {
  for (MPI_Comm idle : generation.take_idle()) {
    {
      const std::scoped_lock lock(mutex);
      owners.erase(idle);
    }
    PMPI_Comm_free(&idle);
  }
}

// Even one from a copy of MPI_COMM_SELF would wait for a creation that a fault has cut.
void clear_way_for_own_creation(MPI_Comm parent) {
  if (parent != MPI_COMM_SELF && !Generation::is_thread_creating() && is_alone_in(parent))
    forget_failed_creations();
}

std::optional<int> take_step(MPI_Comm parent, MPI_Comm bridge, const Step& step) {
  const auto generation = origin(parent, bridge);
  if (!generation) {
    clear_way_for_own_creation(parent);
    return step();
  }
  free_idle(*generation);
  return generation->attempt(step);
}

// To revoke one that some member may lack would not do: MPI_Isend sends all the same.
int note_creation(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge) {
  const auto generation = origin(parent, bridge);
  const std::optional<int> code = generation ? generation->adopt(made) : std::nullopt;
  if (!code) return MPI_SUCCESS;
  const std::scoped_lock lock(mutex);
  owners[made] = generation;
  if (code == MPI_SUCCESS) return MPI_SUCCESS;
  ++references_to(made);  // the caller releases it, and other members may send on it
  return MPIX_ERR_REVOKED;
}

// A request that is completed by hand, and then ends with `*code`. It owns `code`.
MPI_Request manual_request(int* code) {
  const auto query = [](void* state, MPI_Status* status) {
    MPI_Status_set_cancelled(status, 0);
    return status->MPI_ERROR = *static_cast<int*>(state);
  };
  const auto free = [](void* state) {
    delete static_cast<int*>(state);
    return MPI_SUCCESS;
  };
  const auto cancel = [](void*, int) { return MPI_SUCCESS; };
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Grequest_start(query, free, cancel, code, &request);
  return request;
}

// A thread does the rest of what a blocking call would. It leaves polling to the program, whose
// core it would take otherwise.
MPI_Request finish_aside(MPI_Comm made, MPI_Comm parent, MPI_Request begun) {
  const auto generation = owner_of(parent);
  if (!generation) {
    clear_way_for_own_creation(parent);
    return begun;
  }
  ++references_to(parent);  // Open MPI takes none, and the program may free it
  free_idle(*generation);
  auto* const code = new int(MPI_SUCCESS);
  MPI_Request request = manual_request(code);
  std::thread([=] {
    generation->stand_by();
    leave_files_to_the_program();
    while (!fields_of(begun).is_complete() && !generation->is_revoked()) poll_once();
    const auto wait = [begun]() mutable { return MPI_Wait(&begun, MPI_STATUS_IGNORE); };
    *code = generation->attempt(wait).value_or(MPIX_ERR_REVOKED);
    if (*code == MPI_SUCCESS) *code = note_creation(made, parent, nullptr);
    --references_to(parent);
    MPI_Grequest_complete(request);
  }).detach();
  return request;
}

std::atomic<RequestFields::Free> free_collective = nullptr;

int let_go_of_comm(MPI_Request* request) {
  RequestFields& fields = fields_of(*request);
  MPI_Comm comm = fields.comm;
  fields.free = free_collective;
  const int error = fields.free(request);
  if (error == MPI_SUCCESS) {
    --references_to(comm);
  } else {
    fields.free = let_go_of_comm;
  }
  return error;
}

// A collective's request does not count as a reference to its communicator.
void hold_comm(MPI_Request request, MPI_Comm comm) {
  RequestFields& fields = fields_of(request);
  if (fields.type != RequestFields::kCollective) return;  // it has nothing to do
  // One that fails to start goes back to its pool without being freed.
  if (fields.free == let_go_of_comm) fields.free = free_collective;
  if (!owner_of(comm)) return;
  ++references_to(comm);
  fields.comm = comm;
  free_collective = std::exchange(fields.free, let_go_of_comm);
}

// A creation that fails frees the communicators that it had made on the way, while other members
// may still send on them.
bool may_free(MPI_Comm comm) { return !Generation::is_thread_creating() && !owner_of(comm); }

// From here on, any thread's derivation may free it.
void keep(MPI_Comm comm) {
  const auto generation = owner_of(comm);
  if (generation && !Generation::is_thread_creating()) generation->disown(comm);
}

}  // namespace

void prepare_for_derived() {
  wrap_creation_steps(take_step);
  call_after_creation(note_creation);
  call_after_idup(finish_aside);
  ask_before_freeing(may_free, keep);
  call_while_waiting(end_failed_exchanges);
}

std::shared_ptr<Generation> owner_of(MPI_Comm comm) {
  const std::scoped_lock lock(mutex);
  const auto found = owners.find(comm);
  return found == owners.end() ? nullptr : found->second;
}

bool are_revoked_together(MPI_Comm one, MPI_Comm other) {
  const auto generation = owner_of(one);
  return generation && generation == owner_of(other);
}

void follow_derived(const std::shared_ptr<Generation>& generation) {
  const std::vector<MPI_Comm> comms = generation->comms();
  const std::scoped_lock lock(mutex);
  for (MPI_Comm comm : comms) {
    if (comm != MPI_COMM_NULL) owners[comm] = generation;
  }
}

}  // namespace pset::mpi

// Makes the request of every collective that does not block.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int NBC_Schedule_request(void* schedule, MPI_Comm comm,
                                                                   void* module, bool is_persistent,
                                                                   MPI_Request* request,
                                                                   void* scratch) {
  static const auto make = pset::mpi::original(NBC_Schedule_request, __func__);
  const int error = pset::mpi::schedule_with_tag(
      comm, [&] { return make(schedule, comm, module, is_persistent, request, scratch); });
  if (error == MPI_SUCCESS) pset::mpi::hold_comm(*request, comm);
  return error;
}
