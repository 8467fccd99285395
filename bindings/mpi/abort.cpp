#include "abort.hpp"

#include <fmt/format.h>

#include <atomic>

#include "open_mpi.hpp"

namespace pset::mpi {
namespace {

// Long enough for an election. Without a quorum the abort is a crash, and its replay tries again.
constexpr Timeout kPatience = std::chrono::seconds(10);

std::atomic<AbortHandler*> newest = nullptr;

// As with mpirun, the status is the code's low byte, but a failure never looks like a success.
void end_job(Process& process, int code) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int status = code != 0 && (code & 0xff) == 0 ? 1 : code & 0xff;
  process.end(status, fmt::format("MPI rank {} aborted with code {}", rank, code), kPatience);
}

void end_job_as_observer(int code) {
  pset_options options = PSET_OPTIONS_INIT;
  options.role = PSET_ROLE_OBSERVER;
  try {
    Process observer = Process::attach(options, kPatience);
    end_job(observer, code);
  } catch (const Error&) {
    return;  // there is no job to end
  }
}

}  // namespace

void AbortHandler::prepare_mpi() { call_before_abort(end_job_as_observer); }

AbortHandler::AbortHandler(Process& process, Watcher& watcher)
    : process_(process), watcher_(watcher) {
  newest = this;
  call_before_abort(handle);
}

AbortHandler::~AbortHandler() {
  AbortHandler* self = this;
  newest.compare_exchange_strong(self, nullptr);
}

void AbortHandler::handle(int code) {
  AbortHandler* const self = newest;
  if (self == nullptr || self->watcher_.sees_fault()) return;
  try {
    end_job(self->process_, code);
  } catch (const Error&) {
    return;  // it has ended already, or has gone on without this process
  }
}

}  // namespace pset::mpi
