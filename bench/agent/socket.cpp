#include "agent/socket.hpp"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "agent/require.hpp"

namespace pset::bench {
namespace {

[[noreturn]] void lost(std::string_view action) {
  throw Disconnected(fmt::format("cannot {} a server: {}", action, std::strerror(errno)));
}

template <class T>
void set_option(int socket, int level, int name, const T& value) {
  checked(::setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}

}  // namespace

Socket::Socket(const Endpoint& server)
    : socket_(checked(::socket(AF_INET, SOCK_STREAM, 0), "socket")) {
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // Closed connections must not linger: 40,000 of them would use up the ports.
  set_option(socket_.get(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  const sockaddr_in address{AF_INET, htons(server.port), {::inet_addr(server.ip.c_str())}};
  if (::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    lost("connect to");
  }
}

void Socket::send(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0) lost("send to");
    bytes.remove_prefix(count);
  }
}

void Socket::receive(std::string& bytes) {
  std::array<char, 2048> buffer;
  const ssize_t count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (count < 0) lost("receive from");
  if (count == 0) throw Disconnected("a server has closed its connection");
  bytes.append(buffer.data(), count);
}

bool Socket::readable_within(std::chrono::milliseconds patience) {
  pollfd watched{socket_.get(), POLLIN, 0};
  return checked(::poll(&watched, 1, static_cast<int>(patience.count())), "poll") > 0;
}

std::optional<std::string> take_frame(std::string& bytes, size_t skip) {
  uint32_t length = 0;
  const size_t header = skip + sizeof length;
  if (bytes.size() < header) return std::nullopt;
  std::memcpy(&length, &bytes[skip], sizeof length);
  length = ntohl(length);
  if (bytes.size() < header + length) return std::nullopt;
  std::string body = bytes.substr(header, length);
  bytes.erase(0, header + length);
  return body;
}

std::string make_frame(std::string_view body) {
  const uint32_t length = htonl(body.size());
  return std::string(reinterpret_cast<const char*>(&length), sizeof length).append(body);
}

}  // namespace pset::bench
