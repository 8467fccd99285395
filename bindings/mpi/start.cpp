#include "start.hpp"

#include <fmt/format.h>
#include <sysexits.h>

#include <csignal>
#include <cstdlib>

#include "abort.hpp"
#include "buffered.hpp"
#include "derived.hpp"
#include "file_locks.hpp"
#include "files.hpp"
#include "fortran_waits.hpp"
#include "freed.hpp"
#include "idup_tags.hpp"
#include "internals.hpp"
#include "launcher.hpp"
#include "partitioned.hpp"
#include "refusal.hpp"
#include "transfers.hpp"
#include "windows.hpp"

namespace pset::mpi {
namespace {

std::atomic<bool> finalized = false;

void require_open_mpi_5() {
  std::string version(MPI_MAX_LIBRARY_VERSION_STRING, '\0');
  int length = 0;
  MPI_Get_library_version(version.data(), &length);
  version.resize(std::min(version.find_first_of(",\n"), version.find('\0')));
  require(version.starts_with("Open MPI v5.0."),
          fmt::format("pset's MPI library needs Open MPI 5.0, and this is {}", version));
}

bool is_fault_tolerant() {
  int* tolerant = nullptr;
  int found = 0;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPIX_FT, static_cast<void*>(&tolerant), &found);
  return found != 0 && *tolerant != 0;
}

}  // namespace

void start_mpi() {
  int already = 0;
  MPI_Initialized(&already);
  require(already == 0, "MPI is initialized already; call pset_mpi_init in place of MPI_Init");
  require(std::getenv("PSET_IN_PLACE") != nullptr,
          "start this program with pset launch or pset run --mpi; if a script starts it, name the "
          "program with --wrapped");
  require_open_mpi_5();
  tune_open_mpi();
  tune_transfers();
  tune_files();
  prepare_for_file_locks();
  join_launcher();
  std::signal(SIGPIPE, SIG_IGN);
  int threads = MPI_THREAD_SINGLE;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_MULTIPLE, &threads);
  require(threads == MPI_THREAD_MULTIPLE, "this MPI library lacks MPI_THREAD_MULTIPLE");
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  require(is_fault_tolerant(), "this Open MPI was built without fault tolerance (--with-ft=ulfm)");
  require(are_transfers_guarded() && prepare_for_idup_tags(),
          "pset can't guard this MPI's messages: its library must come before Open MPI in the link "
          "order, and Open MPI must be built without --enable-mca-dso and -Bsymbolic");
  Generation::prepare_mpi();
  Watcher::prepare_mpi();
  AbortHandler::prepare_mpi();
  prepare_for_derived();
  prepare_for_partitioned();
  prepare_for_buffered();
  prepare_for_windows();
  prepare_for_fortran();
}

void refuse_world(MPI_Comm comm) {
  if (comm != MPI_COMM_WORLD) return;
  fmt::print(stderr,
             "pset: MPI_COMM_WORLD can't carry messages here; use the communicators of "
             "pset_mpi_rebuild\n");
  PMPI_Abort(MPI_COMM_SELF, EX_SOFTWARE);
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// Open MPI's own would wait for all of MPI_COMM_WORLD, and take MPI away from our threads.
int ompi_mpi_finalize() {
  const int error = delete_attributes(MPI_COMM_SELF);
  while (is_sending_freed() || is_sending_buffered()) poll_once();
  finalized = true;
  return error;
}

int PMPI_Finalized(int* flag) {
  if (flag == nullptr) return MPI_ERR_ARG;
  *flag = finalized ? 1 : 0;
  return MPI_SUCCESS;
}

[[gnu::weak]] int MPI_Finalized(int* flag) { return PMPI_Finalized(flag); }

}  // extern "C"
#pragma GCC visibility pop
