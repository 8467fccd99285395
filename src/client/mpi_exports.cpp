// What libpset has for the MPI library alone. It is no part of the public API.
#include "client/mpi_exports.hpp"

#include <atomic>
#include <cstdlib>

#include "client/handles.hpp"
#include "local/rank_board.hpp"

namespace {

std::atomic<void (*)()> before_detach = nullptr;
std::atomic<void (*)(bool)> before_leave = nullptr;

bool is_in(pset_process& process) {
  return process.link->state_of(*process.member) == pset::Attachment::State::kIn;
}

}  // namespace

void pset::outwait_peers_before_detach(pset_process& process) {
  const auto wait = before_detach.load();
  if (wait != nullptr && is_in(process)) wait();
}

void pset::outwait_peers_before_leave(pset_process& process, bool is_patient) {
  const auto wait = before_leave.load();
  if (wait != nullptr && is_in(process)) wait(is_patient);
}

extern "C" [[gnu::visibility("default")]] void pset_call_before_leave(void (*wait)(bool)) {
  before_leave = wait;
}

extern "C" [[gnu::visibility("default")]] void pset_call_before_detach(void (*wait)()) {
  before_detach = wait;
}

// For how long a rank may still run that this version, or an earlier entry, has ousted.
// PSET_FOREVER while the daemon can't tell, or the launcher's --fence-command is due. Each answer
// is a true bound.
extern "C" [[gnu::visibility("default")]] int64_t pset_ousted_run_for_ms(pset_process* process,
                                                                         const pset_set* set) {
  using namespace std::chrono;
  return pset::guarded_or<int64_t>(PSET_FOREVER, [&]() -> int64_t {
    const pset::Lease lease = process->link->read_lease().lease;
    if (lease.index < set->set->index) return PSET_FOREVER;
    const char* const fences = lease.has_unfenced ? std::getenv(pset::kFenceVariable) : nullptr;
    if (fences != nullptr && *fences == '1') return PSET_FOREVER;
    const auto left = lease.clear_at.time_since_epoch() - steady_clock::now().time_since_epoch();
    return std::max<int64_t>(ceil<milliseconds>(left).count(), 0);
  });
}

// The public calls don't tell a process that has left from one that was evicted.
extern "C" [[gnu::visibility("default")]] bool pset_has_left(pset_process* process) {
  return pset::guarded_or(false, [&] {
    return process->link->state_of(*process->member) == pset::Attachment::State::kLeft;
  });
}
