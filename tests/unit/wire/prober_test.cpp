#include "wire/prober.hpp"

#include <filesystem>

#include "support/loop.hpp"
#include "support/results.hpp"
#include "support/silent_port.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

size_t open_descriptors() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
}

class Probing : public testing::Test {
 protected:
  Prober make(const ProberLimits& limits) {
    return {loop_.get(), test_address(1),
            [this](const Prober::Answer& answer) { answers_.push_back(answer); }, limits};
  }

  TestLoop loop_;
  TestLoop frozen_;
  Address target_ = test_address(2);
  std::vector<Prober::Answer> answers_;
};

TEST_F(Probing, TellsAnOpenPortFromAClosedOne) {
  Prober prober = make({.patience = 1h});
  const Handle port = must(listen_tcp(frozen_.get(), target_, nullptr, [](uv_stream_t*, int) {}));
  for (const Address address : {target_, test_address(3)}) {
    answers_.clear();
    prober.probe(Time(7s), address);
    loop_.run_until([&] { return !answers_.empty(); });
    EXPECT_EQ(std::tie(answers_[0].from, answers_[0].listening, answers_[0].asked),
              std::tuple(address, address == target_, Time(7s)));
  }
}

TEST_F(Probing, SilenceIsNoAnswerAndHoldsFewDescriptorsBriefly) {
  const Handle port = silent_port(frozen_.get(), target_);
  Prober prober = make({.patience = 300ms, .probes = 8});
  prober.probe(Time(), target_);  // libuv opens a spare descriptor with its first stream
  const size_t before = open_descriptors() - 1;
  for (int count = 0; count < 100; ++count) prober.probe(Time(), target_);
  uv_run(loop_.get(), UV_RUN_NOWAIT);
  EXPECT_EQ(open_descriptors(), before + 8);
  EXPECT_EQ(prober.deadline(), Time(300ms));

  prober.tick(Time(300ms));
  uv_run(loop_.get(), UV_RUN_NOWAIT);
  EXPECT_EQ(open_descriptors(), before);
  EXPECT_EQ(prober.deadline(), kNever);
  EXPECT_TRUE(answers_.empty());
}

}  // namespace
}  // namespace pset
