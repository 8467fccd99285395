// The floor: a fence's bytes over the same tree on plain, blocking TCP connections that are already
// open, with no daemon, framing, authentication or window.
#pragma once

#include <memory>

#include "floor/links.hpp"

namespace pset::bench {

class BareTree {
 public:
  // Every node makes one at the same time. They listen on loopback addresses of their own.
  BareTree(uint32_t node, uint32_t nodes, uint16_t port);

  // With `keep` the result goes into new memory, as a real one must. Without, every block of it
  // goes through one small buffer and is forgotten.
  void fence(size_t part_bytes, bool keep);
  void forget() { kept_.reset(); }

 private:
  uint32_t nodes_;
  Links links_;
  std::shared_ptr<char> kept_;
  std::string block_;
};

}  // namespace pset::bench
