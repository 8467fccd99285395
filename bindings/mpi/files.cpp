#include "files.hpp"

#include <cstdlib>

#include "internals.hpp"

namespace pset::mpi {

// The start of Open MPI's ompio_file_t.
struct OpenFile {
  int descriptor;
  MPI_File handle;
  MPI_Offset position;
  MPI_Offset displacement;
  int rank;
  int size;
  int mode;
  int permissions;
  MPI_Comm comm;
};

void tune_files() {
  // The other ways to run a collective on a file ignore failed messages: they succeed without the
  // data, or crash. In this one each rank reads and writes its own part.
  ::setenv("OMPI_MCA_fcoll", "individual", 1);
}

}  // namespace pset::mpi

using namespace pset::mpi;

extern "C" int mca_common_ompio_file_write(OpenFile* file, const void* buffer, int count,
                                           MPI_Datatype type, MPI_Status* status);

#pragma GCC visibility push(default)
extern "C" {

// All blocking forms lead here.
int mca_common_ompio_file_write_all(OpenFile* file, const void* buffer, int count,
                                    MPI_Datatype type, MPI_Status* status) {
  const int error = mca_common_ompio_file_write(file, buffer, count, type, status);
  const int fault = PMPI_Barrier(file->comm);
  return error == MPI_SUCCESS ? fault : error;
}

// All others lead here. Collectives must begin in the program's order, so the barrier can't be left
// for later, and this rank's part is written before the call returns. That waits for no other rank.
int mca_common_ompio_file_iwrite_all(OpenFile* file, const void* buffer, int count,
                                     MPI_Datatype type, MPI_Request* request) {
  static const auto begin = original(mca_common_ompio_file_iwrite_all, __func__);
  if (file->size == 1) return begin(file, buffer, count, type, request);
  MPI_Status written{};
  const int error = mca_common_ompio_file_write(file, buffer, count, type, &written);
  const int fault = PMPI_Ibarrier(file->comm, request);
  if (fault != MPI_SUCCESS) return fault;
  MPI_Count bytes = 0;
  PMPI_Get_elements_x(&written, MPI_BYTE, &bytes);
  PMPI_Status_set_elements_x(&fields_of(*request).status, MPI_BYTE, bytes);
  return error;
}

}  // extern "C"
#pragma GCC visibility pop
