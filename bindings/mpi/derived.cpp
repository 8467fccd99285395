#include "derived.hpp"

#include <unordered_map>

#include "open_mpi.hpp"

namespace pset::mpi {
namespace {

std::mutex mutex;
std::unordered_map<MPI_Comm, std::shared_ptr<Generation>> owners;

std::shared_ptr<Generation> owner_of(MPI_Comm comm) {
  const std::scoped_lock lock(mutex);
  const auto found = owners.find(comm);
  return found == owners.end() ? nullptr : found->second;
}

// A side of an inter-communicator that is only MPI_COMM_SELF has to go along with the other side.
std::shared_ptr<Generation> origin(MPI_Comm parent, MPI_Comm bridge) {
  return owner_of(parent == MPI_COMM_SELF ? bridge : parent);
}

std::optional<int> take_step(MPI_Comm parent, MPI_Comm bridge, const Step& step) {
  const auto generation = origin(parent, bridge);
  return generation ? generation->attempt(step) : step();
}

void note_creation(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge) {
  const auto generation = origin(parent, bridge);
  if (!generation || !generation->adopt(made)) return;
  const std::scoped_lock lock(mutex);
  owners[made] = generation;
}

bool may_free(MPI_Comm comm) {
  const auto generation = owner_of(comm);
  if (!generation) return true;
  if (!generation->disown(comm)) return false;
  const std::scoped_lock lock(mutex);
  owners.erase(comm);
  return true;
}

}  // namespace

void prepare_for_derived() {
  wrap_creation_steps(take_step);
  call_after_creation(note_creation);
  ask_before_freeing(may_free);
}

void follow_derived(const std::shared_ptr<Generation>& generation) {
  const std::vector<MPI_Comm> comms = generation->comms();
  const std::scoped_lock lock(mutex);
  for (MPI_Comm comm : comms) {
    if (comm != MPI_COMM_NULL) owners[comm] = generation;
  }
}

}  // namespace pset::mpi
