#include "wire/hosts.hpp"

#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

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
  EXPECT_ERROR(expand_hosts(std::string(253, 'n') + "[100,1]"), "longer than 255");
}

std::vector<std::string> lines_of(std::string_view file) {
  std::vector<std::string> lines;
  for (const ListedHost& host : must(parse_hosts_file(file, "f", 7000))) {
    lines.push_back(fmt::format("{} {} {} {}", host.name, host.address, host.port, host.rack));
  }
  return lines;
}

TEST(Hosts, WhatWouldTakeGigabytesOrHoursIsRefusedAtOnce) {
  EXPECT_ERROR(expand_hosts("n[" + std::string(300, '0') + "-65000,x]"), "longer than");
  std::string file;
  for (int line = 0; line < 20; ++line) file += "a[0-65000]\n";
  EXPECT_ERROR(parse_hosts_file(file, "hosts", 7738), "repeat too many");
}

TEST(Hosts, PortsAreChecked) {
  EXPECT_EQ(must(parse_host("n1")).port, 7738);
  EXPECT_EQ(must(parse_host("n1:9000")).port, 9000);
  for (const char* host : {"127.0.0.1:0", "127.0.0.1:65536", "127.0.0.1:", "127.0.0.1:x"}) {
    EXPECT_ERROR(parse_host(host), "from 1 to 65535");
  }
  EXPECT_ERROR(parse_host("::1"), "IPv6");
  EXPECT_ERROR(parse_host_list("n1,[::1]:23456", kDefaultPort), "IPv6");
}

TEST(Hosts, AListHasNoRepeatsAndIsNotEmpty) {
  EXPECT_EQ(must(parse_host_list("127.0.0.1:[7001-7003]", 7000)).size(), 3);
  EXPECT_ERROR(parse_host_list("n1,N1:7000", 7000), "n1:7000 is listed twice");
  EXPECT_ERROR(parse_host_list(" , ", 7000), "names no host");
}

TEST(Hosts, AFileMayComeFromAnyEditor) {
  const Scratch dir;
  dir.write("hosts", "\xEF\xBB\xBF# racks\r\n\r\n127.1.0.[1-2]\track-a # two\r\n  127.1.0.9:8000");
  EXPECT_THAT(must(read_hosts_file(dir.path() / "hosts")),
              ElementsAre(FieldsAre("127.1.0.1", "127.1.0.1", 7738, "127.1.0.1", "rack-a"),
                          FieldsAre("127.1.0.2", "127.1.0.2", 7738, "127.1.0.2", "rack-a"),
                          FieldsAre("127.1.0.9:8000", "127.1.0.9", 8000, "127.1.0.9", "")));
}

TEST(Hosts, NumbersThatTellHostsApartAreRacks) {
  EXPECT_THAT(lines_of("n1 1\nn2 2\nn3 2 rack=a\n"),
              ElementsAre("n1 n1 7000 1", "n2 n2 7000 2", "n3 n3 7000 a"));
  EXPECT_THAT(lines_of("n1 16\nn2 16\n"), ElementsAre("n1 n1 7000 ", "n2 n2 7000 "));
}

TEST(Hosts, ARackWhoseNameIsANumberHasAKey) {
  EXPECT_THAT(lines_of("n1 16 rack=4\n"), ElementsAre("n1 n1 7000 4"));
}

TEST(Hosts, OpenMpisOtherCommentsAndExclusionsAreRefused) {
  for (const char* file : {"/* compute\nn1\n", "n1\n^n1\n"}) {
    EXPECT_FALSE(parse_hosts_file(file, "hosts")) << file;
  }
}

TEST(Hosts, ASecondHostOnALineIsNotTakenForARack) {
  for (const char* line : {"n1 16 n2 16", "n1 16 8", "n1 slots=16 n2 slots=16", "n1:16 n2:16",
                           "n1:7001 n1:7002", "n1 address=a n2 address=b"}) {
    EXPECT_ERROR(parse_hosts_file(fmt::format("n0\n{}\n", line), "hosts"), "hosts:2: ");
    EXPECT_ERROR(parse_hosts_file(line, "hosts"), "its own line");
  }
  EXPECT_THAT(lines_of("n1 r1 16\nn2 row:2\nn3:16 rack=row:3"),
              ElementsAre("n1 n1 7000 r1", "n2 n2 7000 row:2", "n3 n3 7000 row:3"));
}

TEST(Hosts, WhatFollowsAUserMustBeAHostToo) {
  for (const char* file : {"me@^n1\n", "me@\n", "me@:7000\n"}) {
    EXPECT_ERROR(parse_hosts_file(file, "hosts"), "is not a host's name");
  }
}

TEST(Hosts, TheFilesOfPbsMpichAndOpenMpiWillDo) {
  for (const char* file :
       {"n1\nn1\nn2\nn1\nn2\n", "n1:16\nn2:16 binding=rr\n",
        "n1 slots=16 max_slots=32\nme@n2 slots=16\n",
        "// compute\nn1 4\nn2 slots = 4 // the last\n",
        "n1 port=22 username=me sockets=2 cores=8\nn2 slots_max=4 max-cpu= 2\n"}) {
    EXPECT_THAT(lines_of(file), ElementsAre("n1 n1 7000 ", "n2 n2 7000 ")) << file;
  }
  EXPECT_THAT(lines_of("n1:4 ifhn=n1-ib\nn2 r2 address=10.0.0.2\n"),
              ElementsAre("n1 n1-ib 7000 ", "n2 10.0.0.2 7000 r2"));
}

TEST(Hosts, TheDigestIsOfHostsAndPortsInOrder) {
  const auto digest = [](const char* file) { return digest_of(must(parse_hosts_file(file, "f"))); };
  EXPECT_EQ(digest("n[1-2]"), digest("N1:7738 rack\nn2:16 address=10.0.0.2"));
  for (const char* other : {"n2,n1", "n1", "n[1-3]", "n1,n2:7000"}) {
    EXPECT_NE(digest("n[1-2]"), digest(other)) << other;
  }
}

TEST(Hosts, ErrorsInAFileNameTheLine) {
  EXPECT_ERROR(parse_hosts_file("127.0.0.1\n\n127.0.0.2 a b\n", "f"), "f:3: expected HOST");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1 a\n127.0.0.1 b\n", "f"),
               "f:2: 127.0.0.1:7738 is listed twice");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1, 127.0.0.2\n", "f"), "\"127.0.0.2\" is no rack");
  EXPECT_ERROR(parse_hosts_file("127.0.0.1 adress=x\n", "f"), "not \"adress=x\"");
  EXPECT_ERROR(parse_hosts_file("# nothing\n", "f"), "f names no host");
}

}  // namespace
}  // namespace pset
