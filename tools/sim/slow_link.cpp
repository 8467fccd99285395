#include "sim/slow_link.hpp"

namespace pset::sim {
namespace {

constexpr Duration kPieceTime = 4ms;

}  // namespace

size_t SlowLink::piece_bytes() const {
  return rate_ == 0 ? SIZE_MAX : std::max<size_t>(rate_ / (1s / kPieceTime), 1);
}

void SlowLink::send(Machine peer, Message message) {
  auto route = std::ranges::find(routes_, peer, &Route::peer);
  const bool free = route == routes_.end();
  const std::optional<Topic> topic = free && rate_ == 0 ? std::nullopt : topic_of(message);
  const size_t size = topic ? encode(message).size() : 0;
  const bool is_short = size <= piece_bytes();
  if (!topic || (free && is_short)) return carrier_.message(peer, std::move(message));
  if (free) route = routes_.insert(routes_.begin(), {peer});
  const auto same = [&](const Load& load) { return load.topic.packed() == topic->packed(); };
  if (!is_short && std::ranges::any_of(route->loads, same)) return;
  route->loads.push_back({*topic, std::move(message), size});
  bytes_ += size;
  if (free && !is_short) carrier_.piece(peer, *topic);
  alarm_.ring_by(timeline_.now() + kPieceTime);
}

void SlowLink::step() {
  for (size_t room = piece_bytes(); room > 0 && !routes_.empty();) {
    Route& route = routes_.front();
    Load& load = route.loads.front();
    const size_t bytes = std::min(room, load.bytes_left);
    room -= bytes;
    load.bytes_left -= bytes;
    if (load.bytes_left > 0) {
      carrier_.piece(route.peer, load.topic);
    } else {
      carrier_.message(route.peer, std::move(load.message));
      route.loads.pop_front();
    }
    if (route.loads.empty()) {
      routes_.pop_front();
    } else {
      routes_.splice(routes_.end(), routes_, routes_.begin());
    }
  }
  if (!routes_.empty()) alarm_.ring_by(timeline_.now() + kPieceTime);
}

}  // namespace pset::sim
