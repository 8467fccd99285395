// A desk on node 0 of three real nodes, in simulated time.
#pragma once

#include <gmock/gmock.h>

#include "desk/desk.hpp"
#include "support/small_job.hpp"

namespace pset {

using namespace std::chrono_literals;

constexpr ConnectionId kFirst(1);
constexpr ConnectionId kSecond(2);

class DeskTest : public testing::Test {
 protected:
  // Processes 1 and 2, the members of a, are on a connection each.
  explicit DeskTest(const Settings& settings = {.fanout = 2}) : job(3, settings) {
    for (const ConnectionId connection : {kFirst, kSecond}) say(connection, Hello{});
    run(500ms);
    for (const ConnectionId connection : {kFirst, kSecond}) {
      say(connection, attach(connection.value - 1));
    }
    run(500ms);
  }

  static Submit attach(uint32_t rank) {
    return {{.id = RequestId(100 + rank), .action = Attach{.label = {0, rank}}}};
  }
  static Submit create(Index base = {}, bool exposed = false) {
    const Edit edit{.set = {"x"}, .members = {{1, 1}}};
    return {{.id = RequestId(7), .base = base, .action = Publish{{edit}}}, 1, exposed};
  }

  void say(ConnectionId from, ToDesk message) {
    desk->receive(job.now(), from, std::move(message));
  }

  void run(Duration span, Duration step = 2ms) {
    for (const Time end = job.now() + span; job.now() < end;) {
      for (const ConnectionId connection : beating) desk->pulse(connection);
      std::erase_if(job.mail(), lost);
      job.turn(step, [&](Node& node, Time now) {
        desk->before_flush(now);
        Effects effects = node.flush(now);
        for (DeskReply& reply : desk->after_flush(now, effects).replies) {
          replies.push_back(std::move(reply));
        }
        return effects;
      });
    }
  }

  void cut_off() {
    lost = [](const SmallJob::Letter& letter) {
      return letter.from == Address(1) || letter.send.to == Address(1);
    };
  }
  void heal() {
    lost = [](const SmallJob::Letter&) { return false; };
  }

  template <class Message>
  std::vector<Message> heard(ConnectionId to = kFirst) const {
    std::vector<Message> messages;
    for (const DeskReply& reply : replies) {
      const auto* message = std::get_if<Message>(&reply.message);
      if (message && reply.to == to) messages.push_back(*message);
    }
    return messages;
  }
  const Directory& directory() { return job.node(0).directory(); }
  bool is_live(uint32_t id) {
    return directory().process(ProcessId(id)).value_or(ProcessRecord()).live;
  }

  SmallJob job;
  std::optional<Desk> desk{std::in_place, job.node(0)};
  std::set<ConnectionId> beating{kFirst, kSecond};
  std::function<bool(const SmallJob::Letter&)> lost = [](const SmallJob::Letter&) { return false; };
  DeskReplies replies;
};

}  // namespace pset
