// The MPI library's clock needs no MPI, so it is tested even where that library can't be built.
#include "../../../bindings/mpi/standstill.hpp"

#include <gtest/gtest.h>

namespace pset::mpi {
namespace {

using namespace std::chrono_literals;
using Clock = Standstill::Clock;

class StandstillTest : public testing::Test {
 protected:
  static constexpr Clock::duration kTurn = 100ms;

  void interrupt_for(Clock::duration length) {
    standstill_.note_interruption(now_, now_ + length);
    now_ += length;
  }

  void wait_for(Clock::duration length) {
    for (const Clock::time_point end = now_ + length; now_ < end;)
      standstill_.add(now_ += kTurn, kTurn);
  }

  int64_t seconds_until_hopeless(Clock::duration silence_limit = 12s) {
    const Clock::time_point began = now_;
    while (!standstill_.is_hopeless(silence_limit)) wait_for(kTurn);
    return (now_ - began) / 1s;
  }

 private:
  Standstill standstill_;
  Clock::time_point now_{1h};
};

TEST_F(StandstillTest, IsHopelessAfterFifteenSeconds) { EXPECT_EQ(seconds_until_hopeless(), 15); }

TEST_F(StandstillTest, OutwaitsTheEvictionOfAFrozenPeer) {
  EXPECT_EQ(seconds_until_hopeless(122s), 122);
}

TEST_F(StandstillTest, OutwaitsTheNextTryAfterAnOutage) {
  wait_for(10s);
  interrupt_for(30s);
  EXPECT_EQ(seconds_until_hopeless(), 30 + 15);
}

TEST_F(StandstillTest, AddsUpAHoldThatIsToldInPieces) {
  for (int turn = 0; turn < 250; ++turn) interrupt_for(kTurn);
  EXPECT_EQ(seconds_until_hopeless(), 25 + 15);
}

TEST_F(StandstillTest, JoinsOutagesWithNoTryBetweenThem) {
  interrupt_for(30s);
  wait_for(10s);
  interrupt_for(15s);
  EXPECT_EQ(seconds_until_hopeless(), 55 + 15);
}

TEST_F(StandstillTest, ForgetsAnOutageOnceItsTriesAreOver) {
  interrupt_for(30s);
  wait_for(31s);
  interrupt_for(3s);
  EXPECT_EQ(seconds_until_hopeless(), 3 + 15);
}

TEST_F(StandstillTest, WaitsNoLongerThanTcpDoes) {
  interrupt_for(5h);
  EXPECT_EQ(seconds_until_hopeless(), 120 + 15);
}

}  // namespace
}  // namespace pset::mpi
