// Each call of the client after each way in which any other can give up, against a real planner.
// If the second says OK, its own effect must hold, whatever becomes of the first.
#include "client/client.hpp"
#include "job.hpp"

namespace pset::test {
namespace {

enum Kind {
  kRejoin,
  kLeave,
  kEnd,
  kLatest,
  kWait,
  kMeet,
  kRebuild,
  kRenew,
  kCommit,
  kPublish,
  kKinds
};
enum Fate { kUnsent, kBehindTheLog, kStraggles, kTookEffect, kAndAMeetingHeld, kFates };

class CallPairs : public testing::TestWithParam<std::tuple<int, int, int>> {
 protected:
  CallPairs() {
    client.connected();
    client.receive(job.now, Welcome{JobId(1), job.applied(), job.view().snapshot(), {"a"}, 5s});
    for (const AttachmentPointer& one : {me, peer}) finish(start(JoinCall{}, one));
    finish(start(RebuildCall{"a", 0}, me));
  }

  Call call(int kind, int64_t value) const {
    const std::array<Call, kKinds> calls{JoinCall{},
                                         LeaveCall{},
                                         EndCall{{3}},
                                         LatestCall{},
                                         WaitCall{},
                                         MeetCall{at("a", 1), value},
                                         RebuildCall{"a", value},
                                         RebuildCall{"a", value, Version(1)},
                                         CommitCall{{at("a", 1), 10}},
                                         publish};
    return calls.at(kind);
  }

  CallId start(Call made, const AttachmentPointer& caller, Duration timeout = 1s) {
    return client.start(job.now, caller, std::move(made), job.now + timeout);
  }

  void serve(const std::vector<ToDesk>& messages) {
    for (const ToDesk& message : messages) {
      if (const auto* submit = std::get_if<Submit>(&message)) job.planner->submit(submit->request);
      if (const auto* renew = std::get_if<Renew>(&message)) job.send(*renew);
      if (const auto* came = std::get_if<Arrival>(&message)) job.planner->arrive(*came, job.now);
      job.settle();
      if (const auto* ask = std::get_if<AskLatest>(&message))
        client.receive(job.now, LatestAnswer{ask->ask, job.applied()});
      greatest_value = std::max(greatest_value, job.directory.kept_value("a"));
    }
    for (Index next = client.session().replica.index().next(); next <= job.applied();
         next = next.next())
      client.learn({next, job.log[next.value - 1]});
    client.observe(job.applied(), job.now);
  }

  // The peer is always at a meeting.
  void turn() {
    if (peers_call && client.poll(job.now, *peers_call)) peers_call.reset();
    if (!peers_call) peers_call = start(RebuildCall{"a", 100}, peer, 1h);
    job.pass(50ms);
    serve(client.flush(job.now));
  }

  Answer finish(CallId id) {
    for (int turns = 0; turns < 30; ++turns) {
      if (std::optional<Answer> answer = client.poll(job.now, id)) return *answer;
      turn();
    }
    ADD_FAILURE() << "a call outlasts its timeout";
    return {PSET_PENDING};
  }

  Job job{R"(set = [{name = "a", ranks = "0-1"}])"};
  Client client{1};
  const AttachmentPointer me = Client::open({.label = {0, 0}});
  const AttachmentPointer peer = Client::open({.label = {0, 1}});
  const PublishCall publish{std::make_shared<Submission>(Publish{{create("b", {})}})};
  std::optional<CallId> peers_call;
  int64_t greatest_value = 0;
};

TEST_P(CallPairs, OkMeansThatTheSecondCallsEffectHolds) {
  const auto [first, fate, second] = GetParam();
  if (fate == kBehindTheLog) {
    job.publish({create("c", {})});
    client.observe(job.applied(), job.now);
  }
  const CallId unfinished = start(call(first, 5), me);
  std::vector<ToDesk> stragglers;
  if (fate != kUnsent) stragglers = client.flush(job.now);
  client.cancel(unfinished);
  const bool meets_first = first >= kMeet && first <= kRenew;
  // Only requests can be overtaken.
  if (fate != kStraggles || meets_first) serve(std::exchange(stragglers, {}));
  if (fate == kAndAMeetingHeld) finish(start(RebuildCall{"a", 5}, me));

  const ProcessId used = fate == kAndAMeetingHeld ? me->id : ProcessId(1);
  const Epoch epoch = job.view().epoch();
  greatest_value = job.directory.kept_value("a");
  const Answer answer = finish(start(call(second, 70), me));
  serve(stragglers);
  turn();

  const bool may_fail = first <= kEnd || second == kWait ||
                        (first == kRenew && (second == kMeet || second == kCommit)) ||
                        (meets_first && (second == kPublish || second == kLatest));
  if (may_fail && answer.status != PSET_OK) return;
  ASSERT_EQ(answer.status, PSET_OK) << answer.message;
  switch (second) {
    case kRejoin:
      EXPECT_TRUE(me->id != used && job.directory.processes().is_live(me->id));
      EXPECT_EQ(job.directory.live_count(), 2U);
      break;
    case kLeave:
      EXPECT_EQ(job.directory.live_count(), 1U);
      break;
    case kEnd:
      EXPECT_TRUE(job.directory.ended());
      break;
    case kLatest:
      EXPECT_GE(answer.view->epoch(), epoch);
      break;
    case kWait:
      EXPECT_GT(answer.view->epoch(), Epoch(1));
      break;
    case kCommit:
      EXPECT_GE(greatest_value, 10);
      break;
    case kPublish:
      EXPECT_EQ(answer.view->last_version("b"), Version(1));
      break;
    default:
      EXPECT_EQ(job.met.back().set, answer.set->id);
      EXPECT_EQ(job.met.back().meeting, answer.meeting);
      const bool stands =
          (first == kMeet || first == kRebuild) && second != kRenew && fate != kAndAMeetingHeld;
      EXPECT_EQ(answer.value, stands ? 5 : 70);
  }
}

INSTANTIATE_TEST_SUITE_P(All, CallPairs,
                         testing::Combine(testing::Range<int>(0, kKinds),
                                          testing::Range<int>(0, kFates),
                                          testing::Range<int>(0, kKinds)));

}  // namespace
}  // namespace pset::test
