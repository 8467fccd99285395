// What counts as a process's silence.
#include "desk_fixture.hpp"

namespace pset {
namespace {

class ShortestProcessTimeout : public DeskTest {
 protected:
  ShortestProcessTimeout() : DeskTest({.process_timeout = 100ms}) {}
};

TEST_F(ShortestProcessTimeout, OneWhoBeatsWhileItsDaemonSleepsIsNotSilent) {
  run(3s, 100ms);
  EXPECT_TRUE(is_live(1) && is_live(2));
}

TEST_F(ShortestProcessTimeout, ASuspensionCountsForLittle) {
  beating.erase(kSecond);
  run(300ms, 300ms);
  run(20ms);
  beating.insert(kSecond);
  run(1s);
  EXPECT_TRUE(is_live(2));
  beating.erase(kSecond);
  run(1s);
  EXPECT_FALSE(is_live(2));
}

TEST_F(DeskTest, AManualHeartbeatHasItsWholeTimeoutAfterARelease) {
  const auto hang_for = [&](int half_seconds) {
    for (int count = 0; count < half_seconds; ++count) {
      say(kSecond, Hung{ProcessId(2)});
      run(500ms);
    }
  };
  say(kFirst, Submit{{.id = RequestId(8), .action = Hold{true}}});
  run(7s);
  say(kFirst, Submit{{.id = RequestId(9), .action = Hold{false}}});
  hang_for(9);
  EXPECT_TRUE(is_live(2));
  hang_for(4);
  EXPECT_FALSE(is_live(2));
}

}  // namespace
}  // namespace pset
