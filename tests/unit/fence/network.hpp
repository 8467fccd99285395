// The fence machines of one world, joined by a network that can lose, repeat and reorder.
#pragma once

#include <deque>
#include <map>

#include "base/draws.hpp"
#include "base/fixed.hpp"
#include "fence/machine.hpp"
#include "fence/parts.hpp"

namespace pset::fence {

struct TextStore final : Store {
  Result<> append(std::string_view more) override {
    bytes += more;
    return {};
  }
  std::string bytes;
};

inline Digest digest_of(std::string_view packet) {
  Digest digest{};
  store_fixed(reinterpret_cast<char*>(digest.data()), std::hash<std::string_view>()(packet));
  return digest;
}

inline Address address_of(uint32_t node) { return Address(node + 1); }

inline Roster roster_of(uint32_t size) {
  RosterChange change;
  for (uint32_t node = 0; node < size; ++node) change.added.push_back({{address_of(node)}});
  return Roster().changed(change);
}

inline const World kWorld{{"world", Version(3)}, 77};
constexpr ClientId kClient(1);

class Station final : public Surroundings {
 public:
  explicit Station(Place place) : place_(std::move(place)) {}

  void give(std::string bytes) {
    given.push_back({kWorld, static_cast<uint32_t>(given.size()), std::move(bytes)});
    machine->give(kClient, given.back());
  }

  // Its client calls again, as the real one does.
  void restart() {
    machine = std::make_unique<Machine>(*this);
    for (size_t number = std::max<size_t>(results.size(), 1) - 1; number < given.size(); ++number) {
      machine->give(kClient, given[number]);
    }
  }

  void take(const Delivery& delivery) {
    if (!delivery.result) {
      errors.emplace(delivery.to, delivery.result.error());
    } else if (delivery.number == results.size()) {
      results.push_back(dynamic_cast<TextStore&>(**delivery.result).bytes);
    }
  }

  [[nodiscard]] size_t stores_held() const {
    return std::ranges::count_if(stores_, [](const auto& store) { return !store.expired(); });
  }

  bool is_superseded(const SetName& set) const override { return set.version < known; }
  Result<std::optional<Place>> place_in(const SetName& set) const override {
    return set.version == known ? std::optional(place_) : std::nullopt;
  }
  Result<std::shared_ptr<Store>> new_store() override {
    if (out_of_memory) return fail(PSET_SYSTEM_ERROR, "no memory");
    const auto store = std::make_shared<TextStore>();
    stores_.push_back(store);
    return store;
  }
  Digest digest_of(std::string_view packet) const override { return fence::digest_of(packet); }
  bool repair_looms(Time /*now*/) const override { return troubled; }

  std::unique_ptr<Machine> machine = std::make_unique<Machine>(*this);
  Version known = kWorld.set.version;
  bool out_of_memory = false;
  bool troubled = false;
  bool paused = false;
  std::vector<Give> given;
  std::vector<std::string> results;
  std::map<ClientId, Error> errors;
  std::deque<std::pair<Address, std::string>> inbox;

 private:
  Place place_;
  std::vector<std::weak_ptr<Store>> stores_;
};

class Network {
 public:
  explicit Network(uint32_t size, uint64_t seed = 1) : draws(seed) {
    const Roster roster = roster_of(size);
    std::vector<NodeId> nodes;
    for (uint32_t node = 0; node < size; ++node) nodes.emplace_back(node);
    for (const NodeId node : nodes) stations.emplace_back(place_among(nodes, node, roster));
  }

  // A hop takes a millisecond at most. A machine runs only after an event or at its deadline.
  void run(Duration time) {
    for (const Time end = now + time; now < end; now += std::chrono::milliseconds(1)) {
      std::vector<Effects> effects;
      for (Station& station : stations) effects.push_back(step(station));
      for (uint32_t node = 0; node < stations.size(); ++node) carry(node, effects[node]);
      started_ = true;
    }
    started_ = false;
  }

  // What every node should have from this fence.
  [[nodiscard]] std::string expected(size_t number) const {
    std::string all;
    for (uint32_t node = 0; node < stations.size(); ++node) {
      all += write_part({NodeId(node), stations[node].given.at(number).bytes});
    }
    return all;
  }

  Draws draws;
  Time now{std::chrono::seconds(1)};
  std::deque<Station> stations;
  double mishaps = 0;  // of each kind, for a packet
  size_t packets = 0;
  size_t bytes = 0;
  size_t largest_step = 0;

 private:
  Effects step(Station& station) {
    if (station.paused) return {};
    if (started_ && station.inbox.empty() && now < station.machine->deadline()) return {};
    for (const auto& [from, body] : std::exchange(station.inbox, {})) {
      station.machine->receive(now, from, read_packet({body, digest_of(body)}).value());  // NOLINT
    }
    return station.machine->flush(now);
  }

  void carry(uint32_t from, const Effects& effects) {
    for (const Delivery& delivery : effects.deliveries) stations[from].take(delivery);
    const size_t before = bytes;
    for (auto [to, body, rest] : effects.sends) {
      if (rest) {
        body.append(dynamic_cast<TextStore&>(*rest->store).bytes, rest->offset, rest->size);
        PSET_ASSERT(rest->digest == digest_of(body));
      }
      post(from, stations[to.value - 1], body);
    }
    largest_step = std::max(largest_step, bytes - before);
  }

  void post(uint32_t from, Station& to, const std::string& body) {
    ++packets;
    bytes += body.size();
    if (draws.unit() < mishaps) return;
    to.inbox.emplace_back(address_of(from), body);
    if (draws.unit() < mishaps) to.inbox.emplace_back(address_of(from), body);
    if (draws.unit() < mishaps) std::swap(to.inbox.front(), to.inbox.back());
  }

  bool started_ = false;  // the test may have changed things since the last run
};

}  // namespace pset::fence
