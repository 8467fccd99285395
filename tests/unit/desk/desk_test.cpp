#include "desk/news.hpp"
#include "desk_fixture.hpp"

namespace pset {
namespace {

TEST_F(DeskTest, SendsAttachesThatWaitTogetherInTheOrderOfTheirRanks) {
  for (uint32_t count = 0; count < 8; ++count) {
    Submit submit = attach(50 + count * 3 % 8);
    submit.request.id = RequestId(1000 + count);
    say(kFirst, submit);
  }
  run(500ms);
  const ProcessId highest = directory().processes().highest();
  for (uint32_t back = 0; back < 8; ++back) {
    const auto record = directory().process(ProcessId(highest.value - back));
    EXPECT_EQ(record.value_or(ProcessRecord()).label.rank, 57 - back);
  }
}

TEST_F(DeskTest, WelcomesNobodyWhoIsAheadOfItOrOfAnotherJob) {
  cut_off();
  run(2s);
  job.node(1).submit(job.now(), create(job.node(1).applied()).request);
  run(100ms);
  ASSERT_GT(job.node(1).applied(), job.node(0).applied());
  const Index ahead = job.node(1).applied();
  say(ConnectionId(3), Hello{JobId(1), ahead, {}, mark_of(*job.node(1).entry(ahead).value())});
  say(ConnectionId(4), Hello{JobId(2), Index(1)});
  run(100ms);
  EXPECT_TRUE(heard<Welcome>(ConnectionId(3)).empty());
  EXPECT_EQ(heard<Farewell>(ConnectionId(4)).size(), 1U);
  heal();
  run(2s);
  EXPECT_EQ(heard<Welcome>(ConnectionId(3)).size(), 1U);
  EXPECT_TRUE(heard<Farewell>(ConnectionId(3)).empty());
}

TEST_F(DeskTest, DismissesWhoeverKnowsAnEntryThatTheJobHasLost) {
  const Index last = job.node(0).applied();
  const EntryMark other = mark_of({.term = Term(1), .time = 1s});
  say(ConnectionId(3), Hello{JobId(1), last.next(), {}, other});
  say(ConnectionId(4), Hello{JobId(1), last, {}, other});
  say(ConnectionId(5), Hello{JobId(1), last.previous(), {}, other});
  say(kFirst, Fetch{last.next()});
  run(500ms);
  for (const uint64_t connection : {1, 3, 4, 5}) {
    EXPECT_EQ(heard<Farewell>(ConnectionId(connection)).at(0).status, PSET_SYSTEM_ERROR);
  }
  EXPECT_TRUE(heard<Farewell>(kSecond).empty());
}

// The entries that another node has applied, as a disk.
class BorrowedLog : public LogReader {
 public:
  explicit BorrowedLog(Node& lender) : lender_(lender) {}
  Result<EntryPointer> read(Index index) override { return lender_.entry(index); }

 private:
  Node& lender_;
};

TEST_F(DeskTest, SparesANewcomerTheReplayOfTheLog) {
  while (job.node(0).applied() < Index(1200)) {
    say(kFirst, Renew{directory().view().find("a")->id});
    run(10ms);
  }
  const Index last = job.node(0).applied();
  BorrowedLog disk(job.node(0));
  Node restarted({{.address = Address(1)}, {}, Incarnation(9)}, {Term(1), true, last, last}, disk,
                 job.now());
  Desk fresh(restarted);
  fresh.receive(job.now(), kFirst, Hello{});
  DeskEffects out;
  while (out.replies.empty()) {
    out = fresh.after_flush(job.now(), restarted.flush(job.now()));
    EXPECT_TRUE(out.news.empty());
  }
  EXPECT_EQ(std::get<Welcome>(out.replies.at(0).message).index, last);
}

TEST_F(DeskTest, TellsProcessesOnlyWhatTheyNeedOfABulkyEntry) {
  const Attached own{.process = ProcessId(9), .node = NodeId(0), .contact = "here"};
  const Attached foreign{.process = ProcessId(8), .node = NodeId(1)};
  const Change needed{.departed = {{{{1, 3, 2}}}},
                      .sets = {{.set = {"a", Version(2)}, .splices = {{0, 1, {{9, 1}}}}}},
                      .met = {{{"b", Version(1)}, 1}},
                      .outcomes = {{RequestId(5)}},
                      .end = End{3, "done"}};
  Change repair = needed;
  repair.enlisted.resize(1000);
  const auto told = [&](const Batch& batch) {
    const News news = to_news(job.node(0), Index(1), {.batch = encode(batch)}, batch);
    return encode(decode<Batch>(news.batch).value());
  };
  EXPECT_EQ(told({{repair}}), encode(Batch{{needed}}));
  EXPECT_EQ(told({{{.layout = small_layout()}, {.attached = {foreign, own, foreign, own}}}}),
            encode(Batch{{{.attached = {own, own}}}}));
}

class LostAttach : public DeskTest {
 protected:
  // The first message of requests is lost, on its way to another daemon.
  LostAttach() {
    cut_off();
    run(700ms);
    heal();
    run(500ms);
    lost = [this](const SmallJob::Letter& letter) {
      const auto* upward = std::get_if<Upward>(&letter.send.message.body);
      return upward && !upward->requests.empty() && ++sent == 1;
    };
  }

  int sent = 0;
};

TEST_F(LostAttach, IsRepeatedOnceItsReceiptIsMissed) {
  say(kFirst, attach(2));
  say(kSecond, attach(3));
  run(250ms);
  EXPECT_TRUE(is_live(3) && is_live(4));
  run(3s);
  EXPECT_EQ(sent, 2);
}

TEST_F(DeskTest, RefusesChangesOnceTooManyWaitAndSendsOnlyAWindowOfThem) {
  cut_off();
  run(700ms);
  heal();
  run(500ms);
  std::set<RequestId> sent;
  lost = [&](const SmallJob::Letter& letter) {
    const auto* upward = std::get_if<Upward>(&letter.send.message.body);
    if (upward == nullptr || !upward->is_bulk()) return false;
    for (const Request& request : upward->requests) sent.insert(request.id);
    return true;
  };
  for (uint64_t id = 1000; id < 1100; ++id) {
    const Edit edit{.set = {"x"}, .members = Runs(5000, {1, 1})};
    say(kFirst, Submit{{.id = RequestId(id), .action = Publish{{edit}}}});
  }
  run(500ms);
  EXPECT_EQ(sent.size(), 3U);
  ASSERT_THAT(heard<Refused>().size(), testing::AllOf(testing::Gt(20), testing::Lt(40)));
  EXPECT_TRUE(heard<Refused>().front().busy);
  EXPECT_FALSE(heard<Refused>().front().sent);

  desk->closed(kSecond);
  run(50ms);
  EXPECT_FALSE(is_live(2));
}

TEST_F(DeskTest, SendsAnAttachAgainThatWasDroppedWithItsNode) {
  Bitmap self;
  self.set(NodeId(0));
  say(kFirst, attach(2));
  say(kFirst, Submit{{.id = RequestId(8), .action = DeclareDead{self}}});
  run(500ms);
  EXPECT_FALSE(is_live(1));
  EXPECT_TRUE(is_live(3));
}

TEST_F(DeskTest, RepeatsAnArrivalThatWasLost) {
  const SetName set{"a", Version(1)};
  cut_off();
  say(kFirst, Arrival{set, 1, {{1, 1}}});
  say(kSecond, Arrival{set, 1, {{2, 1}}});
  run(100ms);
  heal();
  run(1s);
  EXPECT_EQ(directory().view().meetings("a"), 1U);
}

TEST_F(DeskTest, DoesNotSendAgainWhatTheLogSettledBehindTheClientsBack) {
  const Index base = job.node(0).applied();
  say(kFirst, create(base));
  run(100ms);
  const Index settled = job.node(0).applied();
  say(kFirst, create(base, true));
  run(3s);
  EXPECT_EQ(job.node(0).applied(), settled);
  EXPECT_TRUE(heard<Refused>().empty());
}

TEST_F(DeskTest, RefusesWithinTwoSecondsAndSaysWhetherItSent) {
  cut_off();
  say(kFirst, create());
  say(kFirst, AskLatest{1});
  run(1s);
  EXPECT_TRUE(heard<Refused>().empty());
  EXPECT_TRUE(heard<LatestAnswer>().empty());
  run(800ms);
  EXPECT_TRUE(heard<Refused>().at(0).sent);
  EXPECT_EQ(heard<LatestAnswer>().at(0).index, Index());
  say(kFirst, create());
  run(1800ms);
  EXPECT_FALSE(heard<Refused>().at(1).sent);
}

TEST_F(DeskTest, HoldsChangesBackWhileLatestIsSlow) {
  const auto is_answer = [](const SmallJob::Letter& letter) {
    return std::holds_alternative<AskAnswer>(letter.send.message.body);
  };
  // Node 0 must not be the coordinator, which answers itself.
  cut_off();
  run(2s);
  heal();
  run(2s);
  ASSERT_NE(job.node(0).status(job.now()).coordinator, NodeId(0));

  lost = is_answer;
  say(kFirst, AskLatest{1});
  run(300ms);
  say(kFirst, create());
  run(500ms);
  EXPECT_FALSE(directory().view().find("x"));
  heal();
  run(800ms);
  EXPECT_TRUE(directory().view().find("x"));
  EXPECT_TRUE(heard<Refused>().empty());
}

TEST_F(DeskTest, RefusesBeforeTheLibraryGivesUp) {
  cut_off();
  say(kFirst, create());
  say(kFirst, AskLatest{1});
  run(1390ms);
  EXPECT_TRUE(heard<Refused>().empty());
  EXPECT_TRUE(heard<LatestAnswer>().empty());
  run(20ms);
  EXPECT_EQ(heard<Refused>().size(), 1U);
  EXPECT_EQ(heard<LatestAnswer>().at(0).index, Index());
}

TEST_F(DeskTest, RidesOutAShortCut) {
  cut_off();
  say(kFirst, create());
  say(kFirst, AskLatest{1});
  run(700ms);
  heal();
  run(3s);
  EXPECT_TRUE(heard<Refused>().empty());
  EXPECT_NE(heard<LatestAnswer>().at(0).index, Index());
  EXPECT_TRUE(directory().view().find("x"));
}

TEST_F(DeskTest, EvictsOnlyTheSilentAndNotBeforeTheTimeout) {
  beating.erase(kSecond);
  run(4800ms);
  EXPECT_TRUE(is_live(2));
  run(1s);
  EXPECT_FALSE(is_live(2));
  EXPECT_TRUE(is_live(1));
}

TEST_F(DeskTest, ItsOwnPauseIsNobodysSilence) {
  beating.clear();
  run(30s, 30s);
  run(2s);
  EXPECT_TRUE(is_live(1));
}

TEST_F(DeskTest, AHoldStopsTheCountButExcusesNoCrash) {
  say(kFirst, Submit{{.id = RequestId(8), .action = Hold{true}}});
  beating.clear();
  run(10s);
  say(kSecond, Hung{ProcessId(2)});
  desk->closed(kFirst);
  run(1s);
  EXPECT_FALSE(is_live(1));
  EXPECT_TRUE(is_live(2));
}

TEST_F(DeskTest, AProcessThatDiesWhileAttachingIsReportedOnceItIsIn) {
  say(kFirst, attach(2));
  run(2ms);
  desk->closed(kFirst);
  run(1s);
  EXPECT_TRUE(directory().process(ProcessId(3)));
  EXPECT_FALSE(is_live(3));
}

TEST_F(DeskTest, AConnectionCannotReleaseAnothersProcess) {
  say(kFirst, Release{ProcessId(2)});
  run(1s);
  EXPECT_TRUE(is_live(2));
}

// Both processes freeze, and the reports of that reach the coordinator only once a hold has begun.
class ReportsUnderAHold : public DeskTest {
 protected:
  ReportsUnderAHold() {
    cut_off();  // so that another daemon becomes the coordinator
    run(700ms);
    lost = [](const SmallJob::Letter& letter) {
      const auto* upward = std::get_if<Upward>(&letter.send.message.body);
      return upward && !upward->deaths.empty();
    };
    beating.clear();
    run(7s);
    hold(true);
    heal();
    run(3s);
  }

  void hold(bool held) {
    job.node(1).submit(
        job.now(),
        {.id = RequestId(held ? 8 : 9), .base = job.node(1).applied(), .action = Hold{held}});
    run(100ms);
    ASSERT_EQ(directory().held(), held);
  }
};

TEST_F(ReportsUnderAHold, LastUntilTheReleaseUnlessTheProcessWakes) {
  ASSERT_TRUE(is_live(1) && is_live(2));
  beating.insert(kFirst);
  run(100ms);
  hold(false);
  run(2s);
  EXPECT_TRUE(is_live(1));
  EXPECT_FALSE(is_live(2));
}

TEST_F(ReportsUnderAHold, GiveWayToACrash) {
  desk->closed(kSecond);
  run(1s);
  EXPECT_TRUE(is_live(1));
  EXPECT_FALSE(is_live(2));
}

// A fourth node, whose disk is instant, joins the job.
class Joiner : public DeskTest, public LogReader {
 protected:
  Result<EntryPointer> read(Index index) override { return entries.at(index.value - 1); }

  void turn() {
    for (const auto& [from, send] : job.mail()) {
      if (send.to == kAddress) node.receive(job.now(), from, send.message);
    }
    run(2ms);
    joiner.before_flush(job.now());
    Effects effects = node.flush(job.now());
    welcomed |= !joiner.after_flush(job.now(), effects).replies.empty();
    for (Send& send : effects.sends) job.mail().push_back({kAddress, std::move(send)});
    if (!effects.write) return;
    entries.resize(effects.write->first.value - 1);
    entries.insert(entries.end(), effects.write->entries.begin(), effects.write->entries.end());
    node.write_finished(job.now());
  }

  static constexpr Address kAddress{4};
  std::vector<EntryPointer> entries;
  Node node{{{.address = kAddress}, {{Address(1)}, {Address(2)}, {Address(3)}}, Incarnation(4)},
            {},
            *this,
            job.now()};
  Desk joiner{node};
  bool welcomed = false;
};

TEST_F(Joiner, SendsAttachesAsSoonAsItHasItsSeat) {
  joiner.receive(job.now(), kFirst, Hello{});
  for (int turns = 0; turns < 1000 && !welcomed; ++turns) turn();
  ASSERT_TRUE(welcomed && !node.self());
  for (const uint32_t rank : {2, 3}) joiner.receive(job.now(), kFirst, attach(rank));
  for (int turns = 0; turns < 1000 && !node.self(); ++turns) turn();
  for (int turns = 0; turns < 25; ++turns) turn();
  EXPECT_TRUE(is_live(3) && is_live(4));
}

}  // namespace
}  // namespace pset
