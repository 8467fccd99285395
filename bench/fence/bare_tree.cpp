#include "fence/bare_tree.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>
#include <thread>

#include "agent/require.hpp"

namespace pset::bench {
namespace {

constexpr size_t kBlockBytes = 256 << 10;
constexpr uint32_t kFirstIp = 0x7f400001;  // 127.64.0.1
constexpr int kOn = 1;

Descriptor new_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
  return socket;
}

template <class Call>
bool at_node(Call call, const Descriptor& socket, uint64_t node, uint16_t port) {
  const sockaddr_in name{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(kFirstIp + node)}};
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

void send_all(const Descriptor& socket, const void* bytes, size_t size) {
  require(::send(socket.get(), bytes, size, 0) == static_cast<ssize_t>(size), "cannot send");
}

size_t receive(const Descriptor& socket, void* bytes, size_t size, int flags) {
  const ssize_t count = ::recv(socket.get(), bytes, size, flags);
  require(count > 0, "cannot receive");
  return count;
}

// The allocator would hand back the last round's pages.
std::shared_ptr<char> new_memory(size_t size) {
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "out of memory");
  return {static_cast<char*>(memory), [size](char* bytes) { ::munmap(bytes, size); }};
}

// Here a node's address is its number.
fence::Place place_of(uint32_t node, uint32_t count) {
  RosterChange seats;
  std::vector<NodeId> nodes;
  for (uint32_t each = 0; each < count; ++each) {
    seats.added.push_back({{Address(each)}});
    nodes.emplace_back(each);
  }
  return fence::place_among(nodes, NodeId(node), Roster().changed(seats));
}

}  // namespace

BareTree::BareTree(uint32_t node, uint32_t nodes, uint16_t port)
    : nodes_(nodes), block_(kBlockBytes, 'x') {
  const fence::Place place = place_of(node, nodes);
  const Descriptor listener = new_socket();
  require(at_node(::bind, listener, node, port) && ::listen(listener.get(), SOMAXCONN) == 0,
          "cannot listen on port {}", port);
  while (place.parent && !at_node(::connect, parent_ = new_socket(), place.parent->value, port)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  while (children_.size() < place.children.size()) {
    children_.emplace_back(::accept(listener.get(), nullptr, nullptr));
  }
}

void BareTree::fence(size_t part_bytes, bool keep) {
  // A stream begins with its length, so even a barrier has bytes to move.
  uint64_t size = sizeof size + part_bytes;
  const size_t total = size * nodes_;
  for (const Descriptor& child : children_) {
    uint64_t left = 0;
    receive(child, &left, sizeof left, MSG_WAITALL);
    size += left;
    left -= sizeof left;
    while (left > 0) left -= receive(child, block_.data(), std::min(left, kBlockBytes), 0);
  }
  for (size_t sent = 0; parent_ && sent < size; sent += kBlockBytes) {
    std::memcpy(block_.data(), &size, sizeof size);
    send_all(parent_, block_.data(), std::min(size - sent, kBlockBytes));
  }

  if (keep && parent_) kept_ = new_memory(total);
  for (size_t have = 0, count = 0; have < total; have += count) {
    char* const block = kept_ ? kept_.get() + have : block_.data();
    count = std::min(total - have, kBlockBytes);
    if (parent_) count = receive(parent_, block, count, 0);
    for (const Descriptor& child : children_) send_all(child, block, count);
  }
}

}  // namespace pset::bench
