// What the client says of requests whose outcome it does not know yet.
#include "scripted_desk.hpp"

namespace pset {
namespace {

TEST_F(ClientInDoubt, AnAttachTakesItsFirstDaemonsIdAndKeepsItUnderTheNext) {
  Client alone(2);
  std::ignore = alone.start(now, Client::open({.label = {0, 7}}), JoinCall{}, kNever);
  for (const RequestId offered : {RequestId(507), RequestId(907)}) {
    alone.connected();
    EXPECT_EQ(std::get<Hello>(alone.flush(now).at(0)).rank, 7);
    alone.receive(now, Welcome{.job = JobId(1), .snapshot = View().snapshot(), .attach = offered});
    EXPECT_EQ(std::get<Submit>(alone.flush(now).at(0)).request.id, RequestId(507));
    alone.disconnected(now, "gone");
  }
}

TEST_F(ClientInDoubt, ACommitLearnsItsFateWhateverWasCommittedSince) {
  const RequestId fifth = leave_in_doubt(commit(5));
  const RequestId sixth = leave_in_doubt(commit(6));
  client.learn(entry({.outcomes = {{fifth}}}));
  client.learn(entry(version(2)));
  EXPECT_EQ(status_at_desk(start(commit(5))), PSET_OK);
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
    ASSERT_EQ(status_at_desk(repeat), value % 7 == 0 ? PSET_SUPERSEDED : PSET_OK) << value;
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

TEST_F(ClientInDoubt, AnEndThatComesSecondSucceedsIfItHasTheSameStatus) {
  const CallId second = start(EndCall{{0}});
  const RequestId request = sent<Submit>().at(0).request.id;
  client.learn(entry({.outcomes = {{request, PSET_ENDED}}, .end = End{0}}));
  EXPECT_EQ(status(second), PSET_OK);
  EXPECT_EQ(status(start(EndCall{{0}})), PSET_OK);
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
  EXPECT_EQ(status(start(meet)), PSET_UNKNOWN);
  const Answer next = answer(start(RebuildCall{"a"}));
  EXPECT_EQ(next.status, PSET_ENDED);
  EXPECT_EQ(next.value, 7);
}

TEST_F(ClientInDoubt, ARequestWhoseAuthorTheLogHasPutOutIsNoLongerInDoubtOnARetiredNode) {
  leave_in_doubt(commit(5));
  evict();
  client.receive(now, Farewell{PSET_EVICTED, "retired", 0, last});
  EXPECT_EQ(status(start(commit(5))), PSET_EVICTED);
}

TEST_F(ClientInDoubt, AFateThatIsOutOfReachStaysUnknown) {
  leave_in_doubt(commit(5));
  client.receive(now, Farewell{PSET_EVICTED, "retired", 0, last.next()});
  client.disconnected(now, "gone");
  EXPECT_EQ(status(start(commit(5))), PSET_UNKNOWN);
  const Answer repeat = answer(start(commit(5)));
  EXPECT_EQ(repeat.status, PSET_UNKNOWN);
  EXPECT_EQ(status(start(LatestCall{})), PSET_EVICTED);
  EXPECT_THAT(repeat.message, testing::HasSubstr("whether its request took effect"));
}

}  // namespace
}  // namespace pset
