// Cuts and packet loss between addresses, by nftables. Packets are dropped as they come in, so
// their sender sees no error.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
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
  uint16_t port = 0;      // only TCP and UDP to this one, unless it is 0
  bool only_new = false;  // with a port: of TCP, only packets that would open a connection
  std::chrono::milliseconds burst{};  // with no port: a drop takes that path's packets for so long
};

// On a shared network, drops touch only TCP and UDP to `address`, from or to these ports.
struct Scope {
  uint32_t address = 0;
  uint16_t first_port = 0;
  uint16_t last_port = 0;
};

// A loopback address for each of 60,000 nodes.
[[nodiscard]] uint32_t loopback_address(uint32_t node);
[[nodiscard]] std::string dotted(uint32_t address);

// The nft script that replaces all earlier drops in one step. With none, no hook stays on the
// packets' path.
[[nodiscard]] std::string firewall_script(const std::vector<Drop>& drops,
                                          const std::optional<Scope>& scope = {});

// With no scope, use it only in a private network.
class Firewall {
 public:
  // Its script and nft's output go into `folder`.
  Firewall(std::filesystem::path folder, std::optional<Scope> scope)
      : folder_(std::move(folder)), scope_(scope), in_force_(firewall_script({}, scope)) {}

  // Does nothing if these drops are in force already.
  void enforce(const std::vector<Drop>& drops);
  // Removes all drops of this scope, whoever made them.
  void clear();

 private:
  std::filesystem::path folder_;
  std::optional<Scope> scope_;
  std::string in_force_;
};

}  // namespace pset::drill
