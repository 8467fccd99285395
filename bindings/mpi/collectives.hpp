// Some of Open MPI's blocking collectives ignore a failed step and pass on what it left behind, and
// some return at one and forget a request. So each call is followed here. At its first failure its
// communicator is revoked and its requests are ended; it then sends nothing more, and fails.
#pragma once

#include <mpi.h>

#include <unordered_set>

namespace pset::mpi {

class Collective {
 public:
  // The one that this thread is in, if any.
  static inline thread_local Collective* current = nullptr;

  explicit Collective(MPI_Comm comm) : comm_(comm) {}

  void add(MPI_Request request) { requests_.insert(request); }
  void remove(MPI_Request request) { requests_.erase(request); }
  // Takes the code of each send, receive and wait, for the current one if any, and returns it.
  static int noted(int error) {
    if (current != nullptr) current->note(error);
    return error;
  }
  MPI_Comm comm() const { return comm_; }
  int error() const { return error_; }

 private:
  void note(int error);

  MPI_Comm comm_;
  std::unordered_set<MPI_Request> requests_;
  int error_ = MPI_SUCCESS;
};

// `comm` is MPI_COMM_NULL for a call that has none yet, or that is on a file.
template <typename Call>
int follow(MPI_Comm comm, Call call) {
  if (Collective::current != nullptr) return call();  // MPI_Bcast may lead to PMPI_Bcast
  Collective collective(comm);
  Collective::current = &collective;
  const int error = call();
  Collective::current = nullptr;
  if (error != MPI_SUCCESS || collective.error() == MPI_SUCCESS) return error;
  if (comm != MPI_COMM_NULL) PMPI_Comm_call_errhandler(comm, collective.error());
  return collective.error();
}

}  // namespace pset::mpi
