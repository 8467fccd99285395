// How this library reaches into Open MPI, whose packages come without its internal headers.
#pragma once

#include <dlfcn.h>
#include <mpi.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

// Ends the request if its communicator is revoked or its peer is dead, and if that is safe.
extern "C" bool ompi_request_is_failed_fn(MPI_Request request);

namespace pset::mpi {

// Open MPI's own function of the name that `stand_in` has taken.
template <typename Function>
Function* original(Function& /*stand_in*/, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

// The end of Open MPI's request. What comes before it depends on how Open MPI was built.
struct RequestFields {
  using Free = int (*)(MPI_Request*);
  using Cancel = int (*)(MPI_Request, int);
  static constexpr int kInactive = 1;  // a `state`

  MPI_Status status;
  std::atomic<uintptr_t> completion;  // 1 once it is complete
  int state;
  bool is_persistent;
  int fortran_handle;
  void* start;
  Free free;
  Cancel cancel;
  void* callback;
  void* callback_data;
  MPI_Comm comm;

  bool is_complete() const { return completion == 1; }
};

// A request's status lies where MPI_REQUEST_NULL has its empty one.
inline RequestFields& fields_of(MPI_Request request) {
  static const size_t status = [] {
    const auto* words = reinterpret_cast<const int*>(MPI_REQUEST_NULL);
    size_t word = 0;
    while (words[word] >= 0 || words[word + 1] != MPI_ANY_TAG) word += 2;
    return word;
  }();
  return *reinterpret_cast<RequestFields*>(reinterpret_cast<int*>(request) + status);
}

}  // namespace pset::mpi
