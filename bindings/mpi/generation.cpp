#include "generation.hpp"

#include <mpi-ext.h>

#include <thread>
#include <utility>

namespace pset::mpi {
namespace {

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

std::shared_ptr<Generation> Generation::start(std::vector<Blueprint> blueprints) {
  auto generation = std::make_shared<Generation>();
  std::thread(&Generation::create, generation, std::move(blueprints)).detach();
  return generation;
}

void Generation::create(const std::vector<Blueprint>& blueprints) {
  for (const Blueprint& blueprint : blueprints) {
    MPI_Comm comm = MPI_COMM_NULL;
    const int error = create_one(blueprint, &comm);
    const std::scoped_lock lock(mutex_);
    if (phase_ == Phase::kRevoked) return;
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
  if (std::exchange(phase_, Phase::kRevoked) == Phase::kReady) {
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
