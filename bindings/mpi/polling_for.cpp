#include "polling_for.hpp"

#include <algorithm>

#include "internals.hpp"

namespace pset::mpi {
namespace {

thread_local const PollingFor* outermost = nullptr;

bool is_alone_on(MPI_Win window) {
  MPI_Group group = MPI_GROUP_NULL;
  if (PMPI_Win_get_group(window, &group) != MPI_SUCCESS) return false;
  int size = 0;
  PMPI_Group_size(group, &size);
  PMPI_Group_free(&group);
  return size == 1;
}

// Whoever completes a generalized request has polls of its own, if it needs another rank.
bool needs_other_ranks(MPI_Request request) {
  const RequestFields& fields = fields_of(request);
  if (!fields.is_open()) return false;
  if (fields.type == RequestFields::kFile || fields.type == RequestFields::kGeneralized)
    return false;
  if (fields.type == RequestFields::kWindow)
    return !is_alone_on(reinterpret_cast<MPI_Win>(fields.comm));  // that is a union
  return !is_alone_in(fields.type == RequestFields::kChain ? fields.comm : fields.comm_if_any());
}

bool may_be_revoked(MPI_Comm comm) {
  return comm == nullptr || comm == MPI_COMM_NULL || is_revoked(comm);
}

bool is_of_revoked_call(MPI_Request request) {
  return needs_other_ranks(request) && may_be_revoked(fields_of(request).comm_if_any());
}

}  // namespace

bool is_alone_in(MPI_Comm comm) {
  if (comm == nullptr || comm == MPI_COMM_NULL) return false;
  int size = 0;
  int is_inter = 0;
  PMPI_Comm_size(comm, &size);
  PMPI_Comm_test_inter(comm, &is_inter);
  return size == 1 && is_inter == 0;
}

PollingFor::PollingFor(std::span<const MPI_Request> requests) : requests_(requests) {
  if (outermost == nullptr) outermost = this;
}

PollingFor::PollingFor(MPI_Comm comm) : comm_(comm) {
  if (outermost == nullptr) outermost = this;
}

PollingFor::PollingFor(MPI_Win window)
    : PollingFor(is_alone_on(window) ? MPI_COMM_SELF : nullptr) {}

PollingFor::~PollingFor() {
  if (outermost == this) outermost = nullptr;
}

bool PollingFor::other_ranks() {
  return outermost == nullptr || !is_alone_in(outermost->comm_) ||
         std::ranges::any_of(outermost->requests_, needs_other_ranks);
}

bool PollingFor::revoked_call() {
  return outermost == nullptr || may_be_revoked(outermost->comm_) ||
         std::ranges::any_of(outermost->requests_, is_of_revoked_call);
}

}  // namespace pset::mpi
