#include "wire/port_survey.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <set>

#include "base/descriptor.hpp"
#include "support/loop.hpp"

namespace pset {
namespace {

class Surveying : public testing::Test {
 protected:
  void listen_at(Address address) {
    const sockaddr_in name{AF_INET, htons(port_of(address)), {htonl(ip_of(address))}};
    const int port = ports_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)).get();
    ASSERT_EQ(bind(port, reinterpret_cast<const sockaddr*>(&name), sizeof name), 0);
    ASSERT_EQ(listen(port, SOMAXCONN), 0);
  }

  // Returns how many there have been.
  size_t take_calls() {
    for (const Descriptor& port : ports_) {
      for (; Descriptor(accept(port.get(), nullptr, nullptr)); ++calls_) called_.insert(port.get());
    }
    return calls_;
  }

  TestLoop loop_;
  std::vector<Descriptor> ports_;
  std::set<int> called_;
  size_t calls_ = 0;
};

// Each new host would cost an ARP broadcast.
TEST_F(Surveying, KeepsToTheSameFewHostsWhileTheirDaemonsAreThere) {
  std::vector<Address> voters;
  for (uint16_t number = 1; number <= 300; ++number) {
    listen_at(voters.emplace_back(test_address(number)));
  }
  PortSurvey survey(test_address(0), voters);
  loop_.run_until([&] { return survey.finds_no_majority() || take_calls() >= 64; });
  EXPECT_GE(calls_, 64);
  EXPECT_EQ(called_.size(), 16);
}

// Linux's table holds 1,024 neighbours. To hear half of all refuse, it would call 400 of ours.
TEST_F(Surveying, FindsMostDaemonsGoneByASampleThatFitsTheNeighbourTable) {
  std::vector<Address> voters;
  for (uint16_t number = 1; number <= 2400; ++number) {
    voters.push_back(test_address(number));
    if (number % 4 == 0) listen_at(voters.back());
  }
  PortSurvey survey(test_address(0), voters);
  loop_.run_until([&] { return survey.finds_no_majority(); });
  EXPECT_GT(take_calls(), 0);
  EXPECT_LE(called_.size(), 128);
}

}  // namespace
}  // namespace pset
