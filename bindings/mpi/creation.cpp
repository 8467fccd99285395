#include "creation.hpp"

#include "collectives.hpp"
#include "internals.hpp"

namespace pset::mpi {
namespace {

thread_local MPI_Group other_side = nullptr;  // while this thread makes an inter-communicator

}  // namespace

int Creator::create(const Blueprint& blueprint, MPI_Comm* comm) {
  if (blueprint.local.empty()) return MPI_SUCCESS;
  const char* tag = blueprint.tag.c_str();
  MPI_Group local = group_of(blueprint.local);
  if (blueprint.remote.empty()) {
    return MPI_Comm_create_from_group(local, tag, MPI_INFO_NULL, MPI_ERRORS_RETURN, comm);
  }
  other_side = group_of(blueprint.remote);
  const int error = follow(MPI_COMM_NULL, [&] {
    return MPI_Intercomm_create_from_groups(local, 0, other_side, 0, tag, MPI_INFO_NULL,
                                            MPI_ERRORS_RETURN, comm);
  });
  other_side = nullptr;
  return error;
}

MPI_Group Creator::group_of(const std::vector<int>& ranks) {
  const auto [place, is_new] = groups_.try_emplace(ranks, MPI_GROUP_NULL);
  if (!is_new) return place->second;
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, static_cast<int>(ranks.size()), ranks.data(), &place->second);
  MPI_Group_free(&world);
  return place->second;
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// Open MPI's own has the leaders exchange their lists of members, and then every rank fetches the
// address of each on the other side. Our ranks have the list, and fetch an address as they use it.
int ompi_comm_get_rprocs(MPI_Comm side, MPI_Comm bridge, int leader, int other_leader, int tag,
                         int count, void*** members) {
  static const auto exchange = original(ompi_comm_get_rprocs, __func__);
  if (other_side == nullptr)
    return exchange(side, bridge, leader, other_leader, tag, count, members);
  *members = nullptr;
  return Collective::current->error();
}

// The list that the function above has given comes here.
MPI_Group ompi_group_allocate_plist_w_procs(MPI_Group origin, void** members, int count) {
  static const auto make = original(ompi_group_allocate_plist_w_procs, __func__);
  if (other_side == nullptr || members != nullptr) return make(origin, members, count);
  ++references_to(other_side);
  return other_side;
}

}  // extern "C"
#pragma GCC visibility pop
