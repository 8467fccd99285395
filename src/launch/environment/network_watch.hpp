// Watches this node's network interfaces and routes. While one is gone, even for too short a time
// for a daemon to notice, a rank's new connections fail at once, and its MPI library aborts.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "os/subnet.hpp"

struct nlmsghdr;

namespace pset::launch {

class Interfaces {
 public:
  Interfaces();

  [[nodiscard]] int descriptor() const { return news_.get(); }
  // True if a way that the ranks may need has come or gone since the last call, however briefly.
  // `nodes` has the addresses of their world's daemons. It does not wait.
  [[nodiscard]] bool take_change(std::span<const uint32_t> nodes);
  // The addresses of each interface that is up and has a carrier, by its name.
  [[nodiscard]] std::map<std::string, std::vector<Subnet>> running() const;
  // running() changes only when this count does.
  [[nodiscard]] uint64_t surveys() const { return surveys_; }
  // As connected_addresses(), which walks the kernel's whole table, but once at most for a survey.
  [[nodiscard]] const std::set<AnyIp>& connected();

 private:
  struct Interface {
    std::string name;
    bool is_running = false;
    std::vector<Subnet> subnets;
  };

  void survey();
  [[nodiscard]] bool may_concern_ranks(const std::vector<Subnet>& changed,
                                       std::span<const uint32_t> nodes);
  // Adds the subnets to which the message changes the way.
  void read(const nlmsghdr& message, std::vector<Subnet>& changed);

  Descriptor news_;
  std::map<unsigned, Interface> interfaces_;  // with an address, by index
  std::optional<std::set<AnyIp>> connected_;
  uint64_t surveys_ = 0;
  bool is_stale_ = false;  // the last survey has failed
};

// Whether this address of ours is on a virtual cable, as in a container or a network namespace.
[[nodiscard]] bool is_on_veth(uint32_t ip);

}  // namespace pset::launch
