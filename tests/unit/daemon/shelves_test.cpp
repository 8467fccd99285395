// Logs of older releases that have lost their note, and don't say whose they are.
#include "daemon/shelves.hpp"

#include "base/address.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"
#include "wire/hosts.hpp"

namespace pset {
namespace {

constexpr uint16_t kPort = 21000;

JobIdentity job_on(const char* hosts) {
  return {"tide", digest_of(must(parse_host_list(hosts, kPort)))};
}

class UnmarkedLog : public testing::Test {
 protected:
  // Of "n1,n2,n3:7000", the last two of which did not resolve.
  UnmarkedLog() {
    const Address first = make_address(0x0a000001, kPort);
    RosterChange roster{
        {{{first, "n1"}}, {{unknown_address(1), "n2"}}, {{unknown_address(2), "n3:7000"}}}};
    const Entry entry{.roster = std::make_shared<RosterChange>(roster)};
    must(must(DurableLog::open({dir_.path(), first}))
             ->append({.commit = Index(1),
                       .first = Index(1),
                       .entries = {std::make_shared<Entry>(entry)}}));
  }

  bool is_there_for(const JobIdentity& job) {
    must(clear_for(dir_.path(), job, logger_));
    return std::filesystem::exists(dir_.path() / "log");
  }

  Scratch dir_;
  Logger logger_{STDERR_FILENO};
};

TEST_F(UnmarkedLog, IsKnownByItsHostsEvenIfSomeHadNoAddress) {
  EXPECT_TRUE(is_there_for(job_on("n1,n2,n3:7000")));
  EXPECT_FALSE(is_there_for(job_on("n1,n2,n3")));
  EXPECT_TRUE(std::filesystem::exists(dir_.path() / "earlier/unknown/log"));
  EXPECT_FALSE(is_there_for(job_on("n1,n2")));
  EXPECT_TRUE(is_there_for(job_on("n1,n2,n3:7000")));
}

}  // namespace
}  // namespace pset
