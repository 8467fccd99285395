// One connection to one server of a peer. The store holds a single notice, a short text.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "agent/plan.hpp"

namespace pset::bench {

class Store {
 public:
  virtual ~Store() = default;

  // Makes what the other calls need in an empty store. Once for all connections.
  virtual void furnish() {}

  // Commits a new notice. With `insist` it outlasts an election, and may commit more than once.
  virtual void post(const std::string& notice, bool insist) = 0;

  // Has the server push every later notice.
  virtual void subscribe() = 0;
  [[nodiscard]] virtual std::string next_notice() = 0;

  // Takes a lease that rides out an outage of half a second, as a pset node does, and no longer.
  virtual void take_lease() = 0;
  // Renews it, and waits until that is due again.
  virtual void renew_lease() = 0;
  // For a subscriber. The lease's end calls a meeting, as a notice does.
  virtual void await_expiry() = 0;

  // Commits a node's arrival at the meeting that the last notice called. True for the one that
  // commits last, which the store's own counters show: so no convener has to hear each arrival.
  [[nodiscard]] virtual bool arrive(uint32_t node, uint32_t nodes) = 0;

  // A linearizable read of the notice, in two halves.
  virtual void ask_latest() = 0;
  [[nodiscard]] virtual std::string take_latest() = 0;
};

constexpr std::chrono::milliseconds kRideThrough(500);

// Both return once the server has answered.
std::unique_ptr<Store> connect_to_etcd(const Endpoint& server);
std::unique_ptr<Store> connect_to_zookeeper(const Endpoint& server);

}  // namespace pset::bench
