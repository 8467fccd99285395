// A job's tree with no network: real relays, which merge the arrivals of their parts of it.
#pragma once

#include <ctime>
#include <functional>
#include <memory>

#include "node/upstream.hpp"

namespace pset {

// Adds the microseconds of CPU that `step` takes.
template <class Step>
void add_time(double& total_us, Step step) {
  const std::clock_t began = std::clock();
  step();
  total_us += 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

class Relays {
 public:
  using ArrivalOf = std::function<Arrival(NodeId)>;

  // Node 0 is the coordinator.
  Relays(uint32_t nodes, const Directory& directory);

  // The encoded messages that reach the coordinator. `alarm` may be null.
  [[nodiscard]] std::vector<std::pair<Address, std::string>> gather(
      const std::shared_ptr<const Alarm>& alarm, const ArrivalOf& arrival_of,
      double& busiest_relay_us);
  // What the coordinator makes of one of them.
  [[nodiscard]] std::vector<Upward> deliver(Address from, const std::string& message) {
    return root_->receive(from, message);
  }

 private:
  struct Relay {
    Relay(Relays& all, Address address, Address parent, Arc arc);
    std::vector<Upward> receive(Address from, const std::string& message);

    Address self;
    Membership membership;
    Outbox outbox;
    Tree tree;
    Upstream upstream;
    std::vector<Address> leaves;  // itself too
    std::vector<std::unique_ptr<Relay>> relays;
  };

  std::vector<std::pair<Address, std::string>> gather(Relay& relay,
                                                      const std::shared_ptr<const Alarm>& alarm,
                                                      const ArrivalOf& arrival_of,
                                                      double& busiest_relay_us);

  const Directory& directory_;
  Settings settings_;
  Patience patience_{settings_};
  Roster roster_;
  uint64_t parcels_ = 0;
  std::unique_ptr<Relay> root_;
};

}  // namespace pset
