#include "local/board.hpp"

#include "support/results.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

class Board : public testing::Test {
 protected:
  void post(size_t size) {
    last = last.next();
    writer.post({last, std::string(size, static_cast<char>(last.value))});
  }

  BoardWriter writer = must(BoardWriter::create());
  BoardReader reader = must(BoardReader::open(writer.file()));
  Index last;
};

TEST_F(Board, NewsSurvivesTheRingsSeam) {
  for (int count = 0; count < 100; ++count) {
    post(0);
    post(9973);
    const std::vector<News> news = reader.read_news();
    ASSERT_EQ(news.size(), 2U);
    EXPECT_EQ(news[1].index, last);
    EXPECT_EQ(news[1].batch, std::string(9973, static_cast<char>(last.value)));
  }
}

TEST_F(Board, ALappedReaderGetsNothingTornAndThenGoesOn) {
  for (int count = 0; count < 30; ++count) post(10'000);
  EXPECT_TRUE(reader.read_news().empty());
  EXPECT_EQ(reader.applied(), last);
  post(5);
  EXPECT_EQ(reader.read_news().at(0).index, last);
}

TEST_F(Board, AVeryLargeEntryIsOnlyAnnounced) {
  post(1);
  post(1 << 20);
  EXPECT_EQ(reader.read_news().size(), 1U);
  EXPECT_EQ(reader.applied(), Index(2));
}

TEST_F(Board, DescribesOnlyProcessesThatHaveAttached) {
  const std::string longest(PSET_MAX_CONTACT, 'c');
  writer.record({{{}, ProcessId(kMaxProcessId), NodeId(7), {1, 2}, longest},
                 {{}, ProcessId(5), NodeId(0), {0, 4}, ""}},
                {});
  const pset_member_info info =
      reader.describe(ProcessId(kMaxProcessId)).value_or(pset_member_info{});
  EXPECT_EQ(std::tuple(info.node, info.launch, info.rank), std::tuple(7U, 1U, 2U));
  EXPECT_EQ(info.contact, longest);
  EXPECT_TRUE(reader.describe(ProcessId(5)));
  for (const uint32_t id : {0U, 6U, PSET_ANY_SPARE}) EXPECT_FALSE(reader.describe(ProcessId(id)));
}

TEST_F(Board, DescribesEachMemberOfACohort) {
  writer.record({{{}, ProcessId(5), NodeId(3), {1, 20}, ""},
                 {{}, ProcessId(6), NodeId(3), {1, 21}, "second"},
                 {{}, ProcessId(7), NodeId(3), {1, 22}, ""}},
                {});
  for (const uint32_t id : {5, 6, 7}) {
    const pset_member_info info = reader.describe(ProcessId(id)).value_or(pset_member_info{});
    EXPECT_EQ(std::tuple(info.node, info.launch, info.rank), std::tuple(3U, 1U, id + 15));
    EXPECT_STREQ(info.contact, id == 6 ? "second" : "");
  }
}

TEST_F(Board, ADaemonThatStopsStampingFallsOutOfTouch) {
  const Time now(1h);
  writer.stamp(now, Time());
  reader.compare_clocks([&] { return now; });
  EXPECT_EQ(reader.in_touch_until(), Time());
  writer.stamp(now, now + 3s);
  EXPECT_EQ(reader.in_touch_until(), now + 3s);
  writer.stamp(now + 1s, now + 1s);
  EXPECT_EQ(reader.in_touch_until(), now + 1s);
}

TEST_F(Board, TimesAreByTheReadersClock) {
  const Time now(1h);
  for (const Duration skew : {Duration(-100s), Duration(100s)}) {
    must(reader.reopen(writer.file()));
    writer.stamp(now, now + 3s);
    for (const Duration delay : {5s, 0s, 30s}) {
      reader.compare_clocks([&] { return now + skew + delay; });
    }
    EXPECT_EQ(reader.alive(), now + skew);
    EXPECT_EQ(reader.in_touch_until(), now + skew + 3s);
  }
}

TEST_F(Board, AReaderMovesToARestartedDaemonsBoard) {
  post(1);
  BoardWriter next = must(BoardWriter::create());
  must(reader.reopen(next.file()));
  next.post({Index(9), "x"});
  EXPECT_EQ(reader.read_news().at(0).index, Index(9));
}

TEST_F(Board, ProcessesCannotWriteToIt) {
  EXPECT_ERROR(Mapping::map(writer.file(), sizeof(BoardLayout), Mapping::Access::kWrite), "denied");
}

}  // namespace
}  // namespace pset
