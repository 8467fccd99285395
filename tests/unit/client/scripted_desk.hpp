// The client against a scripted desk, for orders of events that real daemons rarely produce.
#pragma once

#include <gmock/gmock.h>

#include "client/client.hpp"

namespace pset {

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

  // The desk says that the client has all entries, and gives any request that outcome.
  pset_status status_at_desk(CallId id, pset_status outcome = PSET_SUPERSEDED) {
    for (const ToDesk& message : client.flush(now)) {
      if (const auto* ask = std::get_if<AskLatest>(&message))
        client.receive(now, LatestAnswer{ask->ask, last});
      if (const auto* submit = std::get_if<Submit>(&message))
        client.learn(entry({.outcomes = {{submit->request.id, outcome}}}));
    }
    return status(id);
  }

  static CommitCall commit(int64_t value) { return {{{"a", Version(1)}, value}}; }
  const MeetCall meet{{"a", Version(1)}};
};

}  // namespace pset
