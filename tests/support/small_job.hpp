// Real nodes on a perfect network and perfect disks, with a job begun. Their kernels answer every
// probe, so a node whose mail is lost counts as starved, and not as dead.
#pragma once

#include <deque>

#include "node/node.hpp"

namespace pset {

inline Layout small_layout() {
  return {.sets = {{.name = "a", .ranks = {{0, 2}}},
                   {.name = "b", .ranks = {{1, 2}}, .repair = PSET_REPAIR_SHRINK},
                   {.name = "c", .parents = {"a", "b"}}},
          .startup_limit = std::chrono::seconds(5)};
}

class SmallJob {
 public:
  struct Letter {
    Address from;
    Send send;
  };
  // Stands in for Node::flush() on node 0.
  using Flush = std::function<Effects(Node&, Time)>;

  explicit SmallJob(uint32_t size, const Settings& settings = {.fanout = 2}) {
    std::vector<Host> hosts(size);
    for (uint32_t seat = 0; seat < size; ++seat) hosts[seat].address = Address(seat + 1);
    for (const Host& host : hosts) {
      members_.emplace_back(NodeConfig{host, hosts, Incarnation(host.address.value)}, now_);
    }
    PSET_ASSERT(node(0).init(now_, {JobId(1), settings}, small_layout(), std::chrono::seconds(1)));
  }

  [[nodiscard]] Time now() const { return now_; }
  Node& node(size_t seat) { return members_.at(seat).node; }
  [[nodiscard]] bool has_stopped(size_t seat) const { return members_.at(seat).stopped; }
  // Sent in the last turn, and delivered in the next.
  std::vector<Letter>& mail() { return mail_; }

  void turn(Duration pause, const Flush& flush = &Node::flush) {
    now_ += pause;
    for (const auto& [from, send] : std::exchange(mail_, {})) {
      const uint64_t seat = send.to.value - 1;
      if (seat < members_.size() && !members_[seat].stopped)
        node(seat).receive(now_, from, send.message);
    }
    for (uint64_t seat = 0; seat < members_.size(); ++seat) {
      if (members_[seat].stopped) continue;
      Effects effects = seat == 0 ? flush(node(0), now_) : node(seat).flush(now_);
      for (Send& send : effects.sends) mail_.push_back({Address(seat + 1), std::move(send)});
      for (const Address peer : effects.probes) node(seat).probed(now_, peer, Probed::kListening);
      members_[seat].stopped = effects.stop.has_value();
      if (effects.write) members_[seat].store(now_, *effects.write);
    }
  }

 private:
  struct Member : LogReader {
    Member(NodeConfig config, Time now) : node(std::move(config), {}, *this, now) {}

    Result<EntryPointer> read(Index index) override { return entries.at(index.value - 1); }
    void store(Time now, const Write& write) {
      PSET_ASSERT(write.first.value - 1 <= entries.size());
      entries.resize(write.first.value - 1);
      entries.insert(entries.end(), write.entries.begin(), write.entries.end());
      node.write_finished(now);
    }

    std::vector<EntryPointer> entries;
    Node node;
    bool stopped = false;
  };

  Time now_{std::chrono::hours(1)};
  std::deque<Member> members_;
  std::vector<Letter> mail_;
};

}  // namespace pset
