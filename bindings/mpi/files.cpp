#include "files.hpp"

#include <strings.h>

#include <cstdlib>
#include <utility>
#include <vector>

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
  const char* name;
  const char* full_name;
  const char* representation;
};

namespace {

thread_local int* error_of_close = nullptr;  // while this thread is in MPI_File_close
thread_local int* reduced_error = nullptr;   // of the collective that it is about to start

MPI_Count bytes_in(const MPI_Status& status) {
  MPI_Count bytes = 0;
  PMPI_Get_elements_x(&status, MPI_BYTE, &bytes);
  return bytes;
}

bool is_whole(MPI_Count bytes, const OpenFile& file, const void* buffer, int count,
              MPI_Datatype type) {
  MPI_Count size = 0;
  if (count > 0) PMPI_Type_size_x(type, &size);
  if (bytes >= count * size) return true;
  if (::strcasecmp(file.representation, "external32") != 0) return false;
  // A long is shorter there, which Open MPI's MPI_Pack_external_size does not know.
  std::vector<char> item(size);
  MPI_Aint converted = 0;
  PMPI_Pack_external(file.representation, buffer, 1, type, item.data(), size, &converted);
  return converted > 0 && bytes == count * converted;
}

// Runs just before the request counts as complete.
int take_reduced_error(MPI_Request request) {
  RequestFields& fields = fields_of(request);
  if (fields.status.MPI_ERROR != MPI_SUCCESS) return 0;  // a transfer may still use the buffer
  const auto* error = static_cast<int*>(fields.callback_data);
  fields.status.MPI_ERROR = *error;
  delete error;
  return 0;
}

}  // namespace

void tune_files() {
  // The other ways to run a collective on a file ignore failed messages: they succeed without the
  // data, or crash. In this one each rank reads and writes its own part.
  ::setenv("OMPI_MCA_fcoll", "individual", 1);
}

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// Open MPI takes a write for a success that a full disk has cut short.
int mca_common_ompio_file_write(OpenFile* file, const void* buffer, int count, MPI_Datatype type,
                                MPI_Status* status) {
  static const auto write = original(mca_common_ompio_file_write, __func__);
  MPI_Status unwanted{};
  if (status == MPI_STATUS_IGNORE) status = &unwanted;
  const int error = write(file, buffer, count, type, status);
  if (error != MPI_SUCCESS) return error;
  return is_whole(bytes_in(*status), *file, buffer, count, type) ? MPI_SUCCESS : MPI_ERR_IO;
}

// All blocking collective forms lead here.
int mca_common_ompio_file_write_all(OpenFile* file, const void* buffer, int count,
                                    MPI_Datatype type, MPI_Status* status) {
  const int error = mca_common_ompio_file_write(file, buffer, count, type, status);
  int worst = error == MPI_SUCCESS ? MPI_SUCCESS : MPI_ERR_IO;
  const int fault = PMPI_Allreduce(MPI_IN_PLACE, &worst, 1, MPI_INT, MPI_MAX, file->comm);
  if (error != MPI_SUCCESS) return error;
  return fault == MPI_SUCCESS ? worst : fault;
}

// All others lead here. Collectives must begin in the program's order, so the reduction can't be
// left for later, and this rank's part is written before the call returns. That waits for no other
// rank.
int mca_common_ompio_file_iwrite_all(OpenFile* file, const void* buffer, int count,
                                     MPI_Datatype type, MPI_Request* request) {
  static const auto begin = original(mca_common_ompio_file_iwrite_all, __func__);
  if (file->size == 1) return begin(file, buffer, count, type, request);
  MPI_Status written{};
  const int error = mca_common_ompio_file_write(file, buffer, count, type, &written);
  reduced_error = new int(error == MPI_SUCCESS ? MPI_SUCCESS : MPI_ERR_IO);
  const int fault =
      PMPI_Iallreduce(MPI_IN_PLACE, reduced_error, 1, MPI_INT, MPI_MAX, file->comm, request);
  reduced_error = nullptr;
  if (fault == MPI_SUCCESS)
    PMPI_Status_set_elements_x(&fields_of(*request).status, MPI_BYTE, bytes_in(written));
  return fault;
}

// Once a collective has started, another thread may complete it.
int NBC_Start(MPI_Request request) {  // NOLINT(readability-identifier-naming)
  static const auto start = original(NBC_Start, __func__);
  if (reduced_error != nullptr) {
    fields_of(request).callback = reinterpret_cast<void*>(take_reduced_error);
    fields_of(request).callback_data = std::exchange(reduced_error, nullptr);
  }
  return start(request);
}

// Open MPI drops the error of the next function.
int ompi_file_close(MPI_File* file) {
  static const auto close = original(ompi_file_close, __func__);
  int dropped = MPI_SUCCESS;
  error_of_close = &dropped;
  const int error = close(file);
  error_of_close = nullptr;
  return error == MPI_SUCCESS ? dropped : error;
}

// Open MPI's own closes nothing if its barrier fails, so after a fault this rank closes alone.
int mca_common_ompio_file_close(OpenFile* file) {
  static const auto close = original(mca_common_ompio_file_close, __func__);
  int* const outcome = std::exchange(error_of_close, nullptr);
  if (outcome == nullptr) return close(file);
  const int fault = PMPI_Barrier(file->comm);
  if (fault != MPI_SUCCESS) {
    PMPI_Comm_free(&file->comm);
    file->comm = MPI_COMM_SELF;
  }
  int error = close(file);
  // With MPI_MODE_DELETE_ON_CLOSE every rank deletes the file, and only the first finds it.
  if (error == MPI_ERR_NO_SUCH_FILE) error = MPI_SUCCESS;
  return *outcome = fault == MPI_SUCCESS ? error : fault;
}

}  // extern "C"
#pragma GCC visibility pop
