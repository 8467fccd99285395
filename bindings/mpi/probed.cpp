#include "probed.hpp"

#include <mutex>
#include <unordered_map>
#include <vector>

#include "freed.hpp"
#include "internals.hpp"
#include "polling_for.hpp"

namespace pset::mpi {
namespace {

std::mutex mutex;
auto& probed = lasting<std::unordered_map<MPI_Message, MPI_Comm>>();

void note_probed(MPI_Message message, MPI_Comm comm) {
  const std::scoped_lock lock(mutex);
  probed[message] = comm;
}

// A probe that does not block fails once its communicator is revoked, and so waits for nobody.
MPI_Comm awaited_by_probes_of(MPI_Comm comm) { return is_revoked(comm) ? MPI_COMM_SELF : comm; }

}  // namespace

void forget_probed(MPI_Message message) {
  const std::scoped_lock lock(mutex);
  probed.erase(message);
}

void discard_probed() {
  std::vector<MPI_Message> unwanted;
  {
    const std::scoped_lock lock(mutex);
    for (const auto& [message, comm] : probed) {
      if (is_revoked(comm)) unwanted.push_back(message);
    }
  }
  for (MPI_Message message : unwanted) {
    MPI_Request request = MPI_REQUEST_NULL;
    if (mca_pml_ob1_imrecv(nullptr, 0, MPI_BYTE, &message, &request) == MPI_SUCCESS)
      keep_freed(request);
  }
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

int mca_pml_ob1_probe(int from, int tag, MPI_Comm comm, MPI_Status* status) {
  static const auto probe = original(mca_pml_ob1_probe, __func__);
  const PollingFor polling(comm);
  return probe(from, tag, comm, status);
}

int mca_pml_ob1_iprobe(int from, int tag, MPI_Comm comm, int* found, MPI_Status* status) {
  static const auto probe = original(mca_pml_ob1_iprobe, __func__);
  const PollingFor polling(awaited_by_probes_of(comm));
  return probe(from, tag, comm, found, status);
}

int mca_pml_ob1_mprobe(int from, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  static const auto probe = original(mca_pml_ob1_mprobe, __func__);
  const PollingFor polling(comm);
  const int error = probe(from, tag, comm, message, status);
  if (error == MPI_SUCCESS) note_probed(*message, comm);
  return error;
}

int mca_pml_ob1_improbe(int from, int tag, MPI_Comm comm, int* found, MPI_Message* message,
                        MPI_Status* status) {
  static const auto probe = original(mca_pml_ob1_improbe, __func__);
  const PollingFor polling(awaited_by_probes_of(comm));
  const int error = probe(from, tag, comm, found, message, status);
  if (error == MPI_SUCCESS && *found != 0) note_probed(*message, comm);
  return error;
}

}  // extern "C"
#pragma GCC visibility pop
