#include "relays.hpp"

namespace pset {
namespace {

constexpr Time kNow = Time(std::chrono::hours(1));

Address address_of(uint32_t seat) { return Address(seat + 1); }

}  // namespace

Relays::Relays(uint32_t nodes, const Directory& directory) : directory_(directory) {
  RosterChange seats;
  for (uint32_t seat = 0; seat < nodes; ++seat) {
    seats.added.emplace_back().host.address = address_of(seat);
  }
  roster_ = roster_.changed(seats);
  root_ = std::make_unique<Relay>(*this, address_of(0), address_of(0), kWholeRing);
}

Relays::Relay::Relay(Relays& all, Address address, Address parent, Arc arc)
    : self(address),
      membership(self, Incarnation(self.value), {},
                 [&all](const auto&... /*change*/) { return all.roster_; }),
      tree(membership, all.patience_, outbox),
      upstream(membership, all.patience_, all.directory_, tree, self, outbox),
      leaves{self} {
  upstream.follow(kNow, parent, Term(1));
  for (const Child& child : tree.children(kNow, arc, NodeId(0))) {
    if (child.arc.end - child.arc.begin == 1) {
      leaves.push_back(child.address);
    } else {
      relays.push_back(std::make_unique<Relay>(all, child.address, self, child.arc));
    }
  }
}

std::vector<Upward> Relays::Relay::receive(Address from, const std::string& message) {
  upstream.receive(kNow, from, decode<Upward>(message).value());
  return upstream.flush(kNow, 0);
}

std::vector<std::pair<Address, std::string>> Relays::gather(
    const std::shared_ptr<const Alarm>& alarm, const ArrivalOf& arrival_of,
    double& busiest_relay_us) {
  return gather(*root_, alarm, arrival_of, busiest_relay_us);
}

std::vector<std::pair<Address, std::string>> Relays::gather(
    Relay& relay, const std::shared_ptr<const Alarm>& alarm, const ArrivalOf& arrival_of,
    double& busiest_relay_us) {
  relay.upstream.begin_spell();  // in place of receipts, which would empty its window
  if (alarm) relay.upstream.hear(alarm);
  std::vector<std::pair<Address, std::string>> messages;
  for (const Address leaf : relay.leaves) {
    Upward upward{.arrivals = {arrival_of(NodeId(leaf.value - 1))}, .number = ++parcels_};
    if (!upward.arrivals[0].processes.empty()) messages.emplace_back(leaf, encode(upward));
  }
  for (const auto& below : relay.relays) {
    const auto received = gather(*below, alarm, arrival_of, busiest_relay_us);
    double taken_us = 0;
    add_time(taken_us, [&] {
      for (const auto& [from, message] : received) below->receive(from, message);
      for (const Send& send : below->outbox.take(JobId())) {
        messages.emplace_back(below->self, encode(std::get<Upward>(send.message.body)));
      }
    });
    busiest_relay_us = std::max(busiest_relay_us, taken_us);
  }
  return messages;
}

}  // namespace pset
