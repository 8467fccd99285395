// The client against a scripted desk, for orders of events that real daemons rarely produce.
#include "client/client.hpp"

#include <gmock/gmock.h>

namespace pset {
namespace {

using namespace std::chrono_literals;

class ClientTest : public testing::Test {
 protected:
  // Sixteen attachments, processes 1 to 16, are the members of a@1.
  ClientTest() {
    client.connected();
    client.receive(now, Welcome{JobId(1), last, View().snapshot(), {}, 5s});
    std::vector<CallId> joins;
    for (int count = 0; count < 16; ++count) {
      members.push_back(Client::open({}));
      joins.push_back(client.start(now, members.back(), JoinCall{}, kNever));
    }
    Change change = version(1);
    for (const Submit& submit : sent<Submit>()) {
      change.attached.push_back({submit.request.id, ProcessId(change.attached.size() + 1)});
    }
    client.learn(entry(change));
    for (const CallId join : joins) EXPECT_EQ(status(join), PSET_OK);
    std::ignore = client.flush(now);
  }

  static Change version(uint64_t number) {
    return {.sets = {{.set = {"a", Version(number)},
                      .whole = true,
                      .splices = {{0, 0, {{1, 16}}}},
                      .epoch = Epoch(number)}}};
  }
  News entry(const Change& change) { return {last = last.next(), encode(Batch{{change}})}; }

  template <class Message>
  std::vector<Message> sent() {
    std::vector<Message> messages;
    for (const ToDesk& message : client.flush(now)) {
      if (const auto* held = std::get_if<Message>(&message)) messages.push_back(*held);
    }
    return messages;
  }

  void reconnect() {
    client.disconnected(now, "gone");
    client.connected();
    client.receive(now, Welcome{JobId(1), last, "", {}, 5s});
  }

  CallId start(Call call, size_t member = 0) {
    return client.start(now, members[member], std::move(call), kNever);
  }
  Answer answer(CallId id) { return client.poll(now, id).value_or(Answer{PSET_PENDING}); }
  pset_status status(CallId id) { return answer(id).status; }

  Time now{1h};
  Index last{1};
  Client client{1};
  std::vector<AttachmentPointer> members;
};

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

class ClientInDoubt : public ClientTest {
 protected:
  // The call's request leaves the node, and then the call gives up.
  RequestId leave_in_doubt(Call call) {
    const CallId id = start(std::move(call));
    const Submit submit = sent<Submit>().at(0);
    client.receive(now, Refused{submit.request.id, submit.attempt, true});
    EXPECT_EQ(status(id), PSET_UNKNOWN);
    return submit.request.id;
  }

  void evict() {
    Change eviction = version(2);
    eviction.sets[0].splices = {{0, 0, {{2, 15}}}};
    eviction.departed = {{{{1, 1}}, Cause::kFrozen}};
    client.learn(entry(eviction));
  }

  void rejoin() {
    const CallId call = start(JoinCall{});
    client.learn(entry({.attached = {{sent<Submit>().at(0).request.id, ProcessId(17)}}}));
    EXPECT_EQ(status(call), PSET_OK);
  }

  static CommitCall commit(int64_t value) { return {{{"a", Version(1)}, value}}; }
  const MeetCall meet{{"a", Version(1)}};
};

TEST_F(ClientInDoubt, ACommitLearnsItsFateWhateverWasCommittedSince) {
  const RequestId fifth = leave_in_doubt(commit(5));
  const RequestId sixth = leave_in_doubt(commit(6));
  client.learn(entry({.outcomes = {{fifth}}}));
  client.learn(entry(version(2)));
  EXPECT_EQ(status(start(commit(5))), PSET_OK);
  start(commit(6));
  EXPECT_EQ(sent<Submit>().at(0).request.id, sixth);
  start(commit(5));
  EXPECT_NE(sent<Submit>().at(0).request.id, fifth);
}

TEST_F(ClientInDoubt, NoneOfVeryManyCommitsLosesItsFate) {
  constexpr int64_t kMany = 5000;
  const RequestId unsettled = leave_in_doubt(commit(-1));
  for (int64_t value = 0; value < kMany; ++value) {
    const RequestId request = leave_in_doubt(commit(value));
    client.learn(entry({.outcomes = {{request, value % 7 == 0 ? PSET_CONFLICT : PSET_OK}}}));
  }
  EXPECT_LT(members[0]->retries.size(), 100U);
  EXPECT_EQ(leave_in_doubt(commit(-1)), unsettled);
  client.learn(entry(version(2)));
  for (int64_t value = 0; value < kMany; ++value) {
    client.cancel(start(commit(value)));
    const CallId repeat = start(commit(value));
    for (const Submit& submit : sent<Submit>()) {
      client.learn(entry({.outcomes = {{submit.request.id, PSET_SUPERSEDED}}}));
    }
    ASSERT_EQ(status(repeat), value % 7 == 0 ? PSET_SUPERSEDED : PSET_OK) << value;
  }
  EXPECT_EQ(status(start(commit(1))), PSET_PENDING);  // it has been told, so this is a new one
}

TEST_F(ClientInDoubt, CommitsThatCanNoLongerTakeEffectAreLetGo) {
  client.learn(entry(version(2)));
  for (int64_t value = 0; value < 1000; ++value) leave_in_doubt(commit(value));
  EXPECT_LT(members[0]->retries.size(), 100U);
}

TEST_F(ClientInDoubt, AnEndWithAnotherStatusIsAnotherRequest) {
  const RequestId first = leave_in_doubt(EndCall{{0}});
  const CallId second = start(EndCall{{3}});
  const Submit submit = sent<Submit>().at(0);
  EXPECT_EQ(std::get<End>(submit.request.action).status, 3);
  client.learn(entry({.outcomes = {{first}, {submit.request.id, PSET_ENDED}}, .end = End{0}}));
  const Answer lost = answer(second);
  EXPECT_EQ(lost.status, PSET_ENDED);
  EXPECT_EQ(lost.value, 0);
  for (int repeat = 0; repeat < 2; ++repeat) EXPECT_EQ(status(start(EndCall{{0}})), PSET_OK);
  EXPECT_EQ(status(start(EndCall{{3}})), PSET_ENDED);
}

TEST_F(ClientInDoubt, AChangeBelongsToTheIdThatFirstPublishedIt) {
  const PublishCall exposed{std::make_shared<Submission>(Publish{})};
  const PublishCall unsent{std::make_shared<Submission>(Publish{})};
  const RequestId request = leave_in_doubt(exposed);
  client.cancel(start(unsent));
  evict();
  rejoin();
  const CallId repeat = start(exposed);
  EXPECT_EQ(sent<Submit>().at(0).request.author, ProcessId(1));
  client.learn(entry({.outcomes = {{request, PSET_EVICTED}}}));
  EXPECT_EQ(status(repeat), PSET_EVICTED);
  EXPECT_EQ(status(start(exposed)), PSET_EVICTED);
  EXPECT_EQ(status(start(unsent)), PSET_EVICTED);
  EXPECT_TRUE(sent<Submit>().empty());
}

TEST_F(ClientInDoubt, ADetachmentHidesNothingThatWasSent) {
  const CallId done = start(commit(1));
  client.learn(entry({.outcomes = {{sent<Submit>().at(0).request.id}}}));
  const CallId open = start(commit(2));
  std::ignore = client.flush(now);
  const CallId unsent = start(commit(3));
  client.close(members[0]);
  EXPECT_EQ(status(done), PSET_OK);
  EXPECT_EQ(status(open), PSET_UNKNOWN);
  EXPECT_EQ(status(unsent), PSET_BAD_ARGUMENT);
  EXPECT_TRUE(sent<Submit>().empty());
}

TEST_F(ClientInDoubt, ARejoinThatIsPolledWithNoTimeoutGoesOnBetweenItsCalls) {
  evict();
  const auto poll = [&] { return status(client.start(now, members[0], JoinCall{}, now)); };
  EXPECT_EQ(poll(), PSET_TIMED_OUT);
  const std::vector<Submit> submits = sent<Submit>();
  ASSERT_EQ(submits.size(), 1U);
  EXPECT_EQ(poll(), PSET_TIMED_OUT);
  EXPECT_TRUE(client.flush(now).empty());
  client.learn(entry({.attached = {{submits[0].request.id, ProcessId(17)}}}));
  EXPECT_EQ(poll(), PSET_OK);
  EXPECT_EQ(members[0]->id, ProcessId(17));
}

TEST_F(ClientInDoubt, ARebuildDoesNotGoOnUnderTheNextId) {
  const CallId call = start(RebuildCall{"a", 7});
  evict();
  rejoin();
  Change enlistment = version(3);
  enlistment.sets[0].splices = {{0, 0, {{2, 16}}}};
  client.learn(entry(enlistment));
  std::ignore = client.flush(now);
  now += Gatherings::kLinger;
  EXPECT_TRUE(sent<Arrival>().empty());
  EXPECT_EQ(status(call), PSET_EVICTED);
}

TEST_F(ClientInDoubt, AnOpenCallCollectsItsMeetingAfterARejoin) {
  const CallId call = start(meet);
  client.learn(entry({.met = {{meet.set, 1, 3}}}));
  evict();
  rejoin();
  EXPECT_EQ(answer(call).value, 3);
  EXPECT_EQ(answer(start(WaitCall{})).view.get(), client.session().replica.current().get());
}

TEST_F(ClientInDoubt, ARejoinGivesUpAnOutcomeThatNoCallAwaitsButDoesNotDenyIt) {
  client.cancel(start(meet));
  client.learn(entry({.met = {{meet.set, 1, 3}}}));
  evict();
  rejoin();
  EXPECT_EQ(status(start(meet)), PSET_EVICTED);
  EXPECT_EQ(status(start(RebuildCall{"a"})), PSET_PENDING);
}

TEST_F(ClientInDoubt, AFarewellWaitsForTheEntriesBeforeIt) {
  const CallId call = start(meet);
  const News missed = entry({.met = {{meet.set, 1, 3}}});
  client.receive(now, Farewell{PSET_EVICTED, "retired", 0, last});
  EXPECT_EQ(status(call), PSET_PENDING);
  EXPECT_EQ(sent<Fetch>().at(0).first, missed.index);
  client.receive(now, Missed{{missed}});
  EXPECT_EQ(answer(call).value, 3);
  EXPECT_EQ(status(start(meet)), PSET_EVICTED);
}

TEST_F(ClientInDoubt, AMeetingWhoseOutcomeCanNoLongerBeFetchedIsUnknown) {
  const CallId call = start(meet);
  client.receive(now, Farewell{PSET_ENDED, "over", 7, last.next()});
  client.disconnected(now, "gone");
  EXPECT_EQ(status(call), PSET_UNKNOWN);
  const Answer next = answer(start(meet));
  EXPECT_EQ(next.status, PSET_ENDED);
  EXPECT_EQ(next.value, 7);
}

TEST_F(ClientInDoubt, ARequestWhoseAuthorTheLogHasPutOutIsNoLongerInDoubtOnARetiredNode) {
  leave_in_doubt(commit(5));
  evict();
  client.receive(now, Farewell{PSET_EVICTED, "retired", 0, last});
  EXPECT_EQ(status(start(commit(5))), PSET_EVICTED);
}

TEST_F(ClientInDoubt, AFateThatIsOutOfReachIsUnknownOnceAndThenGivesTheReason) {
  leave_in_doubt(commit(5));
  client.receive(now, Farewell{PSET_EVICTED, "retired", 0, last.next()});
  client.disconnected(now, "gone");
  EXPECT_EQ(status(start(commit(5))), PSET_UNKNOWN);
  const Answer repeat = answer(start(commit(5)));
  EXPECT_EQ(repeat.status, PSET_EVICTED);
  EXPECT_THAT(repeat.message, testing::HasSubstr("whether its request took effect"));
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
