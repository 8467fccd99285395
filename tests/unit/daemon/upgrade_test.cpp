// Logs that released daemons wrote must mean today what they meant then.
#include "base/address.hpp"
#include "node/node.hpp"
#include "storage/durable_log.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

class Upgrade : public testing::Test {
 protected:
  // `file` is relative to this one.
  void replay(const char* file, Address owner) {
    std::filesystem::copy(std::filesystem::path(__FILE__).replace_filename(file),
                          dir_.path() / "log");
    log_ = must(DurableLog::open({dir_.path(), owner}));
    EXPECT_EQ(log_->stored().header().value_or(log_format::FileHeader{.version = 0}).version, 3);
    node_ = std::make_unique<Node>(NodeConfig{{owner}, {{owner}}, Incarnation(1)},
                                   log_->stored().state(), log_->stored(), Time());
    while (node_->is_replaying()) ASSERT_FALSE(node_->flush(Time()).stop);
    EXPECT_EQ(node_->applied(), log_->stored().state().last);
  }

  Scratch dir_;
  std::unique_ptr<DurableLog> log_;
  std::unique_ptr<Node> node_;
};

TEST_F(Upgrade, FromFormat1) {
  replay("../storage/released_log.bin", make_address(0x7fd58002, 15966));
  EXPECT_EQ(node_->applied(), Index(18));
  EXPECT_EQ(node_->roster().voters().count(), 3);
}

// By psetd at commit f5c6c0a, in a job of ten nodes whose last had died. It must never be remade.
TEST_F(Upgrade, FromFormat2) {
  replay("format_2_log.bin", make_address(0x7f000001, kDefaultPort));
  EXPECT_EQ(node_->roster().voters().count(), 10);
  EXPECT_EQ(node_->roster().absent().count(), 1);
  EXPECT_TRUE(node_->roster().absent().test(NodeId(9)));
  EXPECT_EQ(node_->directory().view().last_version("ice"), Version(1));
}

}  // namespace
}  // namespace pset
