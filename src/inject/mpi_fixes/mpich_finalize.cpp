// The last barrier, and its stand-ins for UCX.
//
// It also mends Debian's MPICH 4.0, which often hangs in MPI_Finalize over TCP, under any process
// manager. Each rank there closes its UCX endpoints, which needs an answer from each peer, and then
// waits in a PMI barrier, where it answers nobody. In our barrier it does answer. After that every
// rank has received all that it wanted, so the endpoints need no closing: they go with their
// worker. Newer versions need that too, since they abort if a peer that has left the barrier
// earlier has closed an endpoint which they still flush.
#include "inject/mpi_fixes/mpich_finalize.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "local/mpi_watch.hpp"

namespace pset::mend {
namespace {

struct Queue {
  bool (*poll)(void*);
  void* handle;
};

std::array<Queue, 64> queues;  // MPICH has one for each virtual interface
size_t queue_count = 0;
bool is_open = false;  // MPI has started, and has yet to come to the barrier
bool have_all_come = false;

// A rank may run a job of its own under another process manager, which knows only standard PMI.
bool is_manager_ours() {
  return launcher().world_size != 0 && manager_socket() == launch::kPmiSocket;
}

// Polls those queues until the answer has come. Ours ends with 0 for a yes.
bool ask_manager(std::string_view request, std::span<const Queue> polled = {}) {
  if (!tell_manager(request)) return false;
  pollfd manager{.fd = manager_socket(), .events = POLLIN};
  char answer = 0;
  for (char next = 0; next != '\n';) {
    answer = next;
    bool is_busy = false;
    for (const Queue& queue : polled) is_busy |= queue.poll(queue.handle);
    if (::poll(&manager, 1, is_busy ? 0 : 1) > 0 && ::read(manager.fd, &next, 1) <= 0) return false;
  }
  return answer == '0' || !is_manager_ours();
}

// UCX's types are opaque pointers and a one-byte status.
using Worker = void*;

unsigned (*progress_worker)(Worker) = nullptr;
bool needs_barrier_to_end = false;  // it is Debian's MPICH 4.0

}  // namespace

bool is_mpich(const void* caller) {
  const char* const library = library_of(caller);
  return is_old_mpich(caller) || std::strstr(library, "/libmpi.so.12") != nullptr ||
         std::strstr(library, "/libmpi_abi.so") != nullptr;
}

bool is_before_last_barrier() { return is_open && is_manager_ours(); }

void announce_last_barrier() {
  if (!std::exchange(is_open, true) && is_manager_ours()) tell_manager("cmd=pset_will_wait\n");
}

void poll_in_last_barrier(bool (*poll)(void*), void* queue) {
  if (queue_count < queues.size()) queues[queue_count++] = {poll, queue};
}

bool pass_last_barrier() {
  if (std::exchange(is_open, false)) {
    const auto polled = std::span(queues).first(std::exchange(queue_count, 0));
    // The question polls nothing. A rank that sees a peer's close before its own fails in MPICH 5.
    const bool will_all_wait =
        is_manager_ours() ? ask_manager("cmd=pset_will_all_wait\n") : needs_barrier_to_end;
    have_all_come = will_all_wait && ask_manager("cmd=barrier_in\n", polled);
  }
  return have_all_come;
}

PSET_EXPORTED signed char ucp_worker_create(void* context, const void* parameters, Worker* worker) {
  const void* caller = __builtin_return_address(0);
  const signed char status =
      next_for<decltype(ucp_worker_create)>(caller, __func__)(context, parameters, worker);
  if (status != 0 || !is_mpich(caller)) return status;
  needs_barrier_to_end = is_old_mpich(caller);
  progress_worker = next_for<unsigned(Worker)>(caller, "ucp_worker_progress");
  poll_in_last_barrier([](Worker own) { return progress_worker(own) > 0; }, *worker);
  announce_last_barrier();
  return status;
}

// MPICH calls it only in MPI_Finalize. Null means that it is done.
PSET_EXPORTED void* ucp_disconnect_nb(void* endpoint) {
  const void* caller = __builtin_return_address(0);
  if (is_mpich(caller) && pass_last_barrier()) return nullptr;
  return next_for<decltype(ucp_disconnect_nb)>(caller, __func__)(endpoint);
}

// For a rank that has had no endpoint.
PSET_EXPORTED void ucp_worker_destroy(Worker worker) {
  const void* caller = __builtin_return_address(0);
  if (is_mpich(caller)) pass_last_barrier();
  next_for<decltype(ucp_worker_destroy)>(caller, __func__)(worker);
}

}  // namespace pset::mend
