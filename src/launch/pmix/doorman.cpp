#include "launch/pmix/doorman.hpp"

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
