// The client's messages, waits and advice.
#include "scripted_desk.hpp"

namespace pset {
namespace {

TEST_F(ClientTest, SixteenArrivalsMakeOneMessage) {
  for (size_t member = 0; member < 16; ++member) {
    EXPECT_TRUE(client.flush(now).empty());
    start(RebuildCall{"a", static_cast<int64_t>(20 - member)}, member);
  }
  const std::vector<Arrival> arrivals = sent<Arrival>();
  ASSERT_EQ(arrivals.size(), 1U);
  EXPECT_EQ(format_ranges(arrivals[0].processes), "1-16");
  EXPECT_EQ(arrivals[0].value, 5);
}

TEST_F(ClientTest, ALoneArrivalLingersAndIsRepeatedToANewDaemon) {
  start(RebuildCall{"a"});
  now = client.deadline();
  EXPECT_EQ(sent<Arrival>().size(), 1U);
  reconnect();
  now += Gatherings::kLinger;
  EXPECT_EQ(sent<Arrival>().size(), 1U);
}

TEST_F(ClientTest, AFloodOfAsksWaitsForAnAnswerAndThenGoesAsOne) {
  std::vector<AskLatest> asks;
  CallId latest;
  for (int count = 0; count < 100; ++count) {
    latest = start(LatestCall{});
    std::ranges::copy(sent<AskLatest>(), std::back_inserter(asks));
  }
  ASSERT_EQ(asks.size(), 16U);
  client.receive(now, LatestAnswer{asks.back().ask, last});
  EXPECT_EQ(status(latest), PSET_PENDING);
  asks = sent<AskLatest>();
  ASSERT_EQ(asks.size(), 1U);
  client.receive(now, LatestAnswer{asks.back().ask, last});
  EXPECT_EQ(status(latest), PSET_OK);
}

TEST_F(ClientTest, AsksThatADaemonTookWithItHoldUpNoOthers) {
  for (int count = 0; count < 20; ++count) {
    start(LatestCall{});
    std::ignore = client.flush(now);
  }
  reconnect();
  EXPECT_EQ(sent<AskLatest>().size(), 1U);
}

TEST_F(ClientTest, OldVersionsAreAskedForAFewAtATimeAndNotOnceGivenUpOn) {
  client.learn(entry(version(2)));
  std::vector<CallId> calls(10);
  for (CallId& call : calls) call = start(LookupCall{{"a", Version(1)}, true});
  const std::vector<Recall> recalls = sent<Recall>();
  ASSERT_EQ(recalls.size(), 4U);
  for (size_t call = 0; call < 9; ++call) client.cancel(calls[call]);
  EXPECT_TRUE(sent<Recall>().empty());
  for (const Recall& recall : recalls) client.receive(now, Recalled{recall.query, PSET_NOT_FOUND});
  EXPECT_EQ(sent<Recall>().size(), 1U);
  reconnect();
  EXPECT_EQ(sent<Recall>().size(), 1U);
}

TEST_F(ClientTest, LatestNeverUsesAnAskThatWasSentBeforeIt) {
  const CallId early = start(LatestCall{});
  const uint64_t ask = sent<AskLatest>().at(0).ask;
  const CallId late = start(LatestCall{}, 1);
  client.receive(now, LatestAnswer{ask, last});
  EXPECT_EQ(status(early), PSET_OK);
  EXPECT_EQ(status(late), PSET_PENDING);
}

TEST_F(ClientTest, LatestWaitsForEntriesThatTheClientHasMissed) {
  const CallId call = start(LatestCall{});
  const uint64_t ask = sent<AskLatest>().at(0).ask;
  const News missed = entry(version(2));
  client.receive(now, LatestAnswer{ask, last});
  EXPECT_EQ(status(call), PSET_PENDING);
  EXPECT_EQ(client.check(*members[0], {"a", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
  EXPECT_EQ(sent<Fetch>().at(0).first, missed.index);
  client.receive(now, Missed{{missed}});
  EXPECT_EQ(answer(call).view->epoch(), Epoch(2));
}

TEST_F(ClientTest, AMeetingThatHeldBeatsALaterEviction) {
  const CallId call = start(MeetCall{{"a", Version(1)}});
  client.learn(entry({.met = {{{"a", Version(1)}, 1, 3}}}));
  Change eviction = version(2);
  eviction.departed = {{{{1, 1}}, Cause::kFrozen}};
  client.learn(entry(eviction));
  EXPECT_EQ(answer(call).view->epoch(), Epoch(1));
  EXPECT_EQ(status(start(RebuildCall{"a"})), PSET_EVICTED);
}

TEST_F(ClientTest, AnEvictedProcessStillCollectsAMeetingWhoseCallHadTimedOut) {
  const MeetCall meet{{"a", Version(1)}};
  client.cancel(start(meet));
  client.learn(entry({.met = {{meet.set, 1, 3}}}));
  Change eviction = version(2);
  eviction.departed = {{{{1, 1}}, Cause::kFrozen}};
  client.learn(entry(eviction));
  EXPECT_EQ(status(start(LookupCall{{"a", Version(2)}})), PSET_CONFLICT);
  EXPECT_EQ(answer(start(meet)).value, 3);
}

TEST_F(ClientTest, AnAttemptThatMayHaveBeenSentKeepsLaterRefusalsUnknown) {
  const PublishCall publish{std::make_shared<Submission>(Publish{})};
  CallId call = start(publish);
  const Submit first = sent<Submit>().at(0);
  client.receive(now, Refused{first.request.id, first.attempt, false});
  EXPECT_EQ(status(call), PSET_NO_QUORUM);

  call = start(publish);
  EXPECT_FALSE(sent<Submit>().at(0).exposed);
  reconnect();
  const Submit third = sent<Submit>().at(0);
  EXPECT_TRUE(third.exposed);
  EXPECT_EQ(third.request.id, first.request.id);
  client.receive(now, Refused{third.request.id, third.attempt, false});
  EXPECT_EQ(status(call), PSET_UNKNOWN);

  client.learn(entry({.outcomes = {{first.request.id}}}));
  EXPECT_EQ(status(start(publish)), PSET_OK);
  EXPECT_TRUE(sent<Submit>().empty());
}

TEST_F(ClientTest, AnAttachThatCommitsAfterItsHandleWasFreedIsReleased) {
  const AttachmentPointer attachment = Client::open({});
  const CallId join = client.start(now, attachment, JoinCall{}, now);
  const RequestId request = sent<Submit>().at(0).request.id;
  EXPECT_EQ(status(join), PSET_TIMED_OUT);
  client.close(attachment);
  client.learn(entry({.attached = {{request, ProcessId(17)}}}));
  EXPECT_EQ(sent<Release>().at(0).process, ProcessId(17));
}

TEST_F(ClientTest, ARetriedRejoinTakesOnlyOneNewId) {
  const CallId first = start(JoinCall{});
  const RequestId request = sent<Submit>().at(0).request.id;
  client.cancel(first);
  client.learn(entry({.attached = {{request, ProcessId(17)}}}));
  EXPECT_EQ(status(start(JoinCall{})), PSET_OK);
  EXPECT_EQ(members[0]->id, ProcessId(17));
  EXPECT_TRUE(sent<Submit>().empty());
}

TEST_F(ClientTest, WaitsOutlastARestartButNotADaemonThatStaysAway) {
  const CallId latest = start(LatestCall{});
  const CallId rebuild = start(RebuildCall{"a"});
  client.disconnected(now, "gone");
  now += 2s;
  EXPECT_EQ(status(latest), PSET_UNREACHABLE);
  EXPECT_EQ(status(rebuild), PSET_PENDING);
  now += 8s;
  EXPECT_EQ(status(rebuild), PSET_UNREACHABLE);
}

TEST_F(ClientTest, ARestartOfTheDaemonDoesNotPutOffARefusal) {
  const CallId latest = start(LatestCall{});
  const CallId leave = start(LeaveCall{});
  std::ignore = client.flush(now);
  now += 1100ms;
  reconnect();
  std::ignore = client.flush(now);
  now += 400ms;
  client.observe(last, now);
  EXPECT_EQ(status(latest), PSET_NO_QUORUM);
  EXPECT_EQ(status(leave), PSET_UNKNOWN);
}

TEST_F(ClientTest, ARefusalLeavesHalfASecondForTheCallerToRun) {
  const CallId latest = start(LatestCall{});
  const CallId leave = start(LeaveCall{});
  client.learn(entry(version(2)));
  const CallId history = start(LookupCall{{"a", Version(1)}, true});
  std::ignore = client.flush(now);
  now += 1499ms;
  EXPECT_EQ(status(latest), PSET_PENDING);
  EXPECT_EQ(status(leave), PSET_PENDING);
  now += 1ms;
  EXPECT_EQ(status(latest), PSET_UNREACHABLE);
  EXPECT_EQ(status(leave), PSET_UNKNOWN);
  EXPECT_EQ(status(history), PSET_PENDING);  // it needs no majority
}

TEST_F(ClientTest, ACallThatHasFoundAMajorityWaitsWhileItsDaemonLives) {
  const CallId latest = start(LatestCall{});
  client.receive(now, LatestAnswer{sent<AskLatest>().at(0).ask, last.next()});
  const CallId leave = start(LeaveCall{});
  client.receive(now, Underway{sent<Submit>().at(0).request.id});
  now += 5s;
  client.observe(last, now);
  EXPECT_EQ(status(latest), PSET_PENDING);
  EXPECT_EQ(status(leave), PSET_PENDING);
  now += 2s;
  EXPECT_EQ(status(leave), PSET_UNKNOWN);
}

TEST_F(ClientTest, MissedEntriesPutItOutOfTouchOnlyIfTheyAreLongInComing) {
  const SetName held{"a", Version(1)};
  client.observe_touch(now + 1s);
  client.observe(last.next(), now);
  client.observe_touch(now + 2s);
  EXPECT_EQ(client.advise(now, *members[0], held), PSET_STATE_UNCHANGED);
  EXPECT_EQ(client.advise(now + 1s, *members[0], held), PSET_STATE_OUT_OF_TOUCH);
}

TEST_F(ClientTest, EntriesFromBeyondAGapAreKeptSoThatOneFetchIsEnough) {
  const News missed = entry(version(2));
  client.learn(entry(version(3)));
  EXPECT_EQ(sent<Fetch>().at(0).first, missed.index);
  client.learn(entry(version(4)));
  client.receive(now, Missed{{missed}});
  EXPECT_TRUE(sent<Fetch>().empty());
  EXPECT_EQ(client.check(*members[0], {"a", Version(4)}), PSET_STATE_UNCHANGED);
  for (uint64_t epoch = 1; epoch <= 4; ++epoch) {
    EXPECT_EQ(answer(start(WaitCall{})).view->epoch(), Epoch(epoch));
  }
}

TEST_F(ClientTest, EntriesThatWereKeptGoWithTheirDaemon) {
  const News missed = entry(version(2));
  const News early = entry(version(3));
  client.learn(early);
  reconnect();
  client.receive(now, Missed{{missed}});
  EXPECT_EQ(sent<Fetch>().at(0).first, early.index);
}

TEST_F(ClientTest, OneThatIsAlwaysALittleBehindIsInTouch) {
  News missed = entry({});
  for (int step = 0; step < 10; ++step) {
    client.observe(last, now);
    client.observe_touch(now + 1500ms);
    now += 400ms;
    const News next = entry({});
    client.observe(last, now);
    client.receive(now, Missed{{std::exchange(missed, next)}});
    EXPECT_EQ(client.advise(now, *members[0], {"a", Version(1)}), PSET_STATE_UNCHANGED);
  }
  EXPECT_EQ(client.advise(now + 1100ms, *members[0], {"a", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
}

TEST_F(ClientTest, OneChangeCanAdmitAProcessAndPutItOut) {
  members.push_back(Client::open({}));
  const CallId join = start(JoinCall{}, 16);
  client.learn(entry({.attached = {{sent<Submit>().at(0).request.id, ProcessId(17)}},
                      .departed = {{{{17, 1}}, Cause::kDrained}}}));
  EXPECT_EQ(status(join), PSET_OK);
  EXPECT_EQ(status(start(RebuildCall{"a"}, 16)), PSET_EVICTED);
}

TEST_F(ClientTest, AnObserverDoesNotAttachToAJobWhoseDaemonHasGone) {
  client.disconnected(now, "gone");
  members.push_back(Client::open({.role = PSET_ROLE_OBSERVER}));
  const CallId join = start(JoinCall{}, 16);
  EXPECT_EQ(status(join), PSET_PENDING);
  reconnect();
  EXPECT_EQ(status(join), PSET_OK);
}

TEST_F(ClientTest, ASleepIsNoPartOfTheWaitForADaemon) {
  const CallId call = start(RebuildCall{"a"});
  client.disconnected(now, "gone");
  now += 4s + 1min;
  client.note_sleep(now, 1min);
  EXPECT_EQ(client.give_up_time(call), now + 6s);
}

class ClientOutOfTouch : public ClientTest {
 protected:
  ClientOutOfTouch() {
    for (size_t member = 0; member < 16; ++member) {
      EXPECT_EQ(status(start(WaitCall{}, member)), PSET_OK);
      EXPECT_EQ(client.advise(now, *members[member], {"a", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
    }
  }

  void rebuild_all() {
    for (size_t member = 0; member < 16; ++member) start(RebuildCall{"a"}, member);
  }
};

TEST_F(ClientOutOfTouch, SixteenRebuildsAskOnceForANewVersion) {
  rebuild_all();
  const std::vector<ToDesk> messages = client.flush(now);
  ASSERT_EQ(messages.size(), 1U);
  EXPECT_EQ(std::get<Renew>(messages[0]).set.version, Version(1));
  reconnect();
  EXPECT_EQ(sent<Renew>().size(), 1U);
  client.learn(entry(version(2)));
  EXPECT_EQ(sent<Arrival>().at(0).set.version, Version(2));
}

TEST_F(ClientOutOfTouch, AVersionThatCameMeanwhileIsNewEnough) {
  client.learn(entry(version(2)));
  rebuild_all();
  const std::vector<ToDesk> messages = client.flush(now);
  ASSERT_EQ(messages.size(), 1U);
  EXPECT_EQ(std::get<Arrival>(messages[0]).set.version, Version(2));
}

}  // namespace
}  // namespace pset
