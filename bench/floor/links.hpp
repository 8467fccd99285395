// One node's part of a bare tree: plain, blocking TCP connections with no framing, authentication
// or mending. Each subtree is a stretch of consecutive nodes.
#pragma once

#include <functional>
#include <vector>

#include "agent/plan.hpp"
#include "base/descriptor.hpp"

namespace pset::bench {

struct Links {
  Descriptor parent;  // none at node 0
  std::vector<Descriptor> children;
};

// Every node calls this, and waits for its neighbours to.
[[nodiscard]] Links connect_tree(uint32_t node, uint32_t nodes, size_t fanout,
                                 const std::function<Endpoint(uint32_t)>& endpoint_of);

// Both throw if the other end is gone.
void send_all(const Descriptor& socket, const void* bytes, size_t size);
size_t receive(const Descriptor& socket, void* bytes, size_t size, int flags);

}  // namespace pset::bench
