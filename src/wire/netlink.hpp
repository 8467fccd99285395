// What the kernel says of this node's routes, interfaces and neighbours.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "wire/stream.hpp"

namespace pset {

// Asks on one socket that stays open. Closing a netlink socket takes a lock of the whole kernel,
// so a socket for each question would stall all daemons that share one.
class Routes {
 public:
  struct Route {
    // It need not have the daemon's address, which routed sites put on lo.
    std::string interface;
    uint32_t index = 0;
    bool has_gateway = false;
  };

  explicit Routes(Address self) : self_(self) {}

  // The way by which this daemon's packets to `peer` would leave, if there is one.
  [[nodiscard]] std::optional<Route> to(Address peer);
  // The interface's IFF_ flags; nothing if there is no such interface.
  [[nodiscard]] std::optional<int> flags_of(const std::string& interface);
  // How often the interface with that index has lost or gained its carrier.
  [[nodiscard]] std::optional<uint32_t> carrier_changes_of(uint32_t interface);
  // Whether a packet to that IPv6 neighbour would leave at once, with no request for its address.
  [[nodiscard]] bool is_resolved(const sockaddr_in6& neighbour);

 private:
  [[nodiscard]] int socket();

  Address self_;
  Descriptor socket_;
};

// Tells of changes in some of the kernel's tables, without saying what has changed.
class KernelNews {
 public:
  // `groups` are RTMGRP_ flags. `on_change` is called from the loop.
  KernelNews(uv_loop_t* loop, uint32_t groups, std::function<void()> on_change);
  KernelNews(KernelNews&&) = delete;

  // Whether there is news that the loop has not come to yet.
  [[nodiscard]] bool is_waiting() const;

 private:
  void listen();

  std::function<void()> on_change_;
  Descriptor socket_;
  Handle poll_;  // of socket_, and so closed before it
};

}  // namespace pset
