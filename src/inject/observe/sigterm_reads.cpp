// Sees the signals that a task's program reads from a signalfd: see sigterm.hpp.
#include <sys/syscall.h>

#include "inject/common/report.hpp"
#include "inject/observe/sigterm.hpp"

namespace pset::mend {
namespace {

// Null until we are loaded. Allocators read files as they start, and dlsym() may allocate.
auto* const kNextRead = reinterpret_cast<decltype(&::read)>(::dlsym(RTLD_NEXT, "read"));

}  // namespace

PSET_EXPORTED ssize_t read(int file, void* bytes, size_t room) {
  const ssize_t size =
      kNextRead != nullptr ? kNextRead(file, bytes, room) : ::syscall(SYS_read, file, bytes, room);
  tell_if_stop_was_read(file, bytes, size);
  return size;
}

// What read() is with _FORTIFY_SOURCE. NOLINTNEXTLINE(bugprone-reserved-identifier)
PSET_EXPORTED ssize_t __read_chk(int file, void* bytes, size_t room, size_t buffer_size) {
  if (room > buffer_size) __builtin_abort();
  return read(file, bytes, room);
}

}  // namespace pset::mend
