#include "wire/pacer.hpp"

#include <algorithm>
#include <cmath>

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostPieceBytes = size_t{64} << 10;
// A message begins at once, with so much, to let its receiver know that it is coming.
constexpr size_t kHeraldBytes = 256;
// In this node's own queue, over all links. That is 26 ms at 10 Mbit/s.
constexpr size_t kMostQueuedBytes = size_t{32} << 10;
// What has not left by then is in no common queue: it waits for a dead neighbour's address.
constexpr Duration kLongestQueue = 200ms;
// A queue further on shows only in what is not acknowledged. It is kept to about this long.
constexpr Duration kDistantQueue = 50ms;
// So what is still not acknowledged by then is in no queue, but has gone to a silent peer.
constexpr Duration kLongestWay = 1s;
// Pieces double while they leave within the first time, and halve if they take the second.
constexpr Duration kQuick = 2ms;
constexpr Duration kSlow = 10ms;
// No event tells when a queue has room, so it is looked at, ever less often while it has none.
constexpr Duration kLeastPause = 100us;
constexpr Duration kLongestPause = 8ms;
constexpr Duration kConfirmationPause = 50ms;

}  // namespace

void Pacer::add(Time now, Address peer, Link* link, uint64_t topic, std::string_view body) {
  auto route = std::ranges::find(routes_, peer, &Route::peer);
  if (route == routes_.end()) route = routes_.insert(routes_.begin(), {peer, link});
  route->freight.add(next_message_++, topic, body);
  due_ = now;
}

const Freight* Pacer::find(Address peer) const {
  const auto route = std::ranges::find(routes_, peer, &Route::peer);
  return route == routes_.end() || route->freight.empty() ? nullptr : &route->freight;
}

void Pacer::move(Address peer, Link* link) {
  const auto route = std::ranges::find(routes_, peer, &Route::peer);
  if (route == routes_.end() || std::exchange(route->link, link) == link) return;
  route->freight.rewind();
  route->outflow = {};
  due_ = Time();
}

void Pacer::drop(Address peer) {
  routes_.remove_if([&](const Route& route) { return route.peer == peer; });
}

void Pacer::withdraw(Address peer, uint64_t first, uint64_t last) {
  const auto route = std::ranges::find(routes_, peer, &Route::peer);
  if (route != routes_.end()) route->freight.withdraw(first, last);
}

bool Pacer::drained() const {
  return std::ranges::all_of(routes_,
                             [](const Route& route) { return route.freight.unsent_bytes() == 0; });
}

void Pacer::look_at(Route& route) {
  if (route.link == nullptr) return;
  route.outflow = route.link->outflow();
  arrived_bytes_ += static_cast<double>(route.freight.confirm(route.outflow.unacknowledged));
}

// What is on a long cable is in no queue. The quickest handshake bounds that time.
void Pacer::forget_arrivals(Time now) {
  std::optional<Duration> trip;
  for (const Route& route : routes_) {
    if (route.link == nullptr) continue;
    const Duration handshake = route.link->established() - route.link->started();
    trip = std::min(trip.value_or(handshake), handshake);
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(forgotten_at_, now);
  arrived_bytes_ *= std::exp(-elapsed / (kDistantQueue + trip.value_or(Duration())));
}

bool Pacer::is_network_full(Time now) const {
  size_t bytes = 0;
  for (const Route& route : routes_) {
    if (now < route.written_at + kLongestWay) bytes += route.bytes_on_the_way();
  }
  return bytes >= kMostQueuedBytes + static_cast<size_t>(arrived_bytes_);
}

bool Pacer::has_room(Time now) const {
  size_t queued = 0;
  for (const Route& route : routes_) {
    if (now < route.written_at + kLongestQueue) queued += route.outflow.queued;
  }
  return queued < kMostQueuedBytes;
}

bool Pacer::send_piece(Time now, Route& route) {
  const bool gone = route.outflow.unsent == 0 && route.outflow.queued < kLeastPieceBytes;
  // A fast link is given one piece ahead, so that it need not wait for the next look.
  const bool ahead =
      route.piece_bytes == kMostPieceBytes && route.outflow.unsent <= kMostPieceBytes;
  if (!gone && !ahead) return false;
  size_t bytes = kHeraldBytes;
  // A link with nothing on its way goes on, so that no dead peer can hold up the others.
  const bool room = has_room(now) && (route.bytes_on_the_way() == 0 || !is_network_full(now));
  if (room) {
    if (gone && now < route.written_at + kQuick) route.piece_bytes *= 2;
    if (route.written_at != Time() && now > route.written_at + kSlow) route.piece_bytes /= 2;
    bytes = route.piece_bytes = std::clamp(route.piece_bytes, kLeastPieceBytes, kMostPieceBytes);
    route.written_at = now;
  } else if (!route.freight.is_between_messages()) {
    return false;
  }
  route.link->send(route.freight.take(bytes), now);
  look_at(route);
  return room;
}

void Pacer::flush(Time now) {
  if (now < due_) return;
  forget_arrivals(now);
  for (Route& route : routes_) look_at(route);
  bool progress = false;
  for (bool again = true; std::exchange(again, false);) {
    auto route = routes_.begin();
    for (size_t left = routes_.size(); left > 0; --left) {
      const auto visited = route++;
      if (!visited->has_work() || !send_piece(now, *visited)) continue;
      routes_.splice(routes_.end(), routes_, visited);
      progress = again = true;
    }
  }
  routes_.remove_if([](const Route& route) { return route.freight.empty(); });
  pause_ = std::clamp(progress ? Duration() : 2 * pause_, kLeastPause, kLongestPause);
  const bool working = std::ranges::any_of(routes_, &Route::has_work);
  due_ = routes_.empty() ? kNever : now + (working ? pause_ : kConfirmationPause);
}

}  // namespace pset
