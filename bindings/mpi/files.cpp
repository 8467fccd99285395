#include "files.hpp"

#include <strings.h>

#include <cstdlib>
#include <utility>
#include <vector>

#include "collectives.hpp"
#include "internals.hpp"

extern "C" OpalClass opal_infosubscriber_t_class;

namespace pset::mpi {
namespace {

thread_local int* error_of_close = nullptr;  // while this thread is in MPI_File_close
thread_local int* reduced_error = nullptr;   // of the collective that it is about to start

// The one that it was opened on.
MPI_Comm comm_of(MPI_File file) {
  return *reinterpret_cast<MPI_Comm*>(reinterpret_cast<char*>(file) +
                                      opal_infosubscriber_t_class.size);
}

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
  ::setenv("OMPI_MCA_io", "ompio", 1);  // ROMIO has only such ways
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
  if (is_revoked(file->comm)) return MPIX_ERR_REVOKED;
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
  if (is_revoked(file->comm)) return begin_in_vain(file->comm, request);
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

int mca_common_ompio_file_iread_all(OpenFile* file, void* buffer, int count, MPI_Datatype type,
                                    MPI_Request* request) {
  static const auto begin = original(mca_common_ompio_file_iread_all, __func__);
  return is_revoked(file->comm) ? begin_in_vain(file->comm, request)
                                : begin(file, buffer, count, type, request);
}

// The other collectives send no message, or ignore one that fails. None may touch the file after
// the revocation.
#define PSET_ON_FILE(name, parameters, arguments)                          \
  int mca_io_ompio_file_##name parameters {                                \
    static const auto call = original(mca_io_ompio_file_##name, __func__); \
    if (is_revoked(comm_of(file))) return MPIX_ERR_REVOKED;                \
    return follow(MPI_COMM_NULL, [&] { return call arguments; });          \
  }
#define PSET_TRANSFER_ON_FILE(name)                                                             \
  PSET_ON_FILE(name, (MPI_File file, void* buffer, int count, MPI_Datatype type, void* status), \
               (file, buffer, count, type, status))
#define PSET_BEGIN_ON_FILE(name)                                                  \
  PSET_ON_FILE(name, (MPI_File file, void* buffer, int count, MPI_Datatype type), \
               (file, buffer, count, type))

PSET_TRANSFER_ON_FILE(read_all)
PSET_TRANSFER_ON_FILE(read_ordered)
PSET_TRANSFER_ON_FILE(write_ordered)
PSET_BEGIN_ON_FILE(read_ordered_begin)
PSET_BEGIN_ON_FILE(write_ordered_begin)
PSET_ON_FILE(read_at_all,
             (MPI_File file, MPI_Offset at, void* buffer, int count, MPI_Datatype type,
              void* status),
             (file, at, buffer, count, type, status))
PSET_ON_FILE(set_view,
             (MPI_File file, MPI_Offset start, MPI_Datatype item, MPI_Datatype pattern,
              const char* representation, void* info),
             (file, start, item, pattern, representation, info))
PSET_ON_FILE(set_size, (MPI_File file, MPI_Offset size), (file, size))
PSET_ON_FILE(preallocate, (MPI_File file, MPI_Offset size), (file, size))
PSET_ON_FILE(set_atomicity, (MPI_File file, int flag), (file, flag))
PSET_ON_FILE(seek_shared, (MPI_File file, MPI_Offset offset, int whence), (file, offset, whence))
PSET_ON_FILE(sync, (MPI_File file), (file))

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
