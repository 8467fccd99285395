// Most MPI libraries drop what was under way on a connection that breaks, and then wait for it for
// ever, or abort as if the program had failed. Here they tell the launcher, which restarts the
// world. A break counts only before MPI_Finalize, in which sound peers close their connections.
#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <string_view>

#include "inject/common/interpose.hpp"
#include "inject/common/report.hpp"
#include "inject/mpi_fixes/mpich_finalize.hpp"
#include "local/mpi_watch.hpp"

namespace pset::mend {
namespace {

using launch::AbortCause;

// It goes by PMI, so that it comes before the abort with which MPICH may answer the break.
void report_mpich_break() {
  if (is_before_last_barrier()) tell_manager("cmd=pset_peer_closed\n");
}

// Open MPI does not need $PMI_FD, so a wrapper may have closed it. That socket is only for a rank
// in a network namespace of its own.
void report(AbortCause cause) {
  // The MPI library mends its own, and its ranks break connections as they exit after the job's
  // end.
  if (std::getenv("PSET_IN_PLACE") != nullptr) return;
  if (tell(Report::Kind::kAborts, static_cast<int>(cause))) return;
  tell_manager(cause == AbortCause::kBrokenConnection ? "cmd=pset_disconnected\n"
                                                      : "cmd=pset_unsent\n");
}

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

void on_mpich_endpoint_error(void* /*argument*/, void* /*endpoint*/, signed char /*status*/) {
  report_mpich_break();
}

bool is_open_mpi() { return open_mpi_constant("ompi_mpi_comm_world") != 0; }

// Its peers close their connections only after a barrier, by when this says yes.
bool has_open_mpi_finalized() {
  auto* const ask = from_mpi<int(int*)>("PMPI_Finalized");
  int finalized = 1;
  if (ask != nullptr) ask(&finalized);
  return finalized != 0;
}

// In MPI_Finalize it matters only if the peer still waits for something, which the launcher judges.
void report_open_mpi_break(bool has_unsent) {
  if (!has_open_mpi_finalized()) return report(AbortCause::kBrokenConnection);
  if (has_unsent) report(AbortCause::kLostLastMessage);
}

void on_open_mpi_endpoint_error(void* /*argument*/, void* /*endpoint*/, signed char /*status*/) {
  report_open_mpi_break(false);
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

auto* const kSend = reinterpret_cast<decltype(&::send)>(::dlsym(RTLD_NEXT, "send"));
auto* const kRecvmsg = reinterpret_cast<decltype(&::recvmsg)>(::dlsym(RTLD_NEXT, "recvmsg"));
auto* const kSendmsg = reinterpret_cast<decltype(&::sendmsg)>(::dlsym(RTLD_NEXT, "sendmsg"));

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

// When two ranks call each other at once, libfabric drops one connection, perhaps with a reset.
// That one has carried at most a request and its answer.
bool is_past_its_handshake(int socket) {
  tcp_info facts{};
  socklen_t size = sizeof facts;
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &facts, &size) == 0 &&
         (facts.tcpi_data_segs_in > 1 || facts.tcpi_data_segs_out > 1 + facts.tcpi_total_retrans);
}

// libfabric closes a broken connection, and tells its caller nothing of what was lost on it.
void check_libfabric(const void* caller, int socket, int error) {
  if (!is_break(error) || !is_in(caller, "/libfabric.so") || !is_past_its_handshake(socket)) return;
  is_open_mpi() ? report_open_mpi_break(false) : report_mpich_break();
}

ssize_t check_message(const void* caller, int socket, ssize_t count) {
  if (count >= 0) return count;
  const int error = errno;
  check_libfabric(caller, socket, error);
  errno = error;
  return count;
}

}  // namespace

extern "C" [[gnu::visibility("default")]] signed char ucp_ep_create(
    void* worker, const EndpointParameters* parameters, void** endpoint) {
  const void* caller = __builtin_return_address(0);
  auto* const create = next_for<decltype(ucp_ep_create)>(caller, __func__);
  const bool is_open_mpis = is_in(caller, "/libmpi.so.40") || is_in(caller, "/mca_pml_ucx.so");
  if (!(is_open_mpis || is_mpich(caller)) || parameters->fields != EndpointParameters::kHasAddress)
    return create(worker, parameters, endpoint);
  const EndpointParameters handled{
      parameters->fields | EndpointParameters::kHasHandler, parameters->address, 0,
      is_open_mpis ? on_open_mpi_endpoint_error : on_mpich_endpoint_error, nullptr};
  constexpr signed char kUnreachable = -6;
  const signed char status = create(worker, &handled, endpoint);
  if (status == kUnreachable && is_old_mpich(caller)) report_mpich_break();  // MPICH aborts next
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
  return check_message(__builtin_return_address(0), socket, count);
}

extern "C" [[gnu::visibility("default")]] ssize_t send(int socket, const void* bytes, size_t size,
                                                       int flags) {
  if (kSend == nullptr) return ::sendto(socket, bytes, size, flags, nullptr, 0);
  return check_message(__builtin_return_address(0), socket, kSend(socket, bytes, size, flags));
}

extern "C" [[gnu::visibility("default")]] ssize_t recvmsg(int socket, msghdr* message, int flags) {
  if (kRecvmsg == nullptr) return ::syscall(SYS_recvmsg, socket, message, flags);
  return check_message(__builtin_return_address(0), socket, kRecvmsg(socket, message, flags));
}

extern "C" [[gnu::visibility("default")]] ssize_t sendmsg(int socket, const msghdr* message,
                                                          int flags) {
  if (kSendmsg == nullptr) return ::syscall(SYS_sendmsg, socket, message, flags);
  return check_message(__builtin_return_address(0), socket, kSendmsg(socket, message, flags));
}

// How Open MPI 4.1 learns that a call has failed before it could send its greeting, and libfabric
// that an idle connection has broken.
extern "C" [[gnu::visibility("default")]] int getsockopt(int socket, int level, int name,
                                                         void* value, socklen_t* size) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_getsockopt, socket, level, name, value, size));
  if (result != 0 || level != SOL_SOCKET || name != SO_ERROR) return result;
  const void* const caller = __builtin_return_address(0);
  const int error = *static_cast<const int*>(value);
  if (is_break(error) && is_in(caller, "/mca_btl_tcp.so")) report_open_mpi_break(true);
  check_libfabric(caller, socket, error);
  return result;
}

}  // namespace pset::mend
