// Preloaded into the ranks of Debian's MPICH 4.0, which often hang in MPI_Finalize over TCP, under
// any process manager. Each rank there closes its UCX endpoints, which needs an answer from each
// peer, and then waits in a PMI barrier, where it answers nobody.
//
// Here a rank first waits in a barrier in which it does answer. After that every rank has received
// all that it wanted, so the endpoints need no closing: they go with their worker.
#include <poll.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "inject/common/interpose.hpp"

namespace pset::mend {
namespace {

// UCX's types are opaque pointers and a one-byte status.
using Worker = void*;

std::array<Worker, 64> workers;  // MPICH has one for each virtual interface, and no more than this
size_t worker_count = 0;

bool await_all_ranks(const void* caller) {
  is_finalizing = true;
  pollfd manager{.fd = manager_socket(), .events = POLLIN};
  constexpr std::string_view kRequest = "cmd=barrier_in\n";
  if (::write(manager.fd, kRequest.data(), kRequest.size()) < 0) return false;
  auto* const progress = next_for<unsigned(Worker)>(caller, "ucp_worker_progress");
  for (char last = 0; last != '\n';) {
    unsigned events = 0;
    for (size_t index = 0; index < worker_count; ++index) events += progress(workers[index]);
    if (::poll(&manager, 1, events > 0 ? 0 : 1) > 0 && ::read(manager.fd, &last, 1) <= 0)
      return false;
  }
  return true;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] signed char ucp_worker_create(void* context,
                                                                        const void* parameters,
                                                                        Worker* worker) {
  const void* caller = __builtin_return_address(0);
  const signed char status =
      next_for<decltype(ucp_worker_create)>(caller, __func__)(context, parameters, worker);
  if (status == 0 && is_old_mpich(caller) && worker_count < workers.size())
    workers[worker_count++] = *worker;
  return status;
}

// MPICH calls it only in MPI_Finalize. Null means that it is done.
extern "C" [[gnu::visibility("default")]] void* ucp_disconnect_nb(void* endpoint) {
  const void* caller = __builtin_return_address(0);
  if (is_old_mpich(caller)) {
    static const bool all_are_done = await_all_ranks(caller);
    if (all_are_done) return nullptr;
  }
  return next_for<decltype(ucp_disconnect_nb)>(caller, __func__)(endpoint);
}

}  // namespace pset::mend
