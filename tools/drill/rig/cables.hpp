// Losses of carrier, for nodes on loopback addresses. From its first one on, a node's packets leave
// by one end of a veth pair, after a real ARP request, and come back in by the other.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace pset::drill {

// Use it only in a private network.
class Cables {
 public:
  // Its script and ip's output go into `folder`.
  explicit Cables(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Packets still arrive without a carrier, and the answers would spoil neighbour entries. So set
  // the cuts between these two calls.
  void plug_all_but(const std::set<uint32_t>& addresses);
  void unplug(const std::set<uint32_t>& addresses);

 private:
  void lay(uint32_t address);
  void run_ip(const std::string& script) const;

  std::filesystem::path folder_;
  std::set<uint32_t> laid_;
  std::set<uint32_t> unplugged_;
};

}  // namespace pset::drill
