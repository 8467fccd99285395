// Stand-ins for the waits that all of Open MPI's bindings and collectives use.
//
// Its own waits hang a structure of their stack on each request. After a fault they can return
// while one still points to it, or while another thread is signalling it. And in releases after
// October 2025, MPI_Waitall without statuses succeeds if its requests have all ended, failed ones
// included. These poll instead, as every waiting thread does anyway.
#include <algorithm>
#include <span>

#include "collectives.hpp"
#include "derived.hpp"
#include "internals.hpp"
#include "polling_for.hpp"

namespace pset::mpi {
namespace {

// A look costs a call for each request.
constexpr unsigned kPollsPerLook = 16;

bool is_open(MPI_Request request) { return fields_of(request).is_open(); }

// Open MPI's own then has nothing left to wait for.
int wait_for_one(MPI_Request* request, MPI_Status* status) {
  static const auto wait = original(ompi_request_default_wait, "ompi_request_default_wait");
  const PollingFor polling({request, 1});
  for (unsigned polls = 0; is_open(*request); ++polls) {
    if (polls % kPollsPerLook == 0 && ompi_request_is_failed_fn(*request)) break;
    opal_progress();
  }
  return wait(request, status);
}

// Returns the communicator on which one has met a fault, if any. A receive from any source fails at
// a death, and yet stays open until the revocation.
MPI_Comm revoke_at_faults(std::span<MPI_Request> requests) {
  MPI_Comm struck = nullptr;
  for (MPI_Request request : requests) {
    MPI_Comm comm = fields_of(request).comm_if_any();
    if (comm == nullptr) continue;
    ompi_request_is_failed_fn(request);
    const int error = fields_of(request).status.MPI_ERROR;
    if (error != MPIX_ERR_PROC_FAILED && error != MPIX_ERR_PROC_FAILED_PENDING &&
        error != MPIX_ERR_REVOKED)
      continue;
    if (!is_revoked(comm)) PMPIX_Comm_revoke(comm);
    struck = comm;
  }
  return struck;
}

// The standard would let it return at the first failure. Few programs then wait for the rest, so it
// waits for all that the fault will end, and for those on files, which need no other rank. Another
// handle's may never end.
void await_all(std::span<MPI_Request> requests) {
  const PollingFor polling(requests);
  auto first_open = requests.begin();
  for (unsigned polls = 0;; ++polls) {
    first_open = std::find_if(first_open, requests.end(), is_open);
    if (first_open == requests.end()) return;
    MPI_Comm struck = polls % kPollsPerLook == 0 ? revoke_at_faults(requests) : nullptr;
    const auto will_end = [&](MPI_Request request) {
      if (!is_open(request)) return false;
      const RequestFields& fields = fields_of(request);
      MPI_Comm comm = fields.comm_if_any();
      if (comm == nullptr)
        return fields.type == RequestFields::kChain || fields.type == RequestFields::kFile;
      return is_revoked(comm) || are_revoked_together(comm, struck);
    };
    if (struck != nullptr && std::none_of(first_open, requests.end(), will_end)) return;
    opal_progress();
  }
}

}  // namespace
}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

int ompi_request_default_test(MPI_Request* request, int* is_done, MPI_Status* status) {
  static const auto test = original(ompi_request_default_test, __func__);
  const PollingFor polling({request, 1});
  return test(request, is_done, status);
}

int ompi_request_default_test_any(size_t count, MPI_Request* requests, int* index, int* is_done,
                                  MPI_Status* status) {
  static const auto test = original(ompi_request_default_test_any, __func__);
  const PollingFor polling({requests, count});
  return test(count, requests, index, is_done, status);
}

int ompi_request_default_test_some(size_t count, MPI_Request* requests, int* done_count,
                                   int* indexes, MPI_Status* statuses) {
  static const auto test = original(ompi_request_default_test_some, __func__);
  const PollingFor polling({requests, count});
  return test(count, requests, done_count, indexes, statuses);
}

int ompi_request_default_test_all(size_t count, MPI_Request* requests, int* is_done,
                                  MPI_Status* statuses) {
  static const auto test = original(ompi_request_default_test_all, __func__);
  const PollingFor polling({requests, count});
  return test(count, requests, is_done, statuses);
}

int ompi_request_default_wait(MPI_Request* request, MPI_Status* status) {
  return Collective::noted(wait_for_one(request, status));
}

int ompi_request_default_wait_any(size_t count, MPI_Request* requests, int* index,
                                  MPI_Status* status) {
  int error = MPI_SUCCESS;
  for (int is_done = 0; is_done == 0 && error == MPI_SUCCESS;)
    error = ompi_request_default_test_any(count, requests, index, &is_done, status);
  return Collective::noted(error);
}

int ompi_request_default_wait_some(size_t count, MPI_Request* requests, int* done_count,
                                   int* indexes, MPI_Status* statuses) {
  int error = MPI_SUCCESS;
  for (*done_count = 0; *done_count == 0 && error == MPI_SUCCESS;)
    error = ompi_request_default_test_some(count, requests, done_count, indexes, statuses);
  return Collective::noted(error == MPI_SUCCESS ? error : MPI_ERR_IN_STATUS);
}

int ompi_request_default_wait_all(size_t count, MPI_Request* requests, MPI_Status* statuses) {
  await_all({requests, count});
  int outcome = MPI_SUCCESS;
  for (size_t i = 0; i < count; ++i) {
    MPI_Status unwanted;
    MPI_Status& status = statuses == MPI_STATUSES_IGNORE ? unwanted : statuses[i];
    status.MPI_ERROR = is_open(requests[i]) ? MPI_ERR_PENDING : wait_for_one(&requests[i], &status);
    if (status.MPI_ERROR != MPI_SUCCESS) outcome = MPI_ERR_IN_STATUS;
  }
  return Collective::noted(outcome);
}

// Open MPI's own neither looks whether the request has failed, nor tells if it has.
int PMPI_Request_get_status(MPI_Request request, int* is_done, MPI_Status* status) {
  static const auto look = original(PMPI_Request_get_status, __func__);
  const bool is_active = request != nullptr && request != MPI_REQUEST_NULL &&
                         fields_of(request).state != RequestFields::kInactive;
  if (is_active) ompi_request_is_failed_fn(request);
  const PollingFor polling({&request, 1});
  const int error = look(request, is_done, status);
  return error == MPI_SUCCESS && is_active && *is_done != 0 ? fields_of(request).status.MPI_ERROR
                                                            : error;
}

[[gnu::weak]] int MPI_Request_get_status(MPI_Request request, int* is_done, MPI_Status* status) {
  return PMPI_Request_get_status(request, is_done, status);
}

}  // extern "C"
#pragma GCC visibility pop
