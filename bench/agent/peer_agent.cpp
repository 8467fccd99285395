// The work on etcd or ZooKeeper.
#include <optional>
#include <thread>

#include "agent/agent.hpp"
#include "agent/grpc.hpp"
#include "agent/huddle.hpp"
#include "agent/require.hpp"
#include "agent/store.hpp"
#include "base/hash.hpp"

namespace pset::bench {
namespace {

// As compact as a change can be: it has room for a version, a rank and its new holder.
std::string notice(std::string_view topic, uint32_t number) {
  return fmt::format("{:_<8}{:024}", topic, number);
}

class PeerAgent final : public Agent {
 public:
  PeerAgent(const Setup& setup, const Part& part) : setup_(setup), part_(part) {
    if (part.role == Role::kNode && part.ranks < setup.ranks) huddle_.emplace(part.directory);
  }

  void prepare(const Step& step) override {
    if (part_.role == Role::kNode && !speaks_for_node(setup_, part_)) return;
    if (part_.role == Role::kVictim) return hold_lease(step);
    const uint32_t server = choose_server(step);
    const bool first = stores_.empty();
    // After an election ZooKeeper has closed them all.
    if (server != std::exchange(server_, server) || step.silence) stores_.clear();
    if (stores_.empty()) {
      connect();
      if (part_.role == Role::kNode) stores_[0]->subscribe();
    }
    if (first && part_.role == Role::kAuthor) stores_[0]->furnish();
    if (part_.role != Role::kNode) return;
    // Each reader stands for a process, and so has its own connection.
    while (stores_.size() < step.readers) connect();
    stores_.resize(step.readers);
  }

  void publish(const Step& step) override {
    stores_[0]->post(notice("news", step.news), step.silence);
  }

  void report_crash(const Step& step) override {
    if (!step.leased) stores_[0]->post(notice("crash", step.crash), false);
  }

  bool read_once() override {
    try {
      if (stores_.empty()) connect();
      stores_[0]->ask_latest();
      std::ignore = stores_[0]->take_latest();
      return true;
    } catch (const Disconnected&) {
      stores_.clear();
    } catch (const Refused&) {
      stores_.clear();
    }
    return false;
  }

  uint64_t await_news(const Step& step) override {
    const std::string wanted = notice("news", step.news);
    if (!step.silence) return expect(stores_[0]->next_notice(), wanted);
    // An insistent author repeats itself, so the last round's notice can come again.
    std::string heard;
    do {
      heard = stores_[0]->next_notice();
    } while (heard == notice("news", step.news - 1));
    return expect(heard, wanted);
  }

  // With an OS process for each rank, one speaks to the store for the whole node.
  uint64_t rebuild(const Step& step) override {
    if (!speaks_for_node(setup_, part_)) return follow(step.crash);
    Store& store = *stores_[0];
    if (step.leased) {
      store.await_expiry();
    } else {
      expect(store.next_notice(), notice("crash", step.crash));
    }
    if (huddle_) {
      huddle_->call(step.crash);
      huddle_->await_arrivals(step.crash);
    }
    const std::string release = notice("release", step.crash);
    if (store.arrive(part_.node, setup_.nodes)) store.post(release, false);
    const uint64_t digest = expect(store.next_notice(), release);
    if (huddle_) huddle_->release(step.crash);
    return digest;
  }

  uint64_t read_latest(const Step& step) override {
    for (const auto& store : stores_) store->ask_latest();
    const std::string wanted = notice("news", step.news);
    uint64_t digest = 0;
    for (const auto& store : stores_) digest = expect(store->take_latest(), wanted);
    return digest;
  }

 private:
  uint64_t follow(uint32_t meeting) {
    if (huddle_->arrive(meeting, setup_.ranks - 1)) huddle_->report_arrivals(meeting);
    huddle_->await_release(meeting);
    return 0;
  }

  // Until this process is killed. A failed renewal ends it too, and the round then ends too early.
  void hold_lease(const Step& step) {
    if (!stores_.empty()) return;
    server_ = choose_server(step);
    connect();
    stores_[0]->take_lease();
    std::thread([&store = *stores_[0]] {
      for (;;) store.renew_lease();
    }).detach();
  }

  // An author saves a hop at the leader. Nobody is left on a leader that is about to go silent, so
  // no client has to find that out.
  [[nodiscard]] uint32_t choose_server(const Step& step) const {
    const uint32_t servers = setup_.servers.size();
    if (step.silence) return (step.leader + 1 + part_.node % (servers - 1)) % servers;
    return part_.role == Role::kAuthor ? step.leader : part_.node % servers;
  }

  void connect() {
    const auto open = setup_.system == "etcd" ? connect_to_etcd : connect_to_zookeeper;
    stores_.push_back(open(setup_.servers[server_]));
  }

  static uint64_t expect(const std::string& heard, const std::string& wanted) {
    require(heard == wanted, "got {:?} in place of {:?}", heard, wanted);
    return hash_bytes(heard);
  }

  const Setup& setup_;
  const Part& part_;
  uint32_t server_ = 0;
  std::vector<std::unique_ptr<Store>> stores_;
  std::optional<Huddle> huddle_;
};

}  // namespace

std::unique_ptr<Agent> make_peer_agent(const Setup& setup, const Part& part) {
  return std::make_unique<PeerAgent>(setup, part);
}

}  // namespace pset::bench
