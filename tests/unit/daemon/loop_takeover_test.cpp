#include "daemon/loop_takeover.hpp"

#include <gtest/gtest.h>

#include <atomic>

#include "support/loop.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

class StandingIn : public testing::Test {
 protected:
  StandingIn() {
    const auto tick = [](uv_timer_t* timer) { ++static_cast<StandingIn*>(timer->data)->ticks_; };
    uv_timer_start(&timer_->timer, tick, 1, 1);
  }

  TestLoop loop_;
  Handle timer_ = make_handle(loop_.get(), this, uv_timer_init);
  std::atomic<int> ticks_ = 0;
};

TEST_F(StandingIn, QuickWorkIsDoneByTheCallerAlone) {
  LoopTakeover takeover(loop_.get(), 1h);
  std::thread::id worker;
  takeover.cover([&] { worker = std::this_thread::get_id(); });
  EXPECT_EQ(worker, std::this_thread::get_id());
  EXPECT_EQ(ticks_, 0);
}

TEST_F(StandingIn, TheLoopRunsWhileWorkHangsAndIsThenHandedBack) {
  LoopTakeover takeover(loop_.get(), 1ms);
  for (int round = 0; round < 20; ++round) {
    const int before = ticks_;
    takeover.cover([&] {
      while (ticks_ < before + 2) std::this_thread::sleep_for(100us);
    });
    const int after = ticks_;
    std::this_thread::sleep_for(3ms);
    EXPECT_EQ(ticks_, after);
    loop_.run_until([&] { return ticks_ > after; });
  }
}

}  // namespace
}  // namespace pset
