#include "launch/pmix/accept_filter.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <mutex>
#include <optional>
#include <sstream>

#include "base/descriptor.hpp"

namespace pset::launch {
namespace {

std::mutex preparation_mutex;
std::function<void()> preparation;

void prepare() {
  const std::lock_guard lock(preparation_mutex);
  if (preparation) std::exchange(preparation, {})();
}

// As /proc/net/tcp writes it.
std::string text_of(const sockaddr_storage& address) {
  if (address.ss_family == AF_INET) {
    const auto& four = reinterpret_cast<const sockaddr_in&>(address);
    return fmt::format("{:08X}:{:04X}", four.sin_addr.s_addr, ntohs(four.sin_port));
  }
  const auto& six = reinterpret_cast<const sockaddr_in6&>(address);
  return fmt::format("{:08X}:{:04X}", fmt::join(six.sin6_addr.s6_addr32, ""), ntohs(six.sin6_port));
}

// Nothing if the table has no such socket.
std::optional<bool> is_ours(const char* table, const std::string& ends) {
  constexpr int kFieldsBeforeOwner = 7;
  std::ifstream sockets(table);
  for (std::string line; std::getline(sockets, line);) {
    if (line.find(ends) == std::string::npos) continue;
    std::istringstream fields(line);
    std::string other;
    for (int field = 0; field < kFieldsBeforeOwner; ++field) fields >> other;
    uid_t owner = 0;
    uint64_t inode = 0;  // none once it is closed, and then the owner shows as root
    fields >> owner >> other >> inode;
    return inode != 0 && owner == geteuid();
  }
  return std::nullopt;
}

// The same, by one look-up. Reading the table walks all of the kernel's buckets, which takes 20 ms
// on a node of 128 GB; but it needs no module, as this does.
std::optional<bool> is_ours(const sockaddr_in& from, const sockaddr_in& to) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question,
              .nlmsg_type = SOCK_DIAG_BY_FAMILY,
              .nlmsg_flags = NLM_F_REQUEST},
             {.sdiag_family = AF_INET,
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_sport = from.sin_port,
                     .idiag_dport = to.sin_port,
                     .idiag_src = {from.sin_addr.s_addr},
                     .idiag_dst = {to.sin_addr.s_addr},
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  // Without that connection, the kernel answers with any socket that listens on its port.
  if (send(kernel.get(), &question, sizeof question, 0) < 0 ||
      recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) != sizeof answer ||
      answer.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      answer.body.id.idiag_dport != to.sin_port) {
    return std::nullopt;
  }
  return answer.body.idiag_inode != 0 && answer.body.idiag_uid == geteuid();
}

bool admits(int socket) {
  constexpr int kMaxReadings = 3;  // one can miss a line while other sockets come and go
  sockaddr_storage own{};
  sockaddr_storage peer{};
  socklen_t size = sizeof own;
  getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size);
  if (own.ss_family == AF_UNIX) return true;  // in the world's folder, which is private
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) return false;
  const char* table = own.ss_family == AF_INET ? "/proc/net/tcp" : "/proc/net/tcp6";
  const std::string ends = fmt::format(": {} {} ", text_of(peer), text_of(own));
  std::optional<bool> ours;
  if (own.ss_family == AF_INET)
    ours = is_ours(reinterpret_cast<sockaddr_in&>(peer), reinterpret_cast<sockaddr_in&>(own));
  for (int reading = 0; !ours && reading < kMaxReadings; ++reading) ours = is_ours(table, ends);
  return ours.value_or(false);
}

}  // namespace

void before_first_caller(std::function<void()> task) {
  const std::lock_guard lock(preparation_mutex);
  preparation = std::move(task);
}

}  // namespace pset::launch

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int accept(int listener, sockaddr* address,
                                                     socklen_t* size) {
  pset::Descriptor socket(accept4(listener, address, size, 0));
  if (!socket) return -1;
  if (pset::launch::admits(socket.get())) {
    pset::launch::prepare();
    return socket.release();
  }
  socket = {};
  errno = EAGAIN;
  return -1;
}
