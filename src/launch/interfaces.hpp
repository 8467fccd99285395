// Watches this node's network interfaces. While one is down, even for too short a time for a daemon
// to notice, a rank's new connections fail at once, and its MPI library aborts.
#pragma once

#include <cstdint>
#include <set>

#include "base/descriptor.hpp"

namespace pset::launch {

class Interfaces {
 public:
  Interfaces();

  [[nodiscard]] int descriptor() const { return news_.get(); }
  // True if an IPv4 address has begun or ceased to work. It does not wait.
  [[nodiscard]] bool take_change();

 private:
  Descriptor news_;
  std::set<uint32_t> working_;
};

// Whether this address of ours is on a virtual cable, as in a container or a network namespace.
[[nodiscard]] bool is_on_veth(uint32_t ip);

}  // namespace pset::launch
