// Open MPI waits in the kernel for a file's lock, which a stopped rank may hold for good. Here it
// asks again and again instead, until the file's communicator is revoked.
#include "file_locks.hpp"

#include <aio.h>
#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <mutex>
#include <optional>
#include <thread>
#include <unordered_map>
#include <utility>

#include "files.hpp"
#include "internals.hpp"

extern "C" [[gnu::visibility("default")]] int mca_common_ompio_progress();
extern "C" bool mca_common_ompio_progress_is_registered;  // by the first request

namespace pset::mpi {
namespace {

constexpr std::chrono::microseconds kFirstPause(50);
constexpr std::chrono::microseconds kLongestPause(5000);

// Open MPI has no lock for its list of requests on files, nor for their advance.
std::recursive_timed_mutex list_mutex;
std::atomic<RequestFields::Free> real_free = nullptr;
std::mutex starts_mutex;
auto& starts = lasting<std::unordered_map<MPI_Request, Clock::time_point>>();
thread_local std::optional<Clock::time_point> awaited_before;
thread_local const OpenFile* being_locked = nullptr;
thread_local bool gave_up = false;  // on this thread's last lock
thread_local bool saw_open_request = false;
thread_local bool is_advancing_request = false;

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

int free_request(MPI_Request* request) {
  const std::scoped_lock lock(list_mutex);
  return real_free.load()(request);
}

void note_start(MPI_Request request) {
  const std::scoped_lock lock(starts_mutex);
  starts[request] = Clock::now();
}

void note_advance(MPI_Request request, bool is_done) {
  if (!is_done && !awaited_before) return;
  const std::scoped_lock lock(starts_mutex);
  if (is_done) {
    starts.erase(request);
  } else if (starts[request] <= *awaited_before) {
    saw_open_request = true;
  }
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

int poll_files_unless_busy(int (*poll)()) {
  const std::unique_lock lock(list_mutex, std::try_to_lock);
  return lock ? poll() : 0;
}

bool advance_file_requests(Clock::time_point begun_before) {
  const std::unique_lock lock(list_mutex, kLongestPause);
  if (!lock) return true;
  saw_open_request = false;
  awaited_before = begun_before;
  if (mca_common_ompio_progress_is_registered) mca_common_ompio_progress();
  awaited_before.reset();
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

void mca_common_ompio_request_alloc(MPI_Request* request, int kind) {
  static const auto make = original(mca_common_ompio_request_alloc, __func__);
  const std::scoped_lock lock(list_mutex);
  make(request, kind);
  real_free = std::exchange(fields_of(*request).free, free_request);
}

ssize_t mca_fbtl_posix_ipwritev(OpenFile* file, MPI_Request request) {
  static const auto begin = original(mca_fbtl_posix_ipwritev, __func__);
  note_start(request);
  return end_unless_begun(static_cast<int>(begin(file, request)), *file, request);
}

ssize_t mca_fbtl_posix_ipreadv(OpenFile* file, MPI_Request request) {
  static const auto begin = original(mca_fbtl_posix_ipreadv, __func__);
  note_start(request);
  return end_unless_begun(static_cast<int>(begin(file, request)), *file, request);
}

// It calls the request done, and leaves its status alone, if it can't lock or begin a further batch
// of pieces, or the rest of a piece.
bool mca_fbtl_posix_progress(MPI_Request request) {
  static const auto move_on = original(mca_fbtl_posix_progress, __func__);
  gave_up = false;
  int& error = fields_of(request).status.MPI_ERROR;
  error = MPI_ERR_IO;  // unless it has moved all
  is_advancing_request = true;
  const bool is_done = move_on(request);
  is_advancing_request = false;
  if (!is_done) error = MPI_SUCCESS;  // a failed wait frees each of its requests that has an error
  note_advance(request, is_done);
  return is_done;
}

// Open MPI asks for the rest of a piece until it has all, so for ever at the end of a file.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t aio_return(aiocb* piece) noexcept {
  static const auto bytes_moved = original(aio_return, __func__);
  const ssize_t bytes = bytes_moved(piece);
  if (is_advancing_request && bytes == 0 && piece->aio_lio_opcode == LIO_READ)
    piece->aio_nbytes = 0;
  return bytes;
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
