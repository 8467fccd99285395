// Open MPI waits in the kernel for a file's lock, which a stopped rank may hold for good. Here it
// asks again and again instead, until the file's communicator is revoked.
#include "file_locks.hpp"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <thread>
#include <utility>

#include "files.hpp"
#include "internals.hpp"

extern "C" [[gnu::visibility("default")]] int mca_common_ompio_progress();
extern "C" bool mca_common_ompio_progress_is_registered;  // by the first request

namespace pset::mpi {
namespace {

constexpr std::chrono::microseconds kFirstPause(50);
constexpr std::chrono::microseconds kLongestPause(5000);

thread_local const OpenFile* being_locked = nullptr;
thread_local bool gave_up = false;  // on this thread's last lock
thread_local bool saw_open_request = false;

int control(int descriptor, int command, void* argument) {
  static const auto call = original(fcntl, "fcntl");
  return call(descriptor, command, argument);
}

int await_lock(int descriptor, void* range) {
  for (auto pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    const int outcome = control(descriptor, F_SETLK, range);
    if (outcome == 0 || (errno != EAGAIN && errno != EACCES)) return outcome;
    if (is_revoked(being_locked->comm)) break;
    std::this_thread::sleep_for(pause);
  }
  gave_up = true;
  errno = ECANCELED;
  return -1;
}

template <typename Call>
int locking(const OpenFile* file, Call call) {
  const OpenFile* const outer = std::exchange(being_locked, file);
  gave_up = false;
  const int outcome = call();
  being_locked = outer;
  return outcome;
}

// Open MPI drops the error, and the request would never end. Nor does it note the file, whose
// handler a failed wait calls, or clear the status, for whose error that wait frees it.
int end_unless_begun(int error, const OpenFile& file, MPI_Request request) {
  fields_of(request).comm = reinterpret_cast<MPI_Comm>(file.handle);
  fields_of(request).status.MPI_ERROR = MPI_SUCCESS;
  if (error != MPI_SUCCESS) fields_of(request).end_with(MPI_ERR_IO);
  return error;
}

}  // namespace

bool advance_file_requests() {
  saw_open_request = false;
  if (mca_common_ompio_progress_is_registered) mca_common_ompio_progress();
  return saw_open_request;
}

void prepare_for_file_locks() { control(-1, F_GETFD, nullptr); }

}  // namespace pset::mpi

using namespace pset::mpi;

#pragma GCC visibility push(default)
extern "C" {

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int fcntl(int descriptor, int command, ...) {
  va_list more;
  va_start(more, command);
  void* const argument = va_arg(more, void*);
  va_end(more);
  return command == F_SETLKW && being_locked != nullptr ? await_lock(descriptor, argument)
                                                        : control(descriptor, command, argument);
}

// Its callers take only a positive result for a failure. In atomic mode they first lock the whole
// range and ignore even that, so the locks within that one must fail too.
int mca_fbtl_posix_lock(void* range, OpenFile* file, int kind, MPI_Offset start, off_t length,
                        int flags, int* depth) {
  static const auto lock = original(mca_fbtl_posix_lock, __func__);
  const auto call = [&] { return lock(range, file, kind, start, length, flags, depth); };
  const int outcome = *depth > 0 ? call() : locking(file, call);
  return gave_up && is_revoked(file->comm) ? 1 : outcome;
}

ssize_t mca_fbtl_posix_ipwritev(OpenFile* file, MPI_Request request) {
  static const auto begin = original(mca_fbtl_posix_ipwritev, __func__);
  return end_unless_begun(static_cast<int>(begin(file, request)), *file, request);
}

ssize_t mca_fbtl_posix_ipreadv(OpenFile* file, MPI_Request request) {
  static const auto begin = original(mca_fbtl_posix_ipreadv, __func__);
  return end_unless_begun(static_cast<int>(begin(file, request)), *file, request);
}

// It calls the request done, and leaves its status alone, if it can't lock or begin a further batch
// of pieces, or the rest of a piece.
bool mca_fbtl_posix_progress(MPI_Request request) {
  static const auto move_on = original(mca_fbtl_posix_progress, __func__);
  gave_up = false;
  int& error = fields_of(request).status.MPI_ERROR;
  error = MPI_ERR_IO;  // unless it has moved all
  const bool is_done = move_on(request);
  if (!is_done) error = MPI_SUCCESS;  // a failed wait frees each of its requests that has an error
  saw_open_request = saw_open_request || !is_done;
  return is_done;
}

// These lock the file that holds the shared pointer.
#define PSET_LOCKING(name, parameters, arguments)                                \
  int mca_sharedfp_lockedfile_##name parameters {                                \
    static const auto call = original(mca_sharedfp_lockedfile_##name, __func__); \
    return locking(file, [&] { return call arguments; });                        \
  }
#define PSET_LOCKING_TRANSFER(name)                                                                \
  PSET_LOCKING(name, (OpenFile * file, void* buffer, int count, MPI_Datatype type, void* outcome), \
               (file, buffer, count, type, outcome))
#define PSET_LOCKING_BEGIN(name)                                                    \
  PSET_LOCKING(name, (OpenFile * file, void* buffer, int count, MPI_Datatype type), \
               (file, buffer, count, type))

PSET_LOCKING_TRANSFER(read)
PSET_LOCKING_TRANSFER(iread)
PSET_LOCKING_TRANSFER(read_ordered)
PSET_LOCKING_TRANSFER(write)
PSET_LOCKING_TRANSFER(iwrite)
PSET_LOCKING_TRANSFER(write_ordered)
PSET_LOCKING_BEGIN(read_ordered_begin)
PSET_LOCKING_BEGIN(write_ordered_begin)
PSET_LOCKING(get_position, (OpenFile * file, MPI_Offset* position), (file, position))
PSET_LOCKING(seek, (OpenFile * file, MPI_Offset offset, int whence), (file, offset, whence))

}  // extern "C"
#pragma GCC visibility pop
