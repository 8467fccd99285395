// Messages between the members of one meeting. It stands where a real model has MPI.
#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <pset.hpp>
#include <span>
#include <string>
#include <string_view>

#include "socket.hpp"

namespace tidewater {

// This communicator is of no further use: rebuild.
struct Interrupted {};

// Every wait watches pset_check as well as the sockets, so a dead or frozen peer holds it up only
// until the job has replaced that peer. Any call but send() may throw Interrupted.
class Communicator {
 public:
  // `set` comes from a meeting, so that its stamp is that meeting's alone.
  Communicator(pset::Process& process, const pset::Set& set, const Socket& listener);

  uint32_t rank() const { return rank_; }

  // Never waits. Messages to one rank arrive in order.
  template <typename T>
  void send(uint32_t to, std::span<const T> values) {
    send_bytes(to, {reinterpret_cast<const char*>(values.data()), values.size_bytes()});
  }
  template <typename T>
  void receive(uint32_t from, std::span<T> values) {
    receive_bytes(from, {reinterpret_cast<char*>(values.data()), values.size_bytes()});
  }
  // Adds up every member's value. It returns only after all of them have called it.
  uint64_t sum(uint64_t value);
  // Returns rank 0's value.
  uint64_t broadcast(uint64_t value);

  void pause(std::chrono::milliseconds duration);
  [[noreturn]] void await_interruption();

 private:
  uint32_t parent() const { return (rank_ - 1) / 2; }
  std::vector<uint32_t> children() const;

  using Clock = std::chrono::steady_clock;

  // Comes before each message. The first one on a connection says whose connection it is.
  struct Header {
    uint64_t stamp;
    uint32_t from;
    uint32_t to;
    uint64_t size;
    bool operator==(const Header&) const = default;
  };
  // One direction only, opened by the sender.
  struct Link {
    Socket socket;
    std::string bytes;
  };

  void send_bytes(uint32_t to, std::string_view bytes);
  void receive_bytes(uint32_t from, std::span<char> bytes);
  void wait_until(const std::function<bool()>& done, Clock::time_point wake_at);
  void check();
  void poll_until(Clock::time_point wake_at);
  void identify_callers();
  bool any_link_broken() const;

  pset::Process& process_;
  const pset::Set& set_;
  const Socket& listener_;
  uint32_t rank_;
  std::map<uint32_t, Link> outgoing_;
  std::map<uint32_t, Link> incoming_;
  std::list<Link> callers_;  // accepted, with no header yet
  std::optional<Clock::time_point> trouble_since_;
};

}  // namespace tidewater
