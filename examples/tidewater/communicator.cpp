#include "communicator.hpp"

#include <poll.h>

#include <algorithm>
#include <cstring>
#include <vector>

namespace tidewater {
namespace {

using namespace std::chrono_literals;

// A broken link nearly always means a death, and a new version follows by itself. Asking for one at
// once would race with that repair and cost a second version.
constexpr auto kPatience = 3s;
// Falling out of touch and running out of patience make no descriptor readable.
constexpr auto kLongestPoll = 100ms;

template <typename T>
T peek(const std::string& bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

}  // namespace

Communicator::Communicator(pset::Process& process, const pset::Set& set, const Socket& listener)
    : process_(process), set_(set), listener_(listener), rank_(set.rank(process.id()).value()) {}

void Communicator::send_bytes(uint32_t to, std::string_view bytes) {
  if (!outgoing_.contains(to)) {
    outgoing_.emplace(to, Link{Socket::connect(process_.describe(set_.member(to)).contact)});
  }
  Link& link = outgoing_.at(to);
  const Header header{set_.stamp(), rank_, to, bytes.size()};
  link.bytes.append(reinterpret_cast<const char*>(&header), sizeof header).append(bytes);
  link.socket.write_some(link.bytes);
}

void Communicator::receive_bytes(uint32_t from, std::span<char> bytes) {
  const size_t size = sizeof(Header) + bytes.size();
  wait_until([&] { return incoming_.contains(from) && incoming_.at(from).bytes.size() >= size; },
             Clock::time_point::max());
  std::string& arrived = incoming_.at(from).bytes;
  if (peek<Header>(arrived) != Header{set_.stamp(), from, rank_, bytes.size()}) {
    throw std::logic_error("rank " + std::to_string(from) + " sent an unexpected message");
  }
  arrived.copy(bytes.data(), bytes.size(), sizeof(Header));
  arrived.erase(0, size);
}

// Sums and broadcasts go over a binary tree.
std::vector<uint32_t> Communicator::children() const {
  std::vector<uint32_t> children{2 * rank_ + 1, 2 * rank_ + 2};
  std::erase_if(children, [&](uint32_t child) { return child >= set_.size(); });
  return children;
}

uint64_t Communicator::sum(uint64_t value) {
  for (const uint32_t child : children()) {
    uint64_t part = 0;
    receive<uint64_t>(child, {&part, 1});
    value += part;
  }
  if (rank_ > 0) send<uint64_t>(parent(), {&value, 1});
  return broadcast(value);
}

uint64_t Communicator::broadcast(uint64_t value) {
  if (rank_ > 0) receive<uint64_t>(parent(), {&value, 1});
  for (const uint32_t child : children()) send<uint64_t>(child, {&value, 1});
  return value;
}

void Communicator::pause(std::chrono::milliseconds duration) {
  const auto end = Clock::now() + duration;
  wait_until([&] { return Clock::now() >= end; }, end);
}

void Communicator::await_interruption() {
  for (;;) pause(1h);
}

void Communicator::wait_until(const std::function<bool()>& done, Clock::time_point wake_at) {
  for (check(); !done(); check()) poll_until(std::min(wake_at, Clock::now() + kLongestPoll));
}

void Communicator::check() {
  const pset_state state = process_.check(set_);
  if (state == PSET_STATE_CHANGED || state == PSET_STATE_EVICTED) throw Interrupted{};
  if (state == PSET_STATE_UNCHANGED && !any_link_broken()) {
    trouble_since_.reset();
  } else if (!trouble_since_) {
    trouble_since_ = Clock::now();
  } else if (Clock::now() - *trouble_since_ > kPatience) {
    throw Interrupted{};
  }
}

bool Communicator::any_link_broken() const {
  const auto broken = [](const auto& entry) { return entry.second.socket.broken(); };
  return std::ranges::any_of(outgoing_, broken) || std::ranges::any_of(incoming_, broken);
}

void Communicator::poll_until(Clock::time_point wake_at) {
  std::vector<pollfd> watched{{process_.descriptor(), POLLIN}, {listener_.descriptor(), POLLIN}};
  std::vector<Link*> links(watched.size());
  const auto watch = [&](Link& link, short event) {
    if (link.socket.broken()) return;
    watched.push_back({link.socket.descriptor(), event});
    links.push_back(&link);
  };
  for (Link& link : callers_) watch(link, POLLIN);
  for (auto& [from, link] : incoming_) watch(link, POLLIN);
  for (auto& [to, link] : outgoing_) {
    if (!link.bytes.empty()) watch(link, POLLOUT);
  }

  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(wake_at - Clock::now());
  poll(watched.data(), watched.size(), static_cast<int>(std::max(timeout, 0ms).count()));

  if (watched[0].revents != 0) process_.acknowledge();
  if (watched[1].revents != 0) {
    while (auto socket = listener_.accept()) callers_.push_back(Link{std::move(*socket)});
  }
  for (size_t i = 2; i < watched.size(); ++i) {
    if (watched[i].revents == 0) continue;
    if (watched[i].events == POLLIN) {
      links[i]->socket.read_some(links[i]->bytes);
    } else {
      links[i]->socket.write_some(links[i]->bytes);
    }
  }
  identify_callers();
}

// The listener outlives meetings, so a caller may belong to an older one: a process that slept
// through its own eviction, say. The stamp keeps its fields out of this one.
void Communicator::identify_callers() {
  callers_.remove_if([&](Link& caller) {
    if (caller.bytes.size() < sizeof(Header)) return caller.socket.broken();
    const auto header = peek<Header>(caller.bytes);
    if (header.stamp == set_.stamp() && header.to == rank_) {
      incoming_.emplace(header.from, std::move(caller));
    }
    return true;
  });
}

}  // namespace tidewater
