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
  // Open MPI would send every rank the other side's list, and have it fetch all their addresses. So
  // it is given only that side's leader, until the stand-ins below put in the whole group.
  MPI_Group leader = group_of({blueprint.remote.front()});
  other_side = group_of(blueprint.remote);
  const int error = follow(MPI_COMM_NULL, [&] {
    return MPI_Intercomm_create_from_groups(local, 0, leader, 0, tag, MPI_INFO_NULL,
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

// A leader sends the other its list, of which only the first is read.
int ompi_proc_pack(void** members, int count, void* buffer) {
  static const auto pack = original(ompi_proc_pack, __func__);
  return pack(members, other_side == nullptr ? count : 1, buffer);
}

// Without this call, a rank fetches an address when it first uses it.
int mca_pml_ob1_add_procs(void** members, size_t count) {
  static const auto add = original(mca_pml_ob1_add_procs, __func__);
  return other_side == nullptr ? add(members, count) : MPI_SUCCESS;
}

int ompi_comm_set(MPI_Comm* made, MPI_Comm parent, int local_size, int* local_ranks,
                  int remote_size, int* remote_ranks, void* attributes, MPI_Errhandler handler,
                  MPI_Group local, MPI_Group remote, uint32_t flags) {
  static const auto set = original(ompi_comm_set, __func__);
  if (other_side != nullptr && remote != nullptr) remote = other_side;
  return set(made, parent, local_size, local_ranks, remote_size, remote_ranks, attributes, handler,
             local, remote, flags);
}

}  // extern "C"
#pragma GCC visibility pop
