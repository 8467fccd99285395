#include "buffered.hpp"

#include <algorithm>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "internals.hpp"
#include "open_mpi.hpp"
#include "polling_for.hpp"

extern "C" {
bool ompi_comm_is_proc_active(MPI_Comm comm, int peer, bool is_remote);
[[gnu::visibility("default")]] int mca_pml_base_bsend_request_fini(MPI_Request request);
}

namespace pset::mpi {
namespace {

constexpr unsigned kPollsPerLook = 64;

std::mutex mutex;
// Both have the receivers. Open MPI keeps its requests in pools, so the first stays small.
auto& persistent = lasting<std::unordered_map<MPI_Request, int>>();
auto& holders = lasting<std::unordered_map<MPI_Request, int>>();
std::atomic<bool> any_holder = false;
thread_local std::optional<int> receiver;  // of the send that is being begun

int give_back(MPI_Request request) {
  static const auto free =
      original(mca_pml_base_bsend_request_fini, "mca_pml_base_bsend_request_fini");
  return free(request);
}

int note_holder(int error, MPI_Request request) {
  if (error != MPI_SUCCESS) return error;
  const std::scoped_lock lock(mutex);
  const int peer = receiver ? *receiver : persistent[request];
  if (peer == MPI_PROC_NULL) return error;
  holders[request] = peer;
  any_holder = true;
  return error;
}

bool is_buffer_held_only_for_self() {
  const std::scoped_lock lock(mutex);
  return std::ranges::all_of(
      holders, [](const auto& holder) { return is_alone_in(fields_of(holder.first).comm); });
}

int look_now_and_then() {
  thread_local unsigned polls = 0;
  if (any_holder && ++polls % kPollsPerLook == 0) is_buffer_held();
  return 0;
}

}  // namespace

void prepare_for_buffered() { call_while_waiting(look_now_and_then); }

int begin_buffered(size_t count, MPI_Datatype type, int peer, const MPI_Request* request,
                   const std::function<int()>& begin) {
  MPI_Count size = 0;
  if (count > 0) PMPI_Type_size_x(type, &size);
  if (size == 0) peer = MPI_PROC_NULL;  // it takes no part, and so gives none back
  receiver = peer;
  const int error = begin();
  receiver.reset();
  if (error != MPI_SUCCESS || !fields_of(*request).is_persistent) return error;
  const std::scoped_lock lock(mutex);
  persistent[*request] = peer;
  return error;
}

bool is_buffer_held() {
  const std::scoped_lock lock(mutex);
  bool is_held = false;
  std::erase_if(holders, [&](const auto& holder) {
    const RequestFields& fields = fields_of(holder.first);
    if (!is_revoked(fields.comm)) return false;
    int has_two_sides = 0;
    PMPI_Comm_test_inter(fields.comm, &has_two_sides);
    if (ompi_comm_is_proc_active(fields.comm, holder.second, has_two_sides != 0)) {
      is_held = true;  // until that rank declines it
      return false;
    }
    give_back(holder.first);
    return true;
  });
  any_holder = !holders.empty();
  return is_held;
}

bool is_sending_buffered() {
  const std::scoped_lock lock(mutex);
  return std::ranges::any_of(
      holders, [](const auto& holder) { return !is_revoked(fields_of(holder.first).comm); });
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// A send takes its part in one of these two.
int mca_pml_base_bsend_request_alloc(MPI_Request request) {
  static const auto take = original(mca_pml_base_bsend_request_alloc, __func__);
  return note_holder(take(request), request);
}

int mca_pml_base_bsend_request_start(MPI_Request request) {
  static const auto take = original(mca_pml_base_bsend_request_start, __func__);
  return note_holder(take(request), request);
}

// Nobody can be told of an error by now, and Open MPI would take it for fatal.
int mca_pml_base_bsend_request_fini(MPI_Request request) {
  const std::scoped_lock lock(mutex);
  holders.erase(request);
  if (fields_of(request).is_complete()) fields_of(request).status.MPI_ERROR = MPI_SUCCESS;
  return give_back(request);
}

int mca_pml_base_bsend_detach(void* address, void* size) {
  static const auto detach = original(mca_pml_base_bsend_detach, __func__);
  const PollingFor polling(is_buffer_held_only_for_self() ? MPI_COMM_SELF : nullptr);
  return detach(address, size);
}

}  // extern "C"
#pragma GCC visibility pop
