#include "local/seal.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace pset::seal {

constexpr size_t kMaxMessageBytes = 8 << 10;

void send_last(const Descriptor& socket, std::string_view bytes) {
  ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  ::shutdown(socket.get(), SHUT_WR);
}

std::string receive_all(const Descriptor& socket, int stop) {
  std::string bytes(kMaxMessageBytes, '\0');
  for (size_t size = 0;;) {
    std::array watched{pollfd{socket.get(), POLLIN}, pollfd{stop, POLLIN}};
    ::poll(watched.data(), watched.size(), -1);
    if (watched[1].revents != 0) return "";
    const ssize_t count = ::read(socket.get(), &bytes[size], bytes.size() - size);
    if (count == 0) return bytes.substr(0, size);
    if (count < 0 && errno != EAGAIN && errno != EINTR) return "";
    size += std::max<ssize_t>(count, 0);
  }
}

}  // namespace pset::seal
