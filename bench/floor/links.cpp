#include "floor/links.hpp"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <thread>

#include "agent/require.hpp"
#include "fence/place.hpp"

namespace pset::bench {
namespace {

constexpr int kOn = 1;

Descriptor new_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
  return socket;
}

template <class Call>
bool at(Call call, const Descriptor& socket, const Endpoint& endpoint) {
  const sockaddr_in name{AF_INET, htons(endpoint.port), {::inet_addr(endpoint.ip.c_str())}};
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

// Here a node's address is its number.
fence::Place place_of(uint32_t node, uint32_t count, size_t fanout) {
  RosterChange seats;
  std::vector<NodeId> nodes;
  for (uint32_t each = 0; each < count; ++each) {
    seats.added.push_back({{Address(each)}});
    nodes.emplace_back(each);
  }
  return fence::place_among(nodes, NodeId(node), Roster().changed(seats), fanout);
}

}  // namespace

Links connect_tree(uint32_t node, uint32_t nodes, size_t fanout,
                   const std::function<Endpoint(uint32_t)>& endpoint_of) {
  const fence::Place place = place_of(node, nodes, fanout);
  const Descriptor listener = new_socket();
  const Endpoint own = endpoint_of(node);
  require(at(::bind, listener, own) && ::listen(listener.get(), SOMAXCONN) == 0,
          "cannot listen at {}:{}", own.ip, own.port);
  Links links;
  while (place.parent &&
         !at(::connect, links.parent = new_socket(), endpoint_of(place.parent->value))) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  while (links.children.size() < place.children.size()) {
    links.children.emplace_back(::accept(listener.get(), nullptr, nullptr));
  }
  return links;
}

void send_all(const Descriptor& socket, const void* bytes, size_t size) {
  require(::send(socket.get(), bytes, size, 0) == static_cast<ssize_t>(size), "cannot send");
}

size_t receive(const Descriptor& socket, void* bytes, size_t size, int flags) {
  const ssize_t count = ::recv(socket.get(), bytes, size, flags);
  require(count > 0, "cannot receive");
  return count;
}

}  // namespace pset::bench
