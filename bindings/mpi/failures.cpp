#include "failures.hpp"

#include <mutex>

#include "connections.hpp"
#include "internals.hpp"

namespace pset::mpi {
namespace {

std::mutex mutex;
auto& failed = lasting<std::vector<int>>();

}  // namespace

std::vector<int> failed_ranks(size_t skipped) {
  const std::scoped_lock lock(mutex);
  return {failed.begin() + static_cast<ptrdiff_t>(skipped), failed.end()};
}

}  // namespace pset::mpi

using namespace pset::mpi;

// Open MPI's own tells all other ranks, so that one broken connection would make a living rank dead
// to everybody. It also searches every communicator ever made, and crashes on one that is half
// made, or on a high rank of a large world. The watcher's revocation does what that search was for.
extern "C" [[gnu::visibility("default")]] int ompi_errhandler_proc_failed_internal(
    void* process, int /*cause*/, bool /*tell_others*/) {
  const Peer peer(process);
  {
    const std::scoped_lock lock(mutex);
    if (!peer.is_alive().exchange(false)) return MPI_SUCCESS;
    failed.push_back(peer.rank());
  }
  disconnect(peer.rank());
  opal_threads_base_wait_sync_global_wakeup_mt(MPIX_ERR_PROC_FAILED);
  return MPI_SUCCESS;
}
