// Calls that follow one which gave up. OK must mean that the later call's own effect holds.
#include "scripted_desk.hpp"

namespace pset {
namespace {

class Sequel : public ClientInDoubt {
 protected:
  Sequel() { EXPECT_EQ(status(start(WaitCall{})), PSET_OK); }

  pset_status try_once(Call call) {
    return status(client.start(now, members[0], std::move(call), now));
  }
  void lose_touch() {
    EXPECT_EQ(client.advise(now, *members[0], meet.set), PSET_STATE_OUT_OF_TOUCH);
  }
  // The client knows that this entry exists, and lacks it.
  News miss(const Change& change) {
    News missed = entry(change);
    client.observe(last, now);
    return missed;
  }
  std::vector<Arrival> arrivals() {
    std::vector<Arrival> first = sent<Arrival>();
    now += Gatherings::kLinger;
    return first.empty() ? sent<Arrival>() : first;
  }
  void commit_untold(int64_t value) {
    client.learn(
        entry({.outcomes = {{leave_in_doubt(commit(value))}}, .kept = commit(value).keep}));
  }
  Change meeting(int64_t value, uint64_t number = 1) {
    return {.met = {{meet.set, number, value}}};
  }
  // Its call gives up once the request has left.
  Change send_rejoin() {
    const CallId call = start(JoinCall{});
    const RequestId request = sent<Submit>().at(0).request.id;
    client.cancel(call);
    return {.attached = {{request, ProcessId(17)}}};
  }
  void expect_leave_after(const Change& admission) {
    const CallId leave = start(LeaveCall{});
    EXPECT_EQ(status(leave), PSET_PENDING);
    std::ignore = client.flush(now);
    client.learn(entry(admission));
    EXPECT_EQ(status(leave), PSET_PENDING);
    const Request request = sent<Submit>().at(0).request;
    EXPECT_TRUE(std::holds_alternative<Leave>(request.action));
    EXPECT_EQ(request.author, ProcessId(17));
    client.learn(entry({.departed = {{{{17, 1}}, Cause::kLeft}}, .outcomes = {{request.id}}}));
    EXPECT_EQ(status(leave), PSET_OK);
  }
  void expect_new_rejoin() {
    EXPECT_EQ(status(start(JoinCall{})), PSET_PENDING);
    EXPECT_EQ(std::get<Attach>(sent<Submit>().at(0).request.action).previous, ProcessId(17));
  }
};

TEST_F(Sequel, ARebuildOutOfTouchDoesNotTakeACheckpointsMeetingForItsOwn) {
  EXPECT_EQ(try_once(meet), PSET_TIMED_OUT);
  lose_touch();
  const CallId rebuild = start(RebuildCall{"a", 7});
  client.learn(entry(meeting(3)));
  ASSERT_EQ(status(rebuild), PSET_PENDING);
  EXPECT_EQ(sent<Renew>().size(), 1U);
  client.learn(entry(version(2)));
  const Arrival arrival = arrivals().at(0);
  EXPECT_EQ(arrival.set.version, Version(2));
  EXPECT_EQ(arrival.value, 7);
}

TEST_F(Sequel, NoMeetingSinceTheOutageSparesARebuildItsNewVersion) {
  lose_touch();
  const CallId call = start(meet);
  client.learn(entry(meeting(3)));
  EXPECT_EQ(status(call), PSET_OK);
  start(RebuildCall{"a"});
  EXPECT_EQ(sent<Renew>().size(), 1U);
}

// A program may check its component's set, and then rebuild on the union, whose members work on.
TEST_F(Sequel, ARebuildAsksForANewVersionWhicheverSetWasCheckedOutOfTouch) {
  Change component = version(1);
  component.sets[0].set.name = "b";
  component.sets[0].epoch = Epoch(2);
  client.learn(entry(component));
  EXPECT_EQ(status(start(WaitCall{})), PSET_OK);
  EXPECT_EQ(client.advise(now, *members[0], {"b", Version(1)}), PSET_STATE_OUT_OF_TOUCH);
  start(RebuildCall{"a"});
  EXPECT_EQ(sent<Renew>().size(), 1U);
}

TEST_F(Sequel, ARebuildOutOfTouchSkipsAMeetingOfAVersionThatIsGone) {
  EXPECT_EQ(try_once(meet), PSET_TIMED_OUT);
  lose_touch();
  client.learn(entry(meeting(3)));
  client.learn(entry(version(2)));
  EXPECT_EQ(status(start(RebuildCall{"a"})), PSET_PENDING);
  EXPECT_EQ(arrivals().at(0).set.version, Version(2));
}

TEST_F(Sequel, AMeetThatTimesOutBehindTheLogArrivesWithItsFirstValue) {
  const News missed = miss({});
  EXPECT_EQ(try_once(MeetCall{meet.set, 5}), PSET_TIMED_OUT);
  EXPECT_EQ(try_once(MeetCall{meet.set, 2}), PSET_TIMED_OUT);
  client.learn(missed);
  EXPECT_EQ(arrivals().at(0).value, 5);
}

TEST_F(Sequel, ARebuildThatIsCancelledBehindTheLogArrivesAtTheNewestVersion) {
  const News missed = miss(version(2));
  client.cancel(start(RebuildCall{"a", 5}));
  EXPECT_EQ(try_once(OfferCall{"a"}), PSET_CONFLICT);
  client.learn(missed);
  start(RebuildCall{"a", 70});
  const Arrival arrival = arrivals().at(0);
  EXPECT_EQ(arrival.set.version, Version(2));
  EXPECT_EQ(arrival.value, 5);
}

TEST_F(Sequel, ACallThatTimedOutDoesNotArriveAtTheMeetingAfterItsOwn) {
  EXPECT_EQ(try_once(RebuildCall{"a", 5}), PSET_TIMED_OUT);
  const News held = miss(meeting(5));
  const News later = miss({});
  EXPECT_EQ(try_once(RebuildCall{"a", 5}), PSET_TIMED_OUT);
  client.learn(held);
  EXPECT_EQ(try_once(RebuildCall{"a", 5}), PSET_OK);
  client.learn(later);
  EXPECT_TRUE(arrivals().empty());
}

TEST_F(Sequel, ARepeatedCommitIsMadeAfreshIfAMeetingHasLoweredTheValue) {
  commit_untold(10);
  client.learn(entry(meeting(5)));
  const CallId repeat = start(commit(10));
  ASSERT_EQ(status(repeat), PSET_PENDING);
  const Request request = sent<Submit>().at(0).request;
  EXPECT_EQ(std::get<Keep>(request.action).value, 10);
  client.learn(entry({.outcomes = {{request.id}}, .kept = commit(10).keep}));
  EXPECT_EQ(status(repeat), PSET_OK);
}

TEST_F(Sequel, ARepeatedCommitThatTookEffectIsNeitherRefusedNorSaidToHold) {
  commit_untold(10);
  client.learn(entry(meeting(5)));
  client.learn(entry(version(2)));
  const CallId cut_off = start(commit(10));
  const Submit submit = sent<Submit>().at(0);
  client.receive(now, Refused{submit.request.id, submit.attempt});
  EXPECT_EQ(status(cut_off), PSET_UNKNOWN);
  EXPECT_EQ(status_at_desk(start(commit(10))), PSET_UNDERCUT);
  EXPECT_EQ(status_at_desk(start(commit(10))), PSET_SUPERSEDED);  // this is a new one
}

TEST_F(Sequel, ARepeatedCommitDoesNotLowerAGreaterValue) {
  commit_untold(10);
  client.learn(entry(meeting(20)));
  EXPECT_EQ(status_at_desk(start(commit(10)), PSET_CONFLICT), PSET_OK);
}

TEST_F(Sequel, ARepeatedCommitWaitsForMeetingsThatItsNodeHasNotHeardOf) {
  commit_untold(10);
  const News unheard = entry(meeting(5));
  const CallId cut_off = start(commit(10));
  client.receive(now, LatestAnswer{sent<AskLatest>().at(0).ask});
  EXPECT_EQ(status(cut_off), PSET_UNKNOWN);
  const CallId repeat = start(commit(10));
  ASSERT_EQ(status_at_desk(repeat), PSET_PENDING);
  client.learn(unheard);
  EXPECT_EQ(sent<Submit>().size(), 1U);
}

TEST_F(Sequel, ARepeatedCommitIsNotToldOfAFormerIdsEviction) {
  leave_in_doubt(commit(10));
  evict();
  rejoin();
  const CallId repeat = start(commit(10));
  ASSERT_EQ(status_at_desk(repeat, PSET_EVICTED), PSET_PENDING);
  EXPECT_EQ(status_at_desk(repeat), PSET_SUPERSEDED);
}

TEST_F(Sequel, ACommitThatWasMadeAfreshCanBeUndercutToo) {
  commit_untold(10);
  client.learn(entry(meeting(5)));
  const News again = entry({.outcomes = {{leave_in_doubt(commit(10))}}, .kept = commit(10).keep});
  const News lowered = entry(meeting(5, 2));
  const CallId repeat = start(commit(10));
  client.learn(again);
  client.learn(lowered);
  ASSERT_EQ(status(repeat), PSET_PENDING);
  EXPECT_EQ(status_at_desk(repeat, PSET_OK), PSET_OK);
}

TEST_F(Sequel, AnotherThreadsUnsentCommitDoesNotOutliveARejoin) {
  const CallId first = start(commit(10));
  const Submit submit = sent<Submit>().at(0);
  client.receive(now, Refused{submit.request.id, submit.attempt});
  evict();
  rejoin();
  EXPECT_EQ(status_at_desk(start(commit(10))), PSET_SUPERSEDED);
  EXPECT_EQ(status(first), PSET_NO_QUORUM);
}

TEST_F(Sequel, ARepeatedEndTellsWhatItsCallerHasSeenSince) {
  leave_in_doubt(EndCall{});
  client.learn(entry(version(2)));
  EXPECT_EQ(try_once(WaitCall{}), PSET_OK);
  start(EndCall{});
  EXPECT_EQ(sent<Submit>().at(0).request.seen, Epoch(2));
}

TEST_F(Sequel, AnEndTakesNoLookupOfAnotherSetForTheNewView) {
  client.learn(entry(meeting(5)));
  client.learn(entry(version(2)));
  client.learn(entry({.sets = {{.set = {"b", Version(1)}, .whole = true, .epoch = Epoch(3)}}}));
  const auto seen_after = [&](const SetName& set) {
    EXPECT_EQ(try_once(LookupCall{set}), PSET_OK);
    start(EndCall{{.reason = set.name}});
    return sent<Submit>().at(0).request.seen;
  };
  EXPECT_EQ(seen_after({"b", Version(1)}), Epoch(1));
  EXPECT_EQ(seen_after({"a", Version(2)}), Epoch(3));
}

TEST_F(Sequel, ARepeatedEndIsNotToldOfAFormerIdsEviction) {
  leave_in_doubt(EndCall{});
  evict();
  rejoin();
  ASSERT_EQ(status_at_desk(start(EndCall{}), PSET_EVICTED), PSET_PENDING);
  EXPECT_EQ(sent<Submit>().at(0).request.author, ProcessId(17));
}

TEST_F(Sequel, ARejoinIsANewOneOnceTheProcessHasActedUnderItsNewId) {
  client.learn(entry(send_rejoin()));
  EXPECT_EQ(try_once(RebuildCall{"a"}), PSET_TIMED_OUT);
  expect_new_rejoin();
}

TEST_F(Sequel, ARejoinIsANewOneOnceTheProcessHasBeenShownItsNewRank) {
  client.learn(entry(send_rejoin()));
  Change enlistment = version(2);
  enlistment.sets[0].splices = {{0, 0, {{2, 16}}}};
  client.learn(entry(enlistment));
  EXPECT_EQ(try_once(WaitCall{}), PSET_OK);
  expect_new_rejoin();
}

TEST_F(Sequel, ALeaveOfOneWhoHasLeftOutlastsARejoinInDoubt) {
  client.learn(entry({.departed = {{{{1, 1}}, Cause::kLeft}}}));
  expect_leave_after(send_rejoin());
}

TEST_F(Sequel, ALeaveOfOneWhoWasEvictedOutlastsARejoinInDoubt) {
  evict();
  expect_leave_after(send_rejoin());
}

TEST_F(Sequel, AMembersLeaveOutlastsARejoinInDoubt) { expect_leave_after(send_rejoin()); }

TEST_F(Sequel, AMeetingStaysUnknownOnceAnotherJobHasTheDirectory) {
  const CallId call = start(meet);
  client.receive(now, Farewell{PSET_UNREACHABLE, "another job"});
  EXPECT_EQ(status(call), PSET_UNKNOWN);
  EXPECT_EQ(try_once(meet), PSET_UNKNOWN);
  EXPECT_EQ(try_once(RebuildCall{"a"}), PSET_UNREACHABLE);
}

}  // namespace
}  // namespace pset
