#include "machines/clock.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <condition_variable>

#include "base/address.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kWallClockError = 100ms;
// Two clocks' rates are taken to differ by at most one part in this many: 50 ppm.
constexpr int64_t kDriftDivisor = 20000;
constexpr int kPings = 4;
constexpr timeval kPatience = {0, 200000};
// Machines take turns, since a queue at the timekeeper would look like distance.
constexpr Nanos kTurn = 10ms;
constexpr Nanos kLeastPeriod = 500ms;

struct Ping {
  Nanos sent{};
  Nanos common{};
};

Nanos wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

Nanos error_at(const Fix& fix, Nanos local) {
  return fix.error + std::chrono::abs(local - fix.local) / kDriftDivisor;
}

// `attach` is bind or connect.
Descriptor open_socket(Address address, decltype(connect)* attach) {
  Descriptor udp(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  setsockopt(udp.get(), SOL_SOCKET, SO_RCVTIMEO, &kPatience, sizeof kPatience);
  const sockaddr_in place{AF_INET, htons(port_of(address)), {htonl(ip_of(address))}};
  checked(attach(udp.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place),
          "keep time at " + to_string(address));
  return udp;
}

void answer(const std::stop_token& stop, int udp) {
  while (!stop.stop_requested()) {
    Ping ping;
    sockaddr asker{};
    socklen_t size = sizeof asker;
    if (recvfrom(udp, &ping, sizeof ping, 0, &asker, &size) != sizeof ping) continue;
    ping.common = wall_clock();
    sendto(udp, &ping, sizeof ping, 0, &asker, size);
  }
}

// By the quickest of a few pings.
std::optional<Fix> measure(int udp) {
  std::optional<Fix> best;
  for (int count = 0; count < kPings; ++count) {
    Ping ping;
    while (recv(udp, &ping, sizeof ping, MSG_DONTWAIT) > 0) {  // answers that came too late
    }
    ping.sent = now();
    send(udp, &ping, sizeof ping, 0);
    if (recv(udp, &ping, sizeof ping, 0) != sizeof ping) continue;
    const Nanos half = (now() - ping.sent) / 2;
    if (half < Nanos{} || (best && best->error <= half)) continue;
    best = Fix{ping.sent + half, ping.common - ping.sent - half, half};
  }
  return best;
}

void ask(const std::stop_token& stop, int udp, const Site& site,
         const std::function<void(const Fix&)>& note) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any stopped;
  const Nanos period = std::max(kLeastPeriod, kTurn * site.machines());
  while (true) {
    const Nanos until_turn = period - (wall_clock() - kTurn * site.index()) % period;
    if (stopped.wait_for(lock, stop, until_turn, [&] { return stop.stop_requested(); })) return;
    if (const auto fix = measure(udp)) note(*fix);
  }
}

}  // namespace

Fix fix_by_wall_clock() { return {now(), wall_clock() - now(), kWallClockError}; }

Clock::Clock(const std::vector<Fix>& fixes) {
  // A fix is of no use if another, with all the drift since, is still better.
  for (const Fix& fix : fixes) {
    while (!fixes_.empty() && error_at(fix, fixes_.back().local) <= fixes_.back().error) {
      fixes_.pop_back();
    }
    if (fixes_.empty() || fix.error < error_at(fixes_.back(), fix.local)) fixes_.push_back(fix);
  }
}

Nanos Clock::to_common(Nanos local) const {
  const auto next = std::ranges::upper_bound(fixes_, local, {}, &Fix::local);
  if (next == fixes_.begin()) return local + next->offset;
  const Fix& last = *std::prev(next);
  if (next == fixes_.end()) return local + last.offset;
  const double way = to_seconds(local - last.local) / to_seconds(next->local - last.local);
  return local + last.offset + from_seconds(way * to_seconds(next->offset - last.offset));
}

Nanos Clock::error(Nanos from, Nanos until) const {
  Nanos most = std::max(error_at(fixes_.front(), std::min(from, fixes_.front().local)),
                        error_at(fixes_.back(), std::max(until, fixes_.back().local)));
  for (size_t next = 1; next < fixes_.size(); ++next) {
    const Fix& before = fixes_[next - 1];
    const Fix& after = fixes_[next];
    const Nanos middle = before.local + (after.local - before.local) / 2;
    most = std::max({most, error_at(before, middle), error_at(after, middle)});
  }
  return most;
}

Timekeeping::Timekeeping(const Site& site, std::function<void(const Fix&)> note) {
  if (site.own_ip() == ip_of(site.timekeeper())) {
    answering_ = open_socket(site.timekeeper(), bind);
    answerer_ = std::jthread(answer, answering_.get());
  }
  asking_ = open_socket(site.timekeeper(), connect);
  asker_ = std::jthread(ask, asking_.get(), site, std::move(note));
}

}  // namespace pset::drill
