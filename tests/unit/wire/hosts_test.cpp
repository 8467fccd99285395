#include "wire/hosts.hpp"

#include "base/address.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

using testing::ElementsAre;

TEST(Hosts, BracketsExpandInOrderWithTheirZeros) {
  EXPECT_THAT(must(expand_hosts("z,nid[008-010,2]")),
              ElementsAre("z", "nid008", "nid009", "nid010", "nid2"));
  EXPECT_THAT(must(expand_hosts("r[1-2]n[9-10]-ib")),
              ElementsAre("r1n9-ib", "r1n10-ib", "r2n9-ib", "r2n10-ib"));
  EXPECT_THAT(must(expand_hosts("a, b\nc,")), ElementsAre("a", "b", "c"));
}

TEST(Hosts, BadBracketsAreNamed) {
  for (const char* list : {"n[1-2", "n1]", "n]1["})
    EXPECT_ERROR(expand_hosts(list), "do not match");
  for (const char* list : {"n[]", "n[3-1]", "n[a]", "n[1-]", "n[[1]]", "n[1,,2]"}) {
    EXPECT_ERROR(expand_hosts(list), "rising range");
  }
  for (const char* list : {"n[0-4294967295]", "[0-999][0-999]", "a[1-40000],b[1-40000]"}) {
    EXPECT_ERROR(expand_hosts(list), "more than 65536");
  }
  EXPECT_ERROR(expand_hosts(std::string(256, 'n')), "longer than 255");
}

TEST(Hosts, Resolve) {
  EXPECT_EQ(to_string(must(resolve("127.1.2.3"))), "127.1.2.3:7738");
  EXPECT_EQ(to_string(must(resolve("localhost:9"))), "127.0.0.1:9");
  for (const char* host : {"127.0.0.1:0", "127.0.0.1:65536", "127.0.0.1:", "127.0.0.1:x"}) {
    EXPECT_ERROR(resolve(host), "from 1 to 65535");
  }
  for (const char* host : {"127.0.0.010", "127.1", "127.0.0.256", ":7"}) {
    EXPECT_ERROR(resolve(host), "not a host's name");
  }
  EXPECT_ERROR(resolve("::1"), "IPv6");
}

TEST(Hosts, AListHasNoRepeatsAndIsNotEmpty) {
  EXPECT_EQ(must(parse_host_list("127.0.0.1:[7001-7003]")).size(), 3);
  EXPECT_ERROR(parse_host_list("localhost,127.0.0.1:7738"), "127.0.0.1:7738 is listed twice");
  EXPECT_ERROR(parse_host_list(" , "), "names no host");
  EXPECT_ERROR(parse_host_list("0.0.0.0"), "not one host's address");
}

TEST(Hosts, AFileMayComeFromAnyEditor) {
  const Scratch dir;
  dir.write("hosts", "\xEF\xBB\xBF# racks\r\n\r\n127.1.0.[1-2]\track-a # two\r\n  127.1.0.9:80");
  std::vector<std::string> seen;
  for (const Host& host : must(read_hosts_file(dir.path() / "hosts"))) {
    seen.push_back(fmt::format("{} {} {}", to_string(host.address), host.name, host.rack));
  }
  EXPECT_THAT(seen, ElementsAre("127.1.0.1:7738 127.1.0.1 rack-a",
                                "127.1.0.2:7738 127.1.0.2 rack-a", "127.1.0.9:80 127.1.0.9:80 "));
}

TEST(Hosts, ErrorsInAFileNameTheLine) {
  EXPECT_ERROR(parse_hosts_file("127.0.0.1\n\n127.0.0.2 a b\n", "f"), "f:3: expected HOST");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1\n127.0.0.1\n", "f"),
               "f:2: 127.0.0.1:7738 is listed twice");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1, 127.0.0.2\n", "f"), "\"127.0.0.2\" is no rack");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1 slots=16\n", "f"), "\"slots=16\" is no rack");
  EXPECT_ERROR(parse_hosts_file("# nothing\n", "f"), "f names no host");
}

}  // namespace
}  // namespace pset
