// A link with no daemon, and a keeper that runs only when the test says so, as on a starved
// machine.
#include "client/daemon_link.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include "local/greeting.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

constexpr int kMinuteMs = 60'000;

class LinkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(link.open());
    link.attach(member, {});
  }

  CallId start(int64_t timeout_ms) { return link.start(member, JoinCall{}, timeout_ms); }

  std::optional<Answer> test(CallId id) { return link.test(id, last_tests[id]); }

  bool is_readable(int within_ms) {
    pollfd watched{link.descriptor(), POLLIN};
    return ::poll(&watched, 1, within_ms) == 1;
  }

  // Tests the call only when the descriptor says so.
  pset_status await(CallId id) {
    while (is_readable(kMinuteMs)) {
      link.acknowledge();
      if (const std::optional<Answer> answer = test(id)) return answer->status;
    }
    return PSET_PENDING;
  }

  void expose() {
    ASSERT_TRUE(is_readable(0));
    link.acknowledge();
  }

  Scratch scratch;
  Descriptor keeper_bell = create_bell().value();
  DaemonLink link{scratch.path(), 1, keeper_bell.get()};
  Member member;
  std::map<CallId, LastTest> last_tests;
};

TEST_F(LinkTest, TheDescriptorAnnouncesEachTimeoutWithoutTheKeeper) {
  const CallId before_exposure = start(20);
  EXPECT_EQ(await(before_exposure), PSET_UNREACHABLE);

  const CallId distant = start(int64_t{60} * kMinuteMs);
  const CallId first = start(20);
  const CallId second = start(60);
  EXPECT_EQ(await(first), PSET_UNREACHABLE);
  if (!test(second)) {
    EXPECT_EQ(await(second), PSET_UNREACHABLE);
  }
  link.acknowledge();
  EXPECT_FALSE(is_readable(0));
  EXPECT_FALSE(test(distant));
}

TEST_F(LinkTest, NeitherTheKeeperNorALaterCallTakesBackAnAlarmThatHasRung) {
  expose();
  const CallId call = start(20);
  ASSERT_TRUE(is_readable(kMinuteMs));
  Poller poller = Poller::create().value();
  Errands errands{-1};
  std::ignore = link.tend(poller, errands, true);
  start(int64_t{60} * kMinuteMs);
  EXPECT_TRUE(is_readable(0));
  EXPECT_EQ(await(call), PSET_UNREACHABLE);
}

TEST(Link, TakesNoEndForItsOwnBeforeItKnowsWhoAttaches) {
  const Scratch dir;
  dir.write("log", "");
  dir.write("_pset.ended", "0\n");
  dir.write("_pset.contested", JobClaim::from_environment().name() + '\n');
  const Descriptor bell = create_bell().value();
  Poller poller = Poller::create().value();
  Errands errands{-1};
  DaemonLink link(dir.path(), 1, bell.get());
  Member member;
  ASSERT_TRUE(link.open());
  std::ignore = link.tend(poller, errands, false);
  link.attach(member, {});
  std::ignore = link.tend(poller, errands, false);
  LastTest last;
  const std::optional<Answer> answer = link.test(link.start(member, JoinCall{}, kMinuteMs), last);
  EXPECT_EQ(answer ? answer->status : PSET_PENDING, PSET_BAD_ARGUMENT);
}

}  // namespace
}  // namespace pset
