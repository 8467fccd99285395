#include "rig/firewall.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/descriptor.hpp"
#include "rig/sandbox.hpp"
#include "rig/system.hpp"
#include "support/scratch.hpp"

namespace pset::drill {
namespace {

constexpr uint16_t kPort = 7738;
constexpr int kDatagrams = 100;
const uint32_t kSender = loopback_address(0);
const uint32_t kReceiver = loopback_address(1);

sockaddr_in name_of(uint32_t address) { return {AF_INET, htons(kPort), {htonl(address)}}; }

Descriptor bound_to(uint32_t address) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  const sockaddr_in name = name_of(address);
  checked(bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
  return socket;
}

// On lo, a datagram has arrived or been dropped by the time that it is sent.
int datagrams_past(const Drop& drop, const std::optional<Scope>& scope) {
  const Scratch scratch;
  return run_in_sandbox(Network::kPrivate, [&] {
    Firewall(scratch.path(), scope).enforce({drop});
    const Descriptor sender = bound_to(kSender);
    const Descriptor receiver = bound_to(kReceiver);
    const sockaddr_in name = name_of(kReceiver);
    int arrived = 0;
    for (int sent = 0; sent < kDatagrams; ++sent) {
      sendto(sender.get(), "", 0, 0, reinterpret_cast<const sockaddr*>(&name), sizeof name);
      if (recv(receiver.get(), nullptr, 0, 0) == 0) ++arrived;
    }
    return arrived;
  });
}

TEST(Firewall, CutsLossAndFirewallsStopDatagramsToo) {
  if (geteuid() != 0) GTEST_SKIP() << "nft needs root";
  const Addresses receiver = Addresses::only({kReceiver});
  for (const auto& scope : {std::optional<Scope>(), {Scope{kReceiver, kPort, kPort}}}) {
    EXPECT_EQ(datagrams_past({.from = receiver}, scope), kDatagrams);
    EXPECT_EQ(datagrams_past({.to = receiver}, scope), 0);
    EXPECT_EQ(datagrams_past({.port = kPort}, scope), 0);
    EXPECT_EQ(datagrams_past({.to = receiver, .port = kPort, .only_new = true}, scope), 0);
    EXPECT_NEAR(datagrams_past({.to = receiver, .probability = 0.5}, scope), 50, 40);
  }
}

TEST(Firewall, ALossThatBeginsABurstTakesThePacketsAfterIt) {
  if (geteuid() != 0) GTEST_SKIP() << "nft needs root";
  EXPECT_LT(datagrams_past({.probability = 0.5, .burst = std::chrono::minutes(1)}, {}), 25);
}

TEST(Firewall, LeavesOtherProgramsDatagramsAloneOnASharedNetwork) {
  if (geteuid() != 0) GTEST_SKIP() << "nft needs root";
  EXPECT_EQ(datagrams_past({}, Scope{kReceiver, kPort + 1, kPort + 2}), kDatagrams);
}

}  // namespace
}  // namespace pset::drill
