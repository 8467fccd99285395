// Cuts and packet loss between addresses, by nftables. Packets are dropped as they come in, so
// their sender sees no error.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace pset::drill {

// IPv4 addresses in host byte order.
struct Addresses {
  std::vector<uint32_t> listed;
  bool all_but = true;  // so by default, everyone

  static Addresses only(std::vector<uint32_t> listed) { return {std::move(listed), false}; }
  static Addresses except(std::vector<uint32_t> listed) { return {std::move(listed), true}; }
};

struct Drop {
  Addresses from;
  Addresses to;
  double probability = 1;
};

// A loopback address for each of 60,000 nodes.
[[nodiscard]] uint32_t loopback_address(uint32_t node);
[[nodiscard]] std::string dotted(uint32_t address);

// The nft script that replaces all earlier drops in one step. With none, no hook stays on the
// packets' path.
[[nodiscard]] std::string firewall_script(const std::vector<Drop>& drops);

// Use it only inside a sandbox.
class Firewall {
 public:
  // Its script and nft's output go into `folder`.
  explicit Firewall(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Does nothing if these drops are in force already.
  void enforce(const std::vector<Drop>& drops);

 private:
  std::filesystem::path folder_;
  std::string in_force_ = firewall_script({});
};

}  // namespace pset::drill
