// MPICH 4.0 and Open MPI 4.1 drop what was under way on a connection that breaks, and then wait for
// it for ever; so does Open MPI 5 during a handshake. Here they tell the launcher, which restarts
// the world.
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <string_view>

#include "inject/common/interpose.hpp"

namespace pset::mend {
namespace {

void report(std::string_view line) {
  // The MPI library mends its own, and its ranks break connections as they exit after the job's
  // end.
  if (std::getenv("PSET_IN_PLACE") == nullptr) tell_manager(line);
}

void report_break() { report("cmd=pset_disconnected\n"); }

// The first fields of ucp_ep_params_t.
struct EndpointParameters {
  static constexpr uint64_t kHasAddress = 1;
  static constexpr uint64_t kHasHandler = 4;

  uint64_t fields;
  const void* address;
  int error_mode;
  void (*handler)(void*, void*, signed char);
  void* argument;
};

void on_endpoint_error(void* /*argument*/, void* /*endpoint*/, signed char /*status*/) {
  if (!is_finalizing) report_break();
}

// Its peers close their connections only after a barrier, by when this says yes.
bool has_open_mpi_finalized() {
  auto* const ask = reinterpret_cast<int (*)(int*)>(::dlsym(RTLD_DEFAULT, "PMPI_Finalized"));
  int finalized = 1;
  if (ask != nullptr) ask(&finalized);
  return finalized != 0;
}

// In MPI_Finalize it matters only if the peer still waits for something, which the launcher judges.
void report_open_mpi_break(bool has_unsent) {
  if (!has_open_mpi_finalized()) return report_break();
  if (has_unsent) report("cmd=pset_unsent\n");
}

bool has_unacknowledged(int socket) {
  int bytes = 0;
  return ::ioctl(socket, TIOCOUTQ, &bytes) != 0 || bytes > 0;
}

using Transfer = ssize_t(int, const iovec*, int);

// Looked up at the start, since a signal handler may call them.
Transfer* const kReadv = reinterpret_cast<Transfer*>(::dlsym(RTLD_NEXT, "readv"));
Transfer* const kWritev = reinterpret_cast<Transfer*>(::dlsym(RTLD_NEXT, "writev"));
auto* const kRecv =
    reinterpret_cast<ssize_t (*)(int, void*, size_t, int)>(::dlsym(RTLD_NEXT, "recv"));

bool is_break(int error) {
  return error == ECONNRESET || error == ETIMEDOUT || error == EPIPE || error == EHOSTUNREACH ||
         error == ENETUNREACH || error == ECONNABORTED || error == ECONNREFUSED;
}

bool is_in(const void* caller, const char* library) {
  return std::strstr(library_of(caller), library) != nullptr;
}

// Open MPI's TCP component uses these calls only once a connection has been agreed on. Open MPI 5
// itself aborts at a break, until MPI_Finalize.
ssize_t check_transfer(const void* caller, int socket, bool writes, ssize_t count) {
  if (count >= 0) return count;
  const int error = errno;
  if (is_break(error) && (is_in(caller, "/mca_btl_tcp.so") ||
                          (is_in(caller, "/libopen-pal.so") && has_open_mpi_finalized()))) {
    report_open_mpi_break(writes || has_unacknowledged(socket));
  }
  errno = error;
  return count;
}

// It uses recv only for the handshake, and never calls again if that fails. When two ranks call
// each other at once, the one that is called may see a reset; but a caller's greeting is always
// read first, so it sees a plain close. Only a caller's socket is non-blocking by then.
void check_handshake(const void* caller, int socket) {
  const int error = errno;
  if (is_break(error) && (is_in(caller, "/mca_btl_tcp.so") || is_in(caller, "/libopen-pal.so")) &&
      (::fcntl(socket, F_GETFL) & O_NONBLOCK) != 0) {
    report_open_mpi_break(true);
  }
  errno = error;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] signed char ucp_ep_create(
    void* worker, const EndpointParameters* parameters, void** endpoint) {
  const void* caller = __builtin_return_address(0);
  auto* const create = next_for<decltype(ucp_ep_create)>(caller, __func__);
  if (!is_old_mpich(caller) || parameters->fields != EndpointParameters::kHasAddress) {
    return create(worker, parameters, endpoint);
  }
  const EndpointParameters handled{parameters->fields | EndpointParameters::kHasHandler,
                                   parameters->address, 0, on_endpoint_error, nullptr};
  constexpr signed char kUnreachable = -6;
  const signed char status = create(worker, &handled, endpoint);
  if (status == kUnreachable) report_break();  // MPICH aborts next
  return status;
}

// Another library's constructor may call these before ours has run.
extern "C" [[gnu::visibility("default")]] ssize_t readv(int file, const iovec* parts, int count) {
  if (kReadv == nullptr) return ::syscall(SYS_readv, file, parts, count);
  return check_transfer(__builtin_return_address(0), file, false, kReadv(file, parts, count));
}

extern "C" [[gnu::visibility("default")]] ssize_t writev(int file, const iovec* parts, int count) {
  if (kWritev == nullptr) return ::syscall(SYS_writev, file, parts, count);
  return check_transfer(__builtin_return_address(0), file, true, kWritev(file, parts, count));
}

extern "C" [[gnu::visibility("default")]] ssize_t recv(int socket, void* bytes, size_t size,
                                                       int flags) {
  if (kRecv == nullptr) return ::recvfrom(socket, bytes, size, flags, nullptr, nullptr);
  const ssize_t count = kRecv(socket, bytes, size, flags);
  if (count < 0 && flags == 0) check_handshake(__builtin_return_address(0), socket);
  return count;
}

// How Open MPI 4.1 learns that a call has failed before it could send its greeting.
extern "C" [[gnu::visibility("default")]] int getsockopt(int socket, int level, int name,
                                                         void* value, socklen_t* size) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_getsockopt, socket, level, name, value, size));
  if (result == 0 && level == SOL_SOCKET && name == SO_ERROR &&
      is_in(__builtin_return_address(0), "/mca_btl_tcp.so") &&
      is_break(*static_cast<const int*>(value))) {
    report_open_mpi_break(true);
  }
  return result;
}

}  // namespace pset::mend
