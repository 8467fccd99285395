#include "wire/resolver.hpp"

#include <map>

#include "support/results.hpp"

namespace pset {
namespace {

using testing::ElementsAre;
using Table = std::map<std::string, std::vector<std::string>>;

Ips ips_of(const std::vector<std::string>& texts) {
  Ips ips;
  for (const std::string& text : texts) ips.push_back(must(look_up(text))[0]);
  return ips;
}

// A machine with this /etc/hosts and these addresses.
NameService machine(const Table& table, const std::vector<std::string>& own = {}) {
  return {[=](const std::string& name) -> Result<Ips> {
            if (!table.contains(name)) return fail(PSET_NOT_FOUND, "cannot resolve {}", name);
            return ips_of(table.at(name));
          },
          [=] { return ips_of(own); }};
}

Result<ResolvedHosts> resolve_list(const char* list, const NameService& names = {}) {
  return resolve_hosts(must(parse_host_list(list, 7000)), names);
}

std::vector<std::string> addresses(const NameService& names) {
  std::vector<std::string> texts;
  for (const Host& host : must(resolve_list("n[1-3]", names)).hosts) {
    texts.push_back(to_string(host.address));
  }
  return texts;
}

const Table kSite{{"n1", {"10.9.0.1"}}, {"n2", {"10.9.0.2"}}, {"n3", {"10.9.0.3"}}};
const auto kAsOthersSeeThem = ElementsAre("10.9.0.1:7000", "10.9.0.2:7000", "10.9.0.3:7000");

TEST(Resolver, OnlyPlainAddressesAreTaken) {
  EXPECT_EQ(to_string(must(resolve(must(parse_host("localhost:9000"))))), "127.0.0.1:9000");
  for (const char* host : {"127.0.0.010", "127.1", "127.0.0.256"}) {
    EXPECT_ERROR(resolve_list(host), "not a host's name");
  }
  EXPECT_ERROR(parse_host_list(":7000", 7000), "not a host's name");
  EXPECT_ERROR(resolve_list("localhost,127.0.0.1"), "127.0.0.1:7000 is listed twice");
  EXPECT_ERROR(resolve_list("0.0.0.0"), "not one host's address");
}

TEST(Resolver, ANodeThatSeesMoreOfItselfPicksWhatOthersSee) {
  for (const char* self : {"n1", "n3"}) {
    Table table = kSite;
    table[self].insert(table[self].end(), {"10.1.0.7", "127.0.1.1", "192.168.0.7"});
    EXPECT_THAT(addresses(machine(table)), kAsOthersSeeThem);
  }
}

TEST(Resolver, HostsThatAllHaveTwoAddressesGetTheLowerNetwork) {
  Table table = kSite;
  for (auto& [name, ips] : table) ips.insert(ips.begin(), "10.20.0." + name.substr(1));
  EXPECT_THAT(addresses(machine(table)), kAsOthersSeeThem);
}

TEST(Resolver, AnOwnNameOnLoopbackMeansThisMachineOnTheJobsNetwork) {
  Table table = kSite;
  table["n1"] = {"127.0.1.1"};
  table["n4"] = {"127.0.1.1"};
  EXPECT_THAT(addresses(machine(table, {"10.1.0.1", "10.9.0.1", "172.17.0.1"})), kAsOthersSeeThem);
  const auto listed = must(resolve_list("n[1-3]", machine(kSite))).hosts;
  const auto joiner =
      resolve(must(parse_host("n4")), listed, machine(table, {"10.1.0.4", "10.9.0.4"}));
  EXPECT_EQ(to_string(must(joiner)), "10.9.0.4:7738");
}

TEST(Resolver, AHostWithNoAddressKeepsItsPlace) {
  Table table = kSite;
  table.erase("n1");
  EXPECT_THAT(addresses(machine(table)),
              ElementsAre("an unknown address", "10.9.0.2:7000", "10.9.0.3:7000"));
  EXPECT_ERROR(resolve_list("n[1-3]", machine({})), "cannot resolve n1");
}

TEST(LookUp, SaysThatAHostHasOnlyIpv6) { EXPECT_ERROR(look_up("::1"), "IPv6 is not supported"); }

}  // namespace
}  // namespace pset
