// The real Desk, and what stands in for the sockets and shared memory between it and libpset.
#pragma once

#include <map>

#include "node/desk.hpp"

namespace pset::sim {

// The far end of one connection.
class LocalPeer {
 public:
  virtual ~LocalPeer() = default;
  virtual void hear(std::vector<News> news, std::vector<ToClient> replies) = 0;
  virtual void hung_up() = 0;
  virtual void clock_changed() = 0;
  // Whether its heartbeat counter moves.
  [[nodiscard]] virtual bool awake() const = 0;
};

// Lives as long as one incarnation's Node.
class LocalLinks {
 public:
  explicit LocalLinks(Node& node) : desk_(node) {}

  [[nodiscard]] Desk& desk() { return desk_; }
  [[nodiscard]] ConnectionId connect(LocalPeer& peer);
  void close(ConnectionId connection);
  void hang_up();
  void clock_changed();

  void before_flush(Time now);
  void after_flush(Time now, const Effects& effects);

 private:
  Desk desk_;
  std::map<ConnectionId, LocalPeer*> peers_;
  ConnectionId last_connection_;
};

}  // namespace pset::sim
