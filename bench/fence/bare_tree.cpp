#include "fence/bare_tree.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

#include <cstring>

#include "agent/require.hpp"
#include "fence/place.hpp"

namespace pset::bench {
namespace {

constexpr size_t kBlockBytes = 256 << 10;

// The allocator would hand back the last round's pages.
std::shared_ptr<char> new_memory(size_t size) {
  void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "out of memory");
  return {static_cast<char*>(memory), [size](char* bytes) { ::munmap(bytes, size); }};
}

}  // namespace

BareTree::BareTree(uint32_t node, uint32_t nodes, uint16_t port)
    : nodes_(nodes), block_(kBlockBytes, 'x') {
  links_ = connect_tree(node, nodes, fence::kFanout, [port](uint32_t each) {
    return Endpoint{fmt::format("127.64.{}.{}", each / 250, 1 + each % 250), port};
  });
}

void BareTree::fence(size_t part_bytes, bool keep) {
  // A stream begins with its length, so even a barrier has bytes to move.
  uint64_t size = sizeof size + part_bytes;
  const size_t total = size * nodes_;
  for (const Descriptor& child : links_.children) {
    uint64_t left = 0;
    receive(child, &left, sizeof left, MSG_WAITALL);
    size += left;
    left -= sizeof left;
    while (left > 0) left -= receive(child, block_.data(), std::min(left, kBlockBytes), 0);
  }
  for (size_t sent = 0; links_.parent && sent < size; sent += kBlockBytes) {
    std::memcpy(block_.data(), &size, sizeof size);
    send_all(links_.parent, block_.data(), std::min(size - sent, kBlockBytes));
  }

  if (keep && links_.parent) kept_ = new_memory(total);
  for (size_t have = 0, count = 0; have < total; have += count) {
    char* const block = kept_ ? kept_.get() + have : block_.data();
    count = std::min(total - have, kBlockBytes);
    if (links_.parent) count = receive(links_.parent, block, count, 0);
    for (const Descriptor& child : links_.children) send_all(child, block, count);
  }
}

}  // namespace pset::bench
