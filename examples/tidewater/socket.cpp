#include "socket.hpp"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <stdexcept>
#include <system_error>

namespace tidewater {
namespace {

constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

int require(int result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

sockaddr_in endpoint(const std::string& address, uint16_t port) {
  sockaddr_in where{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, address.c_str(), &where.sin_addr) != 1) {
    throw std::invalid_argument("'" + address + "' is not an IPv4 address");
  }
  return where;
}

sockaddr* generic(sockaddr_in& where) { return reinterpret_cast<sockaddr*>(&where); }

}  // namespace

Socket::Socket(int descriptor) : descriptor_(require(descriptor, "can't open a socket")) {}

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Socket Socket::listen(const std::string& address) {
  sockaddr_in where = endpoint(address, 0);
  Socket self(socket(AF_INET, SOCK_STREAM | kFlags, 0));
  require(bind(self.descriptor_, generic(where), sizeof where), "can't bind to " + address);
  require(::listen(self.descriptor_, SOMAXCONN), "can't listen on " + address);
  return self;
}

Socket Socket::connect(const std::string& contact) {
  const size_t colon = contact.find(':');
  sockaddr_in where = endpoint(contact.substr(0, colon), std::stoi(contact.substr(colon + 1)));
  Socket self(socket(AF_INET, SOCK_STREAM | kFlags, 0));
  const int on = 1;
  require(setsockopt(self.descriptor_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "TCP_NODELAY");
  self.broken_ =
      ::connect(self.descriptor_, generic(where), sizeof where) < 0 && errno != EINPROGRESS;
  return self;
}

std::string Socket::contact() const {
  sockaddr_in where{};
  socklen_t size = sizeof where;
  require(getsockname(descriptor_, generic(where), &size), "getsockname");
  std::array<char, INET_ADDRSTRLEN> address{};
  inet_ntop(AF_INET, &where.sin_addr, address.data(), address.size());
  return std::string(address.data()) + ":" + std::to_string(ntohs(where.sin_port));
}

std::optional<Socket> Socket::accept() const {
  const int accepted = accept4(descriptor_, nullptr, nullptr, kFlags);
  if (accepted < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return std::nullopt;
  return Socket(accepted);
}

void Socket::write_some(std::string& bytes) {
  if (broken_ || bytes.empty()) return;
  const ssize_t count = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count > 0) bytes.erase(0, count);
  broken_ = count < 0 && errno != EAGAIN;
}

void Socket::read_some(std::string& bytes) {
  if (broken_) return;
  std::array<char, 65536> buffer;
  const ssize_t count = recv(descriptor_, buffer.data(), buffer.size(), 0);
  if (count > 0) bytes.append(buffer.data(), count);
  broken_ = count == 0 || (count < 0 && errno != EAGAIN);
}

}  // namespace tidewater
