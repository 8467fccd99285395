#include "sim/local_links.hpp"

namespace pset::sim {

LocalLinks::LocalLinks(Node& node, BootId boot, Tethers* tethers)
    : node_(node), desk_(node, make_kernel(boot, tethers)) {}

Kernel LocalLinks::make_kernel(BootId boot, Tethers* tethers) {
  Kernel kernel{.boot = boot};
  if (!tethers) return kernel;
  kernel.tie = [this, tethers](RequestId attach, ConnectionId connection) {
    if (peers_.contains(connection)) (*tethers)[attach] = peers_.at(connection);
  };
  kernel.is_gone = [tethers](RequestId attach) {
    return tethers->contains(attach) && !tethers->at(attach)->alive();
  };
  return kernel;
}

ConnectionId LocalLinks::connect(LocalPeer& peer) {
  last_connection_ = last_connection_.next();
  peers_[last_connection_] = &peer;
  return last_connection_;
}

void LocalLinks::close(ConnectionId connection) {
  peers_.erase(connection);
  desk_.closed(connection);
}

void LocalLinks::hang_up() {
  for (const auto& [connection, peer] : peers_) peer->hung_up();
}

void LocalLinks::clock_changed() {
  for (const auto& [connection, peer] : peers_) peer->clock_changed();
}

void LocalLinks::before_flush(Time now) {
  for (const auto& [connection, peer] : peers_) {
    if (peer->awake()) desk_.pulse(connection);
  }
  desk_.before_flush(now);
}

void LocalLinks::after_flush(Time now, const Effects& effects) {
  DeskEffects out = desk_.after_flush(now, effects);
  *in_touch_until_ = node_.in_touch_until(now);
  if (out.news.empty() && out.replies.empty() && out.woken.empty()) return;
  for (const auto& [connection, peer] : peers_) {
    std::vector<ToClient> replies;
    for (DeskReply& reply : out.replies) {
      if (reply.to == connection) replies.push_back(std::move(reply.message));
    }
    const bool rung =
        (out.wakes_all && !out.news.empty()) || std::ranges::count(out.woken, connection) != 0;
    if (rung || !replies.empty()) {
      peer->hear(out.news, std::move(replies));
    } else if (!out.news.empty()) {
      peer->sleep_through(out.news);
    }
  }
}

}  // namespace pset::sim
