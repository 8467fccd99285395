// Finds a network port that was up, that the processes below this one have used, and that is down.
// A port is an interface with an address, or a port of an RDMA device.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.hpp"
#include "launch/environment/network_watch.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class PortWatch {
 public:
  // Call it just after Interfaces::take_change(), while the ranks still have their connections.
  void serve(Time now, Interfaces& interfaces);
  // Such as "eth1" or "mlx5_0:1". It is empty if there is none.
  [[nodiscard]] std::string dead_port() const;

 private:
  struct RdmaPort {
    std::string sent;  // its count of packets when it was first seen to be active
    bool is_active = true;
    bool is_used = false;
  };
  // Those that have been active, by their folders in sysfs.
  using RdmaPorts = std::map<std::filesystem::path, RdmaPort>;

  [[nodiscard]] static RdmaPorts look_at(RdmaPorts ports);
  void follow(Interfaces& interfaces);

  // Who uses a port is asked only as it goes down, so a sound network costs no look at /proc.
  std::map<std::string, std::vector<Subnet>> running_;  // by their names
  std::set<std::string> used_;
  uint64_t surveys_ = 0;
  RdmaPorts rdma_;
  Errand<RdmaPorts> look_;  // a sick adapter may take a minute to tell its state
  Time look_at_;
};

}  // namespace pset::launch
