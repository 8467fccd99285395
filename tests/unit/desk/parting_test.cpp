// When daemons stop after the job's end, and what their processes are told.
#include "desk_fixture.hpp"

namespace pset {
namespace {

class JobsEnd : public DeskTest {
 protected:
  void end() {
    job.node(1).submit(job.now(),
                       {.id = RequestId(8), .base = job.node(1).applied(), .action = End{7}});
    run(100ms);
    ASSERT_TRUE(job.node(1).directory().ended());
  }
  void close_all() {
    for (const ConnectionId connection : std::exchange(beating, {})) desk->closed(connection);
  }
  [[nodiscard]] int stopped() const {
    return int{job.has_stopped(0)} + int{job.has_stopped(1)} + int{job.has_stopped(2)};
  }
};

TEST_F(JobsEnd, DaemonsGoSoonIfAllHaveHeard) {
  end();
  close_all();
  run(1500ms);
  EXPECT_EQ(stopped(), 3);
}

TEST_F(JobsEnd, ANodeThatIsBackWithinTenSecondsIsTold) {
  cut_off();
  run(65s, 10ms);
  end();
  run(10s);
  heal();
  run(2s);
  EXPECT_TRUE(directory().ended());
  close_all();
  run(2s);
  EXPECT_EQ(stopped(), 3);
}

TEST_F(JobsEnd, ANodeThatHasBeenRetiredUnawaresIsToldToo) {
  const NodeId seat = job.node(0).self().value();
  cut_off();
  run(2s);
  job.node(1).retire(job.now(), {seat}, true);
  run(1s);
  ASSERT_FALSE(job.node(1).roster().voters().test(seat));
  end();
  run(10s);
  heal();
  run(2s);
  EXPECT_TRUE(directory().ended());
}

TEST_F(JobsEnd, ANodeThatAnswersButHasYetToGetTheEntriesIsWaitedFor) {
  cut_off();
  run(2s);
  end();
  lost = [](const SmallJob::Letter& letter) {
    const auto& body = letter.send.message.body;
    return std::holds_alternative<Pull>(body) && letter.from == Address(1);
  };
  run(1s);
  cut_off();
  run(5s);
  ASSERT_FALSE(directory().ended());
  heal();
  run(2s);
  EXPECT_TRUE(directory().ended());
}

TEST_F(JobsEnd, NobodyWaitsForEver) {
  cut_off();
  run(2s);
  end();
  run(15s);
  EXPECT_EQ(stopped(), 2);
}

TEST_F(JobsEnd, AnEmptiedDaemonTellsOnlyThatJobsProcesses) {
  end();
  Node& peer = job.node(1);
  struct : LogReader {
    Result<EntryPointer> read(Index /*index*/) override { return fail(PSET_NOT_FOUND, "empty"); }
  } disk;
  Node emptied(
      {{.address = Address(1)}, {{Address(1)}, {Address(2)}, {Address(3)}}, Incarnation(9)}, {},
      disk, job.now());
  Desk fresh(emptied);
  fresh.receive(job.now(), kFirst, Hello{JobId(1), Index(2)});
  fresh.receive(job.now(), kSecond, Hello{});
  for (const Send& send : emptied.flush(job.now()).sends)
    peer.receive(job.now(), Address(1), send.message);
  for (const Send& send : peer.flush(job.now()).sends)
    emptied.receive(job.now(), Address(2), send.message);
  replies = fresh.after_flush(job.now(), emptied.flush(job.now())).replies;
  EXPECT_EQ(heard<Farewell>(kFirst).at(0).job_status, 7);
  EXPECT_TRUE(heard<Farewell>(kSecond).empty());
  EXPECT_EQ(emptied.job(), JobId());
}

TEST_F(JobsEnd, AProcessThatSleptCanStillFetchWhatItMissed) {
  end();
  desk->closed(kSecond);
  run(10s);
  EXPECT_EQ(heard<Farewell>().at(0).after, job.node(0).applied());
  say(kFirst, Fetch{Index(2)});
  run(10ms);
  EXPECT_EQ(heard<Missed>().at(0).entries.back().index, job.node(0).applied());
  EXPECT_EQ(stopped(), 2);
  run(5s);
  EXPECT_EQ(stopped(), 3);
}

TEST_F(JobsEnd, ANewcomerIsToldTheStatusAtOnce) {
  end();
  say(ConnectionId(3), Hello{});
  run(10ms);
  EXPECT_TRUE(heard<Welcome>(ConnectionId(3)).empty());
  EXPECT_EQ(heard<Farewell>(ConnectionId(3)).at(0).job_status, 7);
}

}  // namespace
}  // namespace pset
