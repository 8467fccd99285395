// The real Desk, and what stands in for the sockets and shared memory between it and libpset.
#pragma once

#include <map>

#include "desk/desk.hpp"

namespace pset::sim {

// The far end of one connection.
class LocalPeer {
 public:
  virtual ~LocalPeer() = default;
  virtual void hear(std::vector<News> news, std::vector<ToClient> replies) = 0;
  // The news is in shared memory, but no bell has been rung for this peer.
  virtual void sleep_through(std::vector<News> news) { hear(std::move(news), {}); }
  virtual void hung_up() = 0;
  virtual void clock_changed() = 0;
  [[nodiscard]] virtual bool alive() const { return true; }
  // Whether its heartbeat counter moves.
  [[nodiscard]] virtual bool awake() const = 0;
};

// Whose each attach is. The kernel keeps that across the daemon's restarts.
using Tethers = std::map<RequestId, const LocalPeer*>;

// Lives as long as one incarnation's Node.
class LocalLinks {
 public:
  // `tethers` may be null.
  LocalLinks(Node& node, BootId boot, Tethers* tethers);

  [[nodiscard]] Desk& desk() { return desk_; }
  // As the board shows it, which a process can read after its daemon has gone.
  [[nodiscard]] std::shared_ptr<const Time> in_touch_until() const { return in_touch_until_; }
  [[nodiscard]] ConnectionId connect(LocalPeer& peer);
  void close(ConnectionId connection);
  void hang_up();
  void clock_changed();

  void before_flush(Time now);
  void after_flush(Time now, const Effects& effects);

 private:
  [[nodiscard]] Kernel make_kernel(BootId boot, Tethers* tethers);

  const Node& node_;
  Desk desk_;
  std::shared_ptr<Time> in_touch_until_ = std::make_shared<Time>();
  std::map<ConnectionId, LocalPeer*> peers_;
  ConnectionId last_connection_;
};

}  // namespace pset::sim
