// All of one daemon's fences as a pure machine: events in, effects out. Give it any number of
// events, then call flush(), and again no later than deadline(). Packets may be lost, repeated,
// delayed and reordered.
//
// It holds little for a fence that its own launcher has not entered, and at most two fences of a
// world: once one has a result, every node has had the result of the one before.
#pragma once

#include <list>
#include <map>
#include <set>

#include "fence/fence.hpp"

namespace pset::fence {

using ClientId = Tagged<struct ClientTag, uint64_t>;

// One flush moves little more than this, so that the daemon's other work never waits long.
constexpr uint32_t kStepBytes = kFanout * kWindowBytes;
// While a repair may be coming, a daemon rests for this long for each chunk that it has moved.
constexpr Duration kRestPerChunk = std::chrono::milliseconds(50);

struct Delivery {
  ClientId to;
  uint32_t number = 0;
  Result<std::shared_ptr<Store>> result;  // an error is the client's last
};

struct Effects {
  std::vector<Send> sends;
  std::vector<Delivery> deliveries;
};

class Surroundings {
 public:
  virtual ~Surroundings() = default;
  [[nodiscard]] virtual bool is_superseded(const SetName& set) const = 0;
  // The set's world has ended, so its fences last only while a launcher is still in them.
  [[nodiscard]] virtual bool has_ended(const SetName& /*set*/) const { return false; }
  // For a version that is not superseded. Nothing if the daemon has yet to learn of it.
  [[nodiscard]] virtual Result<std::optional<Place>> place_in(const SetName& set) const = 0;
  [[nodiscard]] virtual Result<std::shared_ptr<Store>> new_store() = 0;
  [[nodiscard]] virtual Digest digest_of(std::string_view packet) const = 0;
  // Whether the job may be about to need the cores and the network.
  [[nodiscard]] virtual bool repair_looms(Time now) const = 0;
};

class Machine {
 public:
  explicit Machine(Surroundings& around) : around_(around) {}

  void give(ClientId client, Give give);
  // Its world stays, for the nodes that still need a result from this one.
  void closed(ClientId client);
  void receive(Time now, Address from, const Packet& packet);

  [[nodiscard]] Effects flush(Time now);
  [[nodiscard]] Time deadline() const;
  // As a Fence's, for any of them.
  [[nodiscard]] bool owes_result() const;
  // The names of the sets that it has fences of.
  [[nodiscard]] std::set<std::string_view> sets() const;

 private:
  struct Series {
    World world;
    ClientId client;                        // 0 once it has gone or been refused
    std::optional<Place> place;             // once the version is known
    std::map<uint32_t, std::string> given;  // and not yet begun
    std::map<uint32_t, Fence> fences;
    std::optional<uint32_t> delivered;
  };

  [[nodiscard]] Series* series_for(ClientId client, const World& world);
  [[nodiscard]] Result<> advance(Time now, Series& series, Step& step);
  [[nodiscard]] Result<> begin_fences(Time now, Series& series);
  void deliver(Series& series);
  void refuse(ClientId client, Error error);

  Surroundings& around_;
  std::list<Series> series_;  // oldest first
  std::vector<Delivery> deliveries_;
  EarlyStreams early_;
  Time rested_at_;  // from what it last moved
  bool yielding_ = false;
};

}  // namespace pset::fence
