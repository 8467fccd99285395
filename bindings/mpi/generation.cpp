#include "generation.hpp"

#include <mpi-ext.h>
#include <unistd.h>

#include <thread>

#include "open_mpi.hpp"

namespace pset::mpi {
namespace {

thread_local const Generation* being_created = nullptr;

// A creation that was left behind would spin for ever. Worse, it would take in the first messages
// of later communicators before they exist, and those creations then hang.
int park_if_abandoned() {
  while (being_created != nullptr && being_created->is_revoked()) ::pause();
  return 0;
}

// Not freed either, since a creation that has failed may still refer to it.
MPI_Group group_of(const std::vector<int>& ranks) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, static_cast<int>(ranks.size()), ranks.data(), &group);
  MPI_Group_free(&world);
  return group;
}

int create_one(const Blueprint& blueprint, MPI_Comm* comm) {
  if (blueprint.local.empty()) return MPI_SUCCESS;
  const char* tag = blueprint.tag.c_str();
  MPI_Group local = group_of(blueprint.local);
  if (blueprint.remote.empty()) {
    return MPI_Comm_create_from_group(local, tag, MPI_INFO_NULL, MPI_ERRORS_RETURN, comm);
  }
  return MPI_Intercomm_create_from_groups(local, 0, group_of(blueprint.remote), 0, tag,
                                          MPI_INFO_NULL, MPI_ERRORS_RETURN, comm);
}

}  // namespace

void Generation::prepare_mpi() { call_while_waiting(park_if_abandoned); }

void Generation::start(std::vector<Blueprint> blueprints) {
  std::thread(&Generation::create, shared_from_this(), std::move(blueprints)).detach();
}

void Generation::create(const std::vector<Blueprint>& blueprints) {
  being_created = this;
  for (const Blueprint& blueprint : blueprints) {
    if (is_revoked()) return;
    MPI_Comm comm = MPI_COMM_NULL;
    const int error = create_one(blueprint, &comm);
    const std::scoped_lock lock(mutex_);
    error_ = error;
    if (error != MPI_SUCCESS) break;
    comms_.push_back(comm);
  }
  const std::scoped_lock lock(mutex_);
  if (phase_ == Phase::kCreating) phase_ = error_ == MPI_SUCCESS ? Phase::kReady : Phase::kFailed;
  changed_.notify_all();
}

Generation::Phase Generation::await(Clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [this] { return phase_ != Phase::kCreating; });
  return phase_;
}

void Generation::revoke() {
  const std::scoped_lock lock(mutex_);
  if (phase_.exchange(Phase::kRevoked) == Phase::kReady) {
    for (MPI_Comm comm : comms_) {
      if (comm != MPI_COMM_NULL) MPIX_Comm_revoke(comm);
    }
  }
  changed_.notify_all();
}

std::vector<MPI_Comm> Generation::comms() {
  const std::scoped_lock lock(mutex_);
  return comms_;
}

int Generation::error() {
  const std::scoped_lock lock(mutex_);
  return error_;
}

}  // namespace pset::mpi
