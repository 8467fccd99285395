// bench-floor DIR HOSTS NODE: the least that one node's daemon must do for a repair. It takes
// pset's steps over a bare tree, and handles no fault but the death that it is there to time.
//
//   death up, alarm down, arrivals up, entry down and a sync, acks up, decision down
//
// Its processes wait in a Huddle, and each holds a connection to DIR/socket. A byte there means
// that all of them have arrived, and a closed connection is a death.
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <fstream>
#include <iostream>

#include "agent/huddle.hpp"
#include "agent/local_socket.hpp"
#include "agent/require.hpp"
#include "floor/links.hpp"
#include "floor/log.hpp"

namespace pset::bench {
namespace {

constexpr size_t kFanout = 16;

enum class Kind : uint32_t { kDeath, kAlarm, kArrivals, kEntry, kAcks, kDecision };

// About the size of pset's entry for one crash.
struct Message {
  Kind kind = Kind::kDeath;
  uint32_t meeting = 0;
  uint32_t nodes = 0;  // for which it speaks
  std::array<char, 116> filling{};
};

class Daemon {
 public:
  Daemon(const std::string& directory, Links links)
      : links_(std::move(links)),
        huddle_(directory),
        poller_(checked(::epoll_create1(0), "epoll_create1")),
        log_(directory) {
    listener_ = local_socket(::bind, directory);
    checked(::listen(listener_.get(), SOMAXCONN), "listen");
    watch(listener_.get());
    watch(log_.bell());
    if (links_.parent) watch(links_.parent.get());
    for (const Descriptor& child : links_.children) watch(child.get());
  }

  [[noreturn]] void serve() {
    std::array<epoll_event, 2 * kFanout> events;
    for (;;) {
      const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), -1);
      for (int i = 0; i < count; ++i) on_readable(events[i].data.fd);
    }
  }

 private:
  void watch(int socket) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
    checked(::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  }

  void on_readable(int socket) {
    if (socket == listener_.get()) {
      return watch(checked(::accept(socket, nullptr, nullptr), "accept"));
    }
    if (socket == log_.bell()) return count_acks({Kind::kAcks, log_.take_stored(), 1});
    Message message;
    const ssize_t count = ::recv(socket, &message, sizeof message, 0);
    if (count == sizeof message) return take(message);
    if (count == 1) return take({Kind::kArrivals, meeting_, 1});
    require(count <= 0, "a message came in pieces");
    ::close(socket);
    take({Kind::kDeath});
  }

  void take(const Message& message) {
    switch (message.kind) {
      case Kind::kDeath:
        return links_.parent ? send_up(message) : spread_alarm({Kind::kAlarm, meeting_ + 1});
      case Kind::kAlarm:
        return spread_alarm(message);
      case Kind::kArrivals:
        return count_arrivals(message);
      case Kind::kEntry:
        return spread_entry(message);
      case Kind::kAcks:
        return count_acks(message);
      case Kind::kDecision:
        return spread_decision(message);
    }
  }

  void spread_alarm(const Message& alarm) {
    meeting_ = alarm.meeting;
    reports_ = arrived_ = acked_ = acks_sent_ = 0;
    send_down(alarm);
    huddle_.call(meeting_);
  }

  // This node reports once, and so does each child.
  void count_arrivals(const Message& arrivals) {
    arrived_ += arrivals.nodes;
    if (++reports_ <= links_.children.size()) return;
    links_.parent ? send_up({Kind::kArrivals, meeting_, arrived_})
                  : spread_entry({Kind::kEntry, meeting_});
  }

  void spread_entry(const Message& entry) {
    send_down(entry);
    if (log_.store(meeting_)) count_acks({Kind::kAcks, meeting_, 1});
  }

  // A relay reports when five in eight of its subtree have synced, and when all have.
  void count_acks(const Message& acks) {
    if (acks.meeting != meeting_) return;
    const uint32_t before = std::exchange(acked_, acked_ + acks.nodes);
    const uint32_t enough = links_.parent ? (5 * arrived_ + 7) / 8 : arrived_ / 2 + 1;
    const bool reached = before < enough && acked_ >= enough;
    if (!links_.parent) {
      if (reached) spread_decision({Kind::kDecision, meeting_});
    } else if (reached || acked_ == arrived_) {
      send_up({Kind::kAcks, meeting_, acked_ - std::exchange(acks_sent_, acked_)});
    }
  }

  void spread_decision(const Message& decision) {
    send_down(decision);
    huddle_.release(meeting_);
  }

  void send_up(const Message& message) const { send_all(links_.parent, &message, sizeof message); }

  void send_down(const Message& message) const {
    for (const Descriptor& child : links_.children) send_all(child, &message, sizeof message);
  }

  Links links_;
  Huddle huddle_;
  Descriptor poller_;
  Log log_;
  Descriptor listener_;
  uint32_t meeting_ = 0;
  uint32_t reports_ = 0;
  uint32_t arrived_ = 0;  // nodes of this subtree, like the next two
  uint32_t acked_ = 0;
  uint32_t acks_sent_ = 0;
};

// Each line is IP:PORT and a rack.
std::vector<Endpoint> read_hosts(const char* path) {
  std::vector<Endpoint> hosts;
  std::ifstream file(path);
  std::string rack;
  for (Endpoint host; std::getline(file >> std::ws, host.ip, ':') >> host.port >> rack;) {
    hosts.push_back(host);
  }
  return hosts;
}

}  // namespace
}  // namespace pset::bench

int main(int count, char** arguments) try {
  using namespace pset::bench;
  require(count == 4, "usage: bench-floor DIR HOSTS NODE");
  const std::vector<Endpoint> hosts = read_hosts(arguments[2]);
  Links links = connect_tree(std::stoi(arguments[3]), hosts.size(), kFanout,
                             [&](uint32_t node) { return hosts.at(node); });
  Daemon(arguments[1], std::move(links)).serve();
} catch (const std::exception& error) {
  std::cerr << "bench-floor: " << error.what() << '\n';
  return 1;
}
