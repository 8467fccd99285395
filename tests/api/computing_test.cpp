// Processes that compute, and so are blocked in no call while their daemon has much to pass on.
// At one mailbox for each heartbeat, that would take minutes.
#include <thread>

#include "job.hpp"

namespace api_test {
namespace {

class Computing : public Job {
 protected:
  // A few megabytes, which touch no set that exists.
  static void publish_much(Process& process) {
    for (int count = 0; count < 8; ++count) {
      Change creation;
      Change deletion;
      for (int number = 0; number < 4000; ++number) {
        const std::string name = std::string(36, 'x') + std::to_string(count * 4000 + number);
        creation.create(name, {process.id()});
        deletion.erase(name, 1);
      }
      publish(process, creation);
      publish(process, deletion);
    }
  }
};

TEST_F(Computing, AStartedRebuildMovesOnWithoutACallAfterLargeChanges) {
  begin();
  publish(ranks[0], Change().create("pair", {ranks[1].id()}));
  Change joining;
  joining.add("pair", 1, {ranks[0].id()});
  Request started = ranks[0].rebuild_start("pair", 5);
  publish_much(ranks[1]);
  publish(ranks[1], joining);
  EXPECT_EQ(ranks[1].rebuild("pair", 7, 0, 30s).value, 5);
  EXPECT_EQ(started.finish().set.version(), 2U);
}

TEST_F(Computing, LongStepsUnderSteadyWritesStayInTouchAcrossARestart) {
  begin(4, {.node = 4s});
  const pset::Set ocean = latest(ranks[0]).view.set("ocean");
  const std::jthread writer([&](const std::stop_token& stop) {
    for (int64_t value = 0; !stop.stop_requested(); ++value) {
      status_of([&] { ranks[1].commit("ice", 1, value, kLong); });
    }
  });
  cluster.kill(0);
  cluster.start(0);
  for (int step = 0; step < 6; ++step) {
    std::this_thread::sleep_for(1300ms);
    ASSERT_EQ(ranks[0].check(ocean), PSET_STATE_UNCHANGED);
  }
}

TEST_F(Computing, LongRequestsReachTheDaemonWithoutACall) {
  begin();
  Change::Members strangers(800'000);
  for (uint32_t place = 0; place < strangers.size(); ++place)
    strangers[place] = 100 + 3 * place + place % 2;
  Change refused;
  refused.create("strangers", strangers);
  latest(ranks[1]);
  const Request first = ranks[0].publish_start(refused);
  const Request second = ranks[3].leave_start();
  EXPECT_EQ(ranks[1].wait(30s).view.version("ice"), 2U);
}

}  // namespace
}  // namespace api_test
